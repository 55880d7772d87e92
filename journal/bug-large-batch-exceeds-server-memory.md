# One batch took a server to four times its documented memory

Found by a model testing extreme inputs.

**How it showed.** 10,000 rows of 200 fields took a server of 354 MB to 1,430 MB. With 512 dense neurons, a body of 2.5 MB took one of 1 GB to 5 GB.

**Cause.** Gradient sums, deltas and old values grow with the distinct parameters that a step changes. The only bound was on visits, whatever the server's size.

**Fix.** A step may use 500 MB plus a quarter of the partition's memory on each server. A server compares that with the peak of its gradient tables while they grow, and an owner with the size
of the group's deltas before it sends its own. A server over the budget drops the attempt and says so in its status. The coordinator splits a step of several batches, and rejects a single batch with 413.

A limit on visits was rejected, because real rows repeat most of their connections, and harmless batches would be refused.

One batch of 10,000 rows with random values, on one server with one thread:

| Neurons | Inputs in a row | Idle, MB | Peak before, MB | Peak after, MB | Answer |
|---|---|---|---|---|---|
| 200,000 | 48 | 247 | 593 | 590 | 200 |
| 2 million | 48 | 1,800 | 2,235 | 2,301 | 200 |
| 2 million | 100 | 1,800 | 2,630 | 2,628 | 200 |
| 1 million, without a sparse layer | 200 | 422 | 1,378 | 729 | 413 |
| 200,000, with 512 dense neurons | 20 | 933 | 5,053 | 1,330 | 413 |

**Tests.** `LongBatchTest.BatchOverTheMemoryBudgetIsRejected` and `StepOverTheMemoryBudgetIsSplit` fail without the fix. `ReplayHasNoMemoryBudget` shows that acknowledged batches still replay.
The script's description allows a 413, but its code takes that for a failed set-up. A copy that accepts it holds, with a peak of 746 MB against its limit of 960.

**Cost.** Some batches that a server with ample memory used to apply must be sent in parts. Near the budget, the verdict depends on the numbers of threads and replicas.
A replay on fewer replicas than computed the step can exceed the budget. `init` does not reserve the 500 MB on small servers.

**A regression.** A model testing this fix paused two of three replicas. The third then held all gradients, and a batch that the whole group accepts got the final 413.
While a partition lacks a replica, the answer is now 429 (`IncompleteGroupRejectsNoBatchForItsMemory`).

**Consecutive steps.** The same tester sent accepted batches of 3,000 rows in succession, and the server reached 1,192 to 1,670 MB. The budget omitted the old values of committed steps,
which stay for 3 s and during a checkpoint. They now count. A server drops an attempt that fits only without them, and the coordinator starts no step, new or replayed, until half of them have expired.
Freeing them sooner was rejected, because scores still read those versions. Old values that only a joining server needs have their own limit, so that a slow joiner cannot stop training.
Line copies of dropped steps, of which up to 512 MiB stayed for reuse, are freed above 12 MiB each.

`ConsecutiveStepsTest` covers plain steps, a slow checkpoint and a replay. Those cases fail without the fix. One run each on a busy machine, with 200 fields, 1 million neurons and 445 MB when idle:

| Batches | Peak before, MB | Peak after, MB | Seconds before | Seconds after |
|---|---|---|---|---|
| 16 of 3,000 rows | 1,502 | 1,123 | 31 | 81 |
| 40 of 1,000 rows | 1,172 | 1,094 | 28 | 37 |

The budget allows about 1,040 MB there; the rest was not traced. Training can now produce only one budget of old values in 3 s, or during one checkpoint.
So under such a load, one hung checkpoint disk delays training for up to its timeout of 20 s. Servers that compute no pass, and all in a replay, can exceed the budget by the steps that start before their next report.

**A slow checkpoint on a server that owns no shard.** `StayWithinTheMemoryBudgetDuringASlowCheckpoint` began to fail with three replicas, by 13 kB. The wider line checksums were suspected, but the excess varies
with the seed in whole steps. A trace of the status reports showed 19 steps of 120 kB on the checkpoint's writer, whose budget has room for 16. The test allows two steps of slack, and 11 of 24 seeds exceeded that. There were two causes:

1. Only servers that compute passes drop an attempt, and they held no checkpoint. The writer reported a full history once it was over the budget, and further steps started before the report arrived.
   During a checkpoint, a server now reserves twice the last step's estimated peak, or about five steps' old values, and at most a quarter of the budget.
2. The old values stopped counting when the write ended, but were freed by the next trim, up to 50 ms later. Steps started in between. They now count until that trim.

| Change | Seeds | Peak minus the test's limit, kB |
|---|---|---|
| None | 24 | -106 to +133 |
| Counting until the trim | 12 | -106 to +13 |
| The reserve | 12 | -704 to -585 |
| Both | 40 | -704 to -601 |

`HistoryIsFullFromBelowTheBudgetUntilItsMemoryIsFreed` fails on each of 12 seeds without either change. Training waits that many steps earlier during a checkpoint that fills the budget.

Dropping the attempt on the writer was rejected without a trial: once steps commit without late replicas, it would have to fetch the same deltas anyway.
The reserve is no hard bound, since a report can be later than five steps. That would need the owners to know the oldest version that their group holds.
