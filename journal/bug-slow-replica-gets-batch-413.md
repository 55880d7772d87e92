# A slow replica got a valid batch the final status 413

Found by a model testing the known issues.

- **How it showed.** A batch's gradients fitted the budgets of two replicas, but not of one. With one of them paused for 40 ms in every 60, the batch got 413, and its resend 11 s later was applied.
- **Cause.** The weights, the choice of trainers and the routers' hedges all give a slow replica's passes to the others, whose gradients then exceed the [budget](bug-large-batch-exceeds-server-memory.md).
- **Fix.** Before it rejects a single batch, the coordinator repeats the attempt with equal weights for all trainers, and with `pins_replicas`, so that the routers ask only the assigned replica.
  That extends the repetition without retained gradients, which existed for the same purpose.

| Option | Outcome |
|---|---|
| Equal weights only | The case still got 413, since routers skip a late replica. |
| Equal weights and pinned replicas | Chosen. The case passed in all five rounds of one run. |
| 429 whenever the weights differ | Not built. They nearly always do, so an oversized batch would never get a final answer. |

- **Tests.** `SlowReplicasGetNoBatchRejectedForItsMemory` runs in CI, and `test_slow_replica_does_not_get_a_valid_batch_413` stays manual. The former injects the servers' reports, because in the simulator's small models the deltas reach the budget before the gradients.
- **Cost.** With replicas, an oversized batch takes one more attempt. That attempt runs at the speed of the slowest trainer. Routers of 622ba7d2 ignore the field.

**Uneven pass counts.** A model that checked its record of requests got that 413 in 6 of 23 takeovers during a batch near the limit. Equal weights did not make the shares equal: with 1 or 4 passes, the middle one of three replicas got all or half of the rows.
The pass count of that attempt is now a multiple of each group's number of trainers (`UnevenPassCountGetsNoBatchRejectedForItsMemory`).
