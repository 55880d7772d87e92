# Large batches

## Problem

A batch of up to 10,000 rows ran as one pass on one model replica. Nothing commits during a step, and an empty commit
while batches wait would fake freshness, so a batch that took over 2 s made scores fail as stale.

## Decision

A batch of more than 1,024 rows becomes passes of 512 rows in one attempt. The coordinator splits the encoding at block
boundaries, so nothing is encoded again, and the log, the messages and the servers are unchanged. No other sizes were tried.

`bench/timings.py batch`, two alternating runs on 6 cores at a load average of 10 to 20, with 2 million neurons.
Each figure is the median of five batches; [release-results.md](release-results.md#large-batches) has those after the change.

| Batch | Partitions x replicas | One pass, ms | Scores refused as stale | Speedup when split |
|---|---|---|---|---|
| 10,000 stand-in rows | 2 x 3 | 1,094 and 1,275 | 0 | 1.6 and 1.7 |
| 10,000 stand-in rows | 4 x 1 | 602 and 590 | 0 | 1.0 and 1.0 |
| 5,000 wide rows | 2 x 3 | 504 for the third batch, and 4,781 | 700 and 610 | 1.9 in the second run |
| 5,000 wide rows | 4 x 1 | 2,886 and 2,676 | 204 and 199 | 1.2 and 1.2 |

## The work limit

Servers add the gradients of all passes of an attempt into one accumulator, so a row over the work limit invalidates work
that is already summed. Only the first option was built.

| Option | Assessment |
|---|---|
| Restart under a new attempt id, without the rejected batches | Chosen. Split batches run first and are checked together, so an attempt restarts at most once. A replay takes the same path. |
| Restart with the batch unsplit | Repeats the long pass for an outcome that is already known. |
| A barrier between the forward and backward passes | A new message, and a cost for every valid batch. |
| An accumulator for each batch | Memory and a merge for every valid batch. |

## A livelock

A step that timed out was retried with an eighth of its rows as the limit, but a step may exceed its limit by one batch.
Two batches of 5 rows and a slow one of 10,000 thus formed the same step every second, and in the simulation commits
stopped. The retry now ends before the last batch, which then runs alone and has no timeout.

## Left open

- A batch that takes all trainers over 2 s still makes scores stale.
- The attempt timeout is still three times the typical duration, and so exceeds 2 s when steps take 670 ms. With a fixed
  bound, a cluster whose fixed cost exceeds it would commit one batch a step. A factor of 2 would discard more nearly
  finished steps on wide clusters, and each timeout divides the row limit by 8. Neither was measured.
