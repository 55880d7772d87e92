# A server that lacked snapshot copies was healthy

Also `healthy-during-slow-sync`. Found by a model testing the admin actions.

**How it showed.** After an election, or during an `fdatasync` of over 1.2 s, a server with a new disk was `healthy` with 13 of 64
snapshots. Replacing the next disk, as the runbook then allows, lost most snapshots for good.

**Cause.** Health was read from the list of planned copies. That list starts empty in each coordinator, and omits stalled disks.

**Fix.** Each status counts the copies from the servers' own reports (`CopyPlanner::MarkLaggingServers`), and the node's `detail` names
the snapshot. Until the coordinator knows the admin state, no server is healthy. A snapshot without any copy keeps its servers
`lagging` until it is deleted, because nothing else told the operator of the loss.

The fallback checkpoint had the same gap: no copy of it was ever replaced. It is now copied like a snapshot. The first attempt also
copied it when it had the state of the newest checkpoint, which repeated the work of the checkpoint writers.

**Tests.** In `tests/simulation/health_test.cc`, `MissingSnapshotCopyOutlastsAnElectionAndAStalledDisk`,
`HealthyServerHasTheFallbackAfterADiskReplacement` and `LostSnapshotIsReportedUntilItIsDeleted` fail without the fix.

**Cost.** All servers of a partition are `lagging` while one of its snapshots has a single copy. A replaced disk copies one more checkpoint.
