# The layout and pacing on one machine

## Problem

At 8 x 3 on machine A of [performance.md](../docs/performance.md), 1x failed three 15-second runs. Scoring passed,
but the acknowledgement p99 was 4.6 to 5.8 s.

## Options

Each figure is one 12-second run on a new cluster on A, with 25,000 scores and an overload of 70,000 training rows
a second, and no pauses. It is the training rate of 14 late steps. Similar settings differed by up to 15%.

| Layout | Threads | Passes in flight | Segment rows | Minimum step target, ms | Rows a second | Server cores |
|---|---|---|---|---|---|---|
| 8 x 3 (before) | 1 | 3 | 500 | 250 | 41,700 | 20.9 |
| 8 x 3 | 1 | 16 | 500 | 250 | 47,100 | 20.6 |
| 8 x 3 | 1 | 8 | 200 | 250 | 40,200 | 20.7 |
| 8 x 3 | 1 | 8 | 500 | 500 | 45,100 | 21.1 |
| 8 x 3 | 1 | 16 | 500, 1,000 | 400 | 40,300, 39,800 | 20.0, 19.6 |
| 8 x 3 | 2 | 16 | 500, 1,000 | 400 | 44,500, 46,600 | 23.3, 23.0 |
| 9 x 3 | 1 | 8 | 500 | 250 | 45,300 | 22.9 |
| 10 x 3 | 1 | 16 | 500, 1,000 | 400 | 44,500, 49,100 | 24.5 |
| 4 x 3 | 1, 2, 3 | 8 | 500 | 250 | 27,300, 37,900, 40,100 | 9.9, 15.4, 18.1 |
| 5 x 3 | 2 | 8 | 500 | 250 | 44,400 | 18.9 |
| 6 x 3 (chosen) | 2 | 16 | 500 | 400 | 46,200 | 21.3 |

6 x 3 kept the score p99 near 30 ms in this overload, against 47 to 98 ms at 10 x 3. Its second threads should also
let a group with a paused member use idle cores; that was not measured separately.

The gain of 16 passes in flight is 13% here and 7% on B, from one pair of runs each. The 400 ms target showed no gain
in this table. It was chosen from a trace on B, where steps of 8,000 rows ran at about 41,000 rows a second and
steps of 32,000 at 46,000. Doubling the interval between scoring passes gained nothing (39,700).

## Where the time goes

At 1x and 8 x 3 on B, with other jobs running, servers took 16.8 cores, the gateway 0.8, controllers 0.45, etcd 0.26
and the load generator 0.31. The servers' profile is flat: fetching connection lines, the largest entry, is about a tenth.

In the chosen layout an overloaded step of 19,300 rows spent 312 ms in passes, 100 ms exchanging gradients, updating
and staging, and 6 ms committing. Score latency was not measured by stage.

## What stands in the way of 2x

- Training alone saturates below the 80,000 rows a second of 2x.
- More partitions use more cores, but cost more for each row, so throughput barely rises.
- A server with two threads uses at most 1.35 cores, and one with three 1.55. Messages, decoding, gradient sums,
  updating and staging run on one thread. [parallel-steps.md](parallel-steps.md) continues from here.
- Each step has two barriers, so one-thread servers stay at about 85% in overload.
