# Load generator and history

## Problem

The generator shares a machine with the cluster at 130,000 rows a second, and its record of a
5-minute run at 220,000 scores a second (66 million scores, 1 million batches) must be small enough
to copy to one machine and verify. It must also not flatter the cluster.

All figures are single runs on a 32-core machine that was busy with compilers (load average 30 to
120), so they are upper bounds.

## Rows

Histories hold seeds instead of rows, so a row must be the same on every CPU.

| Zipf sampler | Outcome |
|---|---|
| Inverse of the continuous distribution | Not built. It needs an `exp` for each field, and is visibly wrong for a field with 4 values. |
| Alias tables | Not built. 10 million entries make each draw a cache miss. |
| Integer rejection within a power of two | Chosen. Exact, with no table and no floating point. |

A row of 48 fields is 597 bytes of JSON and took 1.2 to 2.1 microseconds, or 3.1 to 3.8 as a
labelled, encoded row. A row of 400 fields took 13 microseconds. The aim of 1 microsecond was missed.

Only the large fields drift. In a field with 4 values, one value has half of the rows, and changing
it would move the positive rate too far. With the large fields drifting, 150 seeds at different
positions had 1.5% to 3.1% positive labels (20,000 rows each).

No field holds a serial number to make rows unique, because it would add a never-seen input to every
row. Uniqueness is therefore statistical, and does not hold for a model with a few fields.

## History size

Storing each score would take 8 bytes, or over 500 MB a run. Versions are nearly monotone in row
order, so each version keeps row ranges and one additive checksum. The cost is that a wrong score is
located only to a version and a stream. Batches are delta-coded before zstd. Ten seconds at 220,000
scores and 3,500 batches a second took 442 kB, which extrapolates to 13 MB for 5 minutes.

Two times for each version decide order and freshness exactly: a violation exists if and only if it
exists between the first reply that showed one version and the last request that got another.

## Sending

A prototype measured about 70 microseconds of CPU for each packet on the target machines, so the
requests of one 1 ms tick share a write, and the wait is counted as latency. Against the real HTTP
server with no model behind it:

| Load | Cores used by `bench` | Scoring latency |
|---|---|---|
| 2x | 0.5 | p50 1.5 ms, p99 18 ms |
| 8.8x | 1.7 | p50 135 ms. The generator kept its schedule within 30 ms; the four server threads were behind. |

Resends are limited to about four times the offered batch rate. Each one generates its 100 rows
again, and without a limit an overloaded cluster's refusals would delay the scoring schedule.

The first report counted a batch in the training rate whenever it was acknowledged. An overloaded
cluster that trained under 2,000 rows a second then showed 8,222, because it caught up during the
drain. The rate now counts only acknowledgements inside the measured seconds.

A score is never resent or hedged, and a refusal does not move the load to another gateway, because
either would hide failures from gate 1.
