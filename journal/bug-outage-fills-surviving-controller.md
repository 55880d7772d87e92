# During an outage, batches that were never applied filled the controllers' disks

Also recorded as `refused-batches-grow-log`. Found by a model testing disk faults, and by a model reviewing the code.

**Symptom.** With two controllers down, the third's log grew by 2 MB a second until it exited, and the cluster then could not start. With a replica group paused,
40 resending producers grew every log from 13 MB after 30 s to 26 MB after 60 s.

**Cause.** A gateway wrote each batch, each resend and each rewrite to the logs, and only commits trim them. A controller that its own log had filled also could not write
the records that permit a trim, so it failed again at every start.

**Fix.** A gateway writes no segment once it has seen no new version for 2 s, or [4 s for a few small ones](bug-batch-misses-step-after-slow-commit.md). Its batches wait there, within its existing limits, and get 504 as before.
A controller whose write fails removes its log files before it exits, if they all precede the fallback checkpoint. A majority has then committed without them.
A restarted controller writes nothing until it has received a record, so that it knows that checkpoint.

**Options not taken.** A byte limit in the controllers must tell needed segments from unused ones, which they learn only from later records. A reserve file would have to hold
a whole second log. Removing an obsolete log at every start, and not only after a failed write, would delete a copy before its successor is stored.

**Tests.** `simulation/long_outage_test.cc`, `FullDiskTest` in `replication/log_recovery_test.cc` and `system/faults/test_full_log.py` all fail without the fix. Both reproductions pass.

**Cost and limits.** After 2 s without a commit, a batch gets 504 where it could get 429, or the 503 of a pause. A controller frees its log only while a majority commits without it.
If a majority of the disks is full, an operator must still free space.
