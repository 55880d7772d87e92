# A rollback's slow spare server paused all training

Found by a model testing [an earlier fix](bug-failing-server-blocks-large-rollback.md).

- **How it showed.** With two replicas and one slow server, a rollback above the memory limit took over 44 s instead of 4 s, and every batch got 503 meanwhile.
- **Cause.** The pause lasted from the rollback's start to its commit. Only the first method needs a state that does not change.
- **Fix.** Training goes on while half of the servers restore the snapshot. The switch discards an open attempt and returns its batches to the queue, as a recovery does.

| Option | Outcome |
|---|---|
| Pause only for the preparation and the switch | Chosen. |
| Swap the roles, so that the fast server restores | Not built. The slow one would first have to copy the state back, and then answer all scores alone. |
| Refuse the rollback after a deadline | Not built. No peer's duration gives one, and a slow rollback is better than none. |

- **Tests.** `TrainingGoesOnWhileARollbackWaitsForTheOnlySpareServer`. The seeds 710000 to 710239 of `simulate --admin --node-changes` pass, and 82 of them use this method.
- **Cost.** Batches that used to wait, and were learned after the rollback, are now acknowledged and then undone, unless the operator pauses training. Half of the servers both score and train meanwhile. The rollback itself is as slow as before.

A model testing the promises also found that a group of three has no standby in this method, which the docs had said only of two. No split of three servers leaves two in each half, so the docs were corrected.
