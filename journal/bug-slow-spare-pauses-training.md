# A rollback's slow spare server pauses all training

Found by a model testing [an earlier fix](bug-failing-server-blocks-large-rollback.md). **It is open.**

- **How it showed.** With two replicas and one slow server, a rollback above the memory limit took over 44 s instead of 4 s, and every batch got 503 meanwhile.
- **Cause.** The pause lasted from the rollback's start to its commit. Only the first method needs a state that does not change.
- **Attempt.** In 5284cdee, training goes on while half of the servers restore the snapshot. The switch discards an open attempt and returns its batches to the queue, as a recovery does.

| Option | Outcome |
|---|---|
| Pause only for the preparation and the switch | Built, and undone for the cost below. |
| Swap the roles, so that the fast server restores | Not built. The slow one would first have to copy the state back, and then answer all scores alone. |
| Refuse the rollback after a deadline | Not built. No peer's duration gives one, and a slow rollback is better than none. |

- **Test.** `KnownIssueRollbackWaitsForTheOnlySpareServer`. With the attempt, the seeds 710000 to 710239 of `simulate --admin --node-changes` pass, and 82 of them use this method.
- **Cost.** Batches that used to wait, and were learned after the rollback, were acknowledged and then undone: 113 in one real run. That broke the released promise that a rollback refuses batches, and a lost batch is worse than a delayed one. The rollback itself was as slow as before.

A model testing the promises also found that a group of three has no standby in this method, which the docs had said only of two. No split of three servers leaves two in each half, so the docs were corrected.
