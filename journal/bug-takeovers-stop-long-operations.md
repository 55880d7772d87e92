# Frequent takeovers kept rollbacks, repairs and replays from finishing

Found by a model that ran each long operation in the simulation, with the coordinator paused for 1 s every 3 s, and with one disk 100 times slower. The slow disks stopped nothing.

| Operation | Cause | Fix |
|---|---|---|
| Rollback | Each coordinator gave it a new id, so servers discarded their work. Training also resumed for a second, which changed the base. | Records have `rollback_expiry_elapsed_ms`. A new coordinator keeps training paused until the request returns, and servers adopt its id if the base and snapshot are the same. Servers that have restored the snapshot get no sources meanwhile. |
| Repair | Each coordinator waited 3 s in case a zone had just returned. | It waits only if its process's reports show that many servers were recently silent. |
| Replay | A new coordinator continues with a partial replay. If a report was stale, that failed, and the restore began before the next report, which undid all replayed steps. In one of three seeds, this repeated for the whole 120 s. | A restore waits 450 ms for fresh reports after a failed partial replay. |

- **Tests.** `LongOperationTest`, and `test_operations_finish_with_a_slow_disk_and_frequent_takeovers` on real processes.
- **Cost.** If the rollback's client ends together with the coordinator, training stays paused for up to 10 s. While a rollback continues in a later epoch, a server outside the view gets no sources if it holds a snapshot or no state.
- **Wrong guess.** The first version of the recovery's test passed, because each new coordinator starts a checkpoint, and so the replay was short. The takeovers now start with the outage.
- **Limits.** A new coordinator waits 1.2 s for the servers' reports before any of these, and a repair's steps 1 s more, so shorter epochs still prevent them. A controller counts the repair delay from its own start.
