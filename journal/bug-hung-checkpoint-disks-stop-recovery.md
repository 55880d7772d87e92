# Hung checkpoint disks in one group block the recovery of another

Found by a model that let the simulation draw its healthy servers from all replicas. This bug is open.

**How it showed.** One group restarted while the disks of another group's three checkpoint writers hung. No score was served until the fault ended, although that group had missed no step.

**Cause.** A replay recomputes each step on all partitions, so every group must return to the checkpoint. Only three members of a group write one, and no server keeps that state in memory.

**Why it stays.** A fix needs a checkpoint on every replica, or a replay of one partition alone. Neither was tried. Nothing is lost, and service returns with the disks.

**Test.** `KnownIssueTest.RestartOfAGroupBesideHungCheckpointDisksStopsScores` expects the outage.
