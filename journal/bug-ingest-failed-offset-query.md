# A failed offset request made a partition look empty

Found by a model testing `ingest`.

**How it showed.** A leader election during the first start of a stream recorded all 50 messages as deleted. The command printed "Learned 0 rows", and exited with 0.

**Cause.** The watermark query of librdkafka 2.0.2 sends two requests, loses the error of the first, and then returns the end as the beginning.

**Fix.** Each offset has a request of its own, whose error and value are checked. That costs one more round trip. A skip also no longer stores a read mark without a message because its fetch failed.

**Test.** `test_failed_offset_request_skips_no_message`.
