# A rollback waited for the paced scan of a server outside the view

Found by a model testing the core. It came from [the wait for that scan](bug-rollback-precedes-scan.md).

- **How it showed.** With a 1 GB partition and one server cut off from its group, a rollback took 49.6 s.
- **Cause.** Only a server that had reached the snapshot's version omitted the pacing.
- **Fix.** A server outside the view omits it too. The same rollback took 2.5 s.
- **Test.** `MemoryCorruptionTest.AwaitedScanIsNotPacedOutsideTheView`.
- **Cost.** None.
