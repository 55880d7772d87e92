# Replacing the controllers' disks in turn during one large batch destroyed the cluster

Found by a model testing the core.

**How it showed.** One batch of 10,000 rows took 8 s. Meanwhile each controller got an empty disk, each after a status with only healthy nodes. The step committed, and
nothing did afterward. After a restart the status stayed at `replaying: the log is incomplete`. That happened in 6 of 6 runs.

**Cause.** Only the gateway established that a majority had a segment, and only once. A new disk fetched the segments of committed records alone. The routers had read the
rows before the last copy was gone, so the record named a segment that no disk had.

The same mistake was in the status: a controller was healthy up to 20 versions behind, although its previous disk could have been one of the majority for those versions.

**Fix.** The coordinator's heartbeat lists the step's segments. Controllers fetch those that they lack, and confirm the list in their own heartbeats, so a restart withdraws the
confirmation. The step commits only while a majority confirms. Otherwise it is withdrawn after 1 s, and the gateways write its batches again.
A controller is healthy only if it has the whole log, or the log up to a record that was built after its process started.

**Tests.** The three cases of `OpenSegmentTest` in `tests/simulation/health_test.cc` fail without the fix.

**Cost.** Two new fields of the heartbeat, and one more round of heartbeats for each step, which runs during the attempt.
