# `ingest` was silent without a leader or a group coordinator

Found by a model testing `ingest`.

**How it showed.** Rows waited for 45 s beside progress lines with "lag 0", and no metric showed the outage.

**Cause.** librdkafka retries both without an error.

**Fix.** A partition of either topic without messages queries its end offset every 5 s, and reports a failure or an offset that does not arrive. After 15 s without an assignment the process says so. If it has no partition it then reads all, which is safe because the group only spreads the work.

**Test.** `test_outage_without_a_connection_error_is_reported` and `test_group_without_an_assignment_stops_no_partition`.
