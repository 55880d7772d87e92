# After a rollback, the start of `ingest` was quadratic in the partitions

Found by a model testing `ingest`.

**How it showed.** With 128 partitions, a run without new messages took 35.6 s after a finished replay, and 1.1 s before the rollback. With 48 it sent 9,434 requests.

**Cause.** Each feed checks that no partition has undone offsets, unless another feed has. All feeds waited for the brokers between that test and the scan, so each one scanned.

**Fix.** The test is repeated after the wait. The run with 48 partitions sent 728 requests.

**Cost.** Nothing.

**Test.** `test_query_count_of_a_start_after_a_replay_is_linear_in_the_partitions`.
