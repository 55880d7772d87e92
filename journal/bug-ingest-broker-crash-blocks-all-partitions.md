# One failed broker request stopped all of `ingest`

Found by a model testing `ingest`.

**How it showed.** After one of three brokers crashed, no row was learned for 90 s, and `SIGTERM` had no effect. An outage of the dead-letter topic starved the healthy partitions, and after a topic was deleted the process never exited.

**Cause.** The only thread blocked in librdkafka, partly in calls without a timeout.

**Fix.** Every wait has a deadline, and [suspends only its own task](ingest-broker-requests.md#not-blocking). The sample at the start also passes over a partition that fails.

**Test.** `test_ingest_outages.py` lets each request hang or fail.
