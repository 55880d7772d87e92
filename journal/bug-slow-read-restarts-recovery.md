# Slow checkpoint reads kept a recovery from finishing

Found by a model that throttled the disk of a restarted cluster to 4 MB/s.

- **How it showed.** No server finished its load, and the status said that no running server had a checkpoint, although all three copies were intact.
- **Cause.** A disk counts as stalled after 1.2 s in one job. The coordinator then stopped offering its copy, and the reader gave up that source, as it did after 3 s without a reply. The next transfer began at the first chunk.
  Rollbacks and copies of snapshots had the same timeout, and a new coordinator's restore discarded a running load.
- **Fix.** A reader repeats an overdue request at the same cursor, and the source ignores a repetition while it reads. The reader starts again only if another source exists and `GetStallTimeout` has passed:
  as long as the transfer has already run, plus 3 s for each earlier timeout, and at most 20 s. The coordinator applies that rule before it changes to another checkpoint, and the status names stalled disks.
  A load of the same state survives a takeover.
- **Tests.** `SlowReadTest.RecoveryFinishes`, `SlowDiskTest.RollbackFinishesIfEveryReadIsSlow` and `LongOperationTest.RecoveryFinishes`.
- **Cost.** If a source hangs late in a long transfer, the change to another one takes up to 20 s instead of 1.2 to 3 s.

| Option | Outcome |
|---|---|
| A longer fixed timeout | Rejected. It delays every failover, and a slower disk defeats it. |
| Continue at the same cursor on another server | Impossible, since each server has its own chain of files. |
| Offer stalled disks like working ones | Rejected. A server prefers its own disk, and would choose a hung one again and again. |
| Wait as long as the work at stake | **Chosen.** It keeps the quick failover at the start, and at most doubles the cost. |
