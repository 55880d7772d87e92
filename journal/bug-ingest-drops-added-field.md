# `ingest` dropped a just added field

Found by a model reading the code of `ingest`.

- **How it showed.** Messages that were sent within a second of `fields add` were learned without the field.
- **Cause.** The fields were read once a second, and unknown keys are left out.
- **Fix.** Each step is sent only after a query that follows its reads has confirmed the fields. After an addition, the unsent rows are read again. A query for each unknown key was rejected, since nearly every message has one.
- **Cost.** One query for each step while the stream is at its end. Querying for every step cut a join through the benchmark's proxy from 44,000 to 54,000 rows a second to 31,000 to 37,000, on four busy cores. So offsets that existed before the last query need none.
- **Test.** `test_no_message_after_the_addition_loses_the_field` in `tests/system/ingest/test_ingest_fields.py`.
