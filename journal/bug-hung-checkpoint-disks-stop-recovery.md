# Hung checkpoint disks in one group block the recovery of another

Found by a model that let the simulation draw its healthy servers from all replicas. It is partly fixed.

**How it showed.** One group restarted while the disks of another group's three checkpoint writers hung. No score was served until the fault ended, although that group had missed no step.

**Cause.** A replay recomputes each step on all partitions, so every group must return to the checkpoint. Only three members of a group write one, and no server keeps that state in memory.

**Attempt.** With every server writing each checkpoint, scores returned although five of a group's six disks hung. It was not kept, because `HalfPowerLossTest` then failed for three of its eight seeds.
Of 48 seeds, 6 had over 20 refused scores with the change and 4 without, so the change may only have shifted the schedules. Its effect on the latency of real scorers was not measured.

**Fix.** While a group is absent, the other servers keep their old states, which costs no memory since no step commits. If no checkpoint can be restored, the lost group's servers load their own checkpoints and delta logs, and a partial replay does the rest.
A restore that began before the disks counted as stalled is given up after 20 s, if the blocked groups still hold the newest state.

**Tests.** `SlowRestartOfAGroupBesideHungCheckpointDisksRecovers`, which was the expected failure, and `RestoreThatHungCheckpointDisksBlockGivesWayToAPartialReplay`.

**Open.** The group's delta logs must reach from its checkpoint to the last 3 s (`GroupWithoutItsDeltaLogsBesideHungCheckpointDisksStopsScores`). Otherwise the replay needs old states of the other group, which are only on the hung disks. Nothing is lost, and service returns with those.
