# Ranges of sequences, and exact undone ranges

## Problem

A batch id was one number, so a queue consumer had to remember which offsets each number stood for. The documented recipe needed a synced journal,
which had two bugs of its own ([paused consumer](bug-queue-recipe-paused-consumer.md), restore). After a rollback the producer query said only
`some`, and the example omitted 2,000 rows or learned them twice.

## Ranges

With offsets as sequences, the position commits with the step. What had to change:

| Case | Decision |
|---|---|
| Two overlapping batches wait at once | The admission of a step keeps each producer's admitted sequences, and postpones the second. The next step answers it from the table. The step may still reject the first, so refusing the second at once would be wrong. |
| Takeovers, several gateways | Nothing new: batches are taken only with the table at the head. |
| Same first sequence, other end | They share a waiter list. The table's answer for one does not hold for the other, which gets 429 and is judged on its resend. |
| No hash for the first sequence | A conflict is certain if some sequence is not applied, or if no record of that age has expired. Otherwise it is `batch_content_unknown`. Storing each record's last sequence would decide more cases, for 25% more memory and a migration, but both answers mean the same to a consumer. |
| A correction omits a range | Another range can then cover it from an earlier start, and the omitted batch's record would acknowledge its resend. The correction adds a record that hides it. |
| No rows | It runs as an attempt without passes, like a step whose batches are all rejected. Committing it as an empty step was rejected: a snapshot stands for all versions of one state, so a batch must start a new state. It counts as one row of the backlog. |

## Which ranges a rollback undid

The table must map sequences to versions, as finely as a rollback can cut.

| Option | Verdict |
|---|---|
| The version of every batch | Unbounded: about 1 GB a day at 400 batches a second. |
| The idempotency records | They cover 5 minutes, and snapshots 48 hours. |
| Cut at the record that creates a snapshot | The first guess, and wrong: a snapshot is of a checkpoint that began seconds or minutes earlier. |
| Keep every version since the fallback checkpoint | Needs no new record field, but thousands of entries for each producer, which is copied in each step. No bound while checkpoints stall. |
| **Records name each checkpoint when it starts** | Chosen. At most 64 snapshots, seven other versions and the rollbacks are boundaries, and groups merge when the boundary between them goes. |

A checkpoint can start while the next record is being committed, so the previous version is always a boundary. The cluster's first version is
in the record because a table that came from an export cannot know it.

Boundaries affect only completeness. A group that a rollback cuts after all, as with a release's data, is listed under `possibly_rolled_back_ranges`.
Returning `null` instead was rejected: a stream with one old uncertain range could never again see a new rollback. Records of releases
keep their old effect, since controllers that migrate at different versions must build [equal pages](bug-migrated-pages-differ.md).

A producer merges its groups only in its own steps, and when it is archived. So about 15,000 producers that were each active for two days
and then stopped can use up the total of 1,000,000 ranges. A sweep would fix that, and was not built.

## The consumer

Undone offsets stay applied, so a replay claims the same offsets under a second producer id, and a third if that is undone too. This is stateless,
but had a race: a replay is paused, a rollback goes forward and restores the originals, and the replay's next batch repeats them. No
query closes that, so `no_rollback_after` makes the coordinator check. It also lets a running consumer notice a rollback without polling.

Skipping offsets is a batch without rows. The example has new producer ids, and refuses to start beside the old one without `--first-offset`:
read as offsets, the old batch numbers would repeat nearly every row.

## Cost

Four cores of a heavily loaded machine, three alternating runs. 40,000 pipelined one-row batches of 400 producers, on one server, without snapshots:

| | Seconds | CPU of the controllers, ms |
|---|---|---|
| Before | 6.76, 6.33, 5.80 | 1,250, 1,190, 1,070 |
| After | 6.13, 5.97, 5.20 | 1,210, 1,150, 990 |
| After, with ranges | 6.57, 6.30, 6.04 | 1,280, 1,190, 1,140 |

Admitting and applying a batch in the table alone, in microseconds, with 400 batches in a step:

| Producers | Snapshots | Without a history | With it |
|---|---|---|---|
| 16 | 0 | 0.38 to 0.45 | 0.42 to 0.58 |
| 16 | 64 | 0.32 to 0.47 | 0.44 to 0.59 |
| 400 | 0 | 0.64 to 0.77 | 0.73 to 0.86 |
| 400 | 64 | 0.68 to 0.94 | 2.11 to 2.48 |

The last row is the copy of 68 groups for each producer in each step: 0.6 ms for such a step. Sharing the old groups between copies would remove it.
