# With many resident producers, an idle cluster lost its coordinator at every checkpoint

Found by a model stress-testing the limits.

**Symptom.** With 199,000 producers of five ranges each, an idle cluster had 5 or 6 takeovers in 40 s.

**Cause.** Every controller built the snapshot of the applied batch table on its event loop, for each checkpoint, export and lagging peer. That took longer than the coordinator timeout of 150 ms.

**Fix.** A record replaces the producers that it changes, and full chunks of idempotency records are immutable. So the event loop only copies pointers, and the compute thread builds and serializes
the snapshot. Messages carry it as bytes, so the gateway of an export does not parse it.

For 199,000 producers with six ranges each, the event loop's part takes 17 to 21 ms of CPU time, and the rest 300 to 490 ms, on a machine with three times as many runnable threads as cores.
On that machine the reproduction passed twice, with 1 and 0 takeovers. Its control had 0.

**Test.** `TableSnapshotTest` in `replication/log_recovery_test.cc` checks that a job builds the snapshot, of the version at which it was requested. It uses the new interface, so it was not run on the old code.

**Cost and limits.** A step copies each producer that it changes. A lagging controller that receives a whole table still parses it on its event loop.
