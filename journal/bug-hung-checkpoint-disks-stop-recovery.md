# Hung checkpoint disks in one group block the recovery of another

Found by a model that let the simulation draw its healthy servers from all replicas. This bug is open.

**How it showed.** One group restarted while the disks of another group's three checkpoint writers hung. No score was served until the fault ended, although that group had missed no step.

**Cause.** A replay recomputes each step on all partitions, so every group must return to the checkpoint. Only three members of a group write one, and no server keeps that state in memory.

**Why it stays.** A fix needs a checkpoint on every replica, or a replay of one partition alone, which was not tried. Nothing is lost, and service returns with the disks.

**Attempt.** With every server writing each checkpoint, scores returned although five of a group's six disks hung. It was not kept, because `HalfPowerLossTest` then failed for three of its eight seeds.
Of 48 seeds, 6 had over 20 refused scores with the change and 4 without, so the change may only have shifted the schedules. Its effect on the latency of real scorers was not measured.

**Test.** `KnownIssueTest.RestartOfAGroupBesideHungCheckpointDisksStopsScores` expects the outage after a downtime of 4 s.
After 100 ms, the other group still holds the states for a partial replay, and `QuickRestartOfAGroupBesideHungCheckpointDisksRecovers` expects service.
