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
and staging, and 6 ms committing.

## What stands in the way of 2x

- Training alone saturates below the 80,000 rows a second of 2x.
- More partitions use more cores, but cost more for each row, so throughput barely rises.
- A server with two threads uses at most 1.35 cores, and one with three 1.55. Messages, decoding, gradient sums,
  updating and staging run on one thread. [parallel-steps.md](parallel-steps.md) continues from here.
- Each step has two barriers, so one-thread servers stay at about 85% in overload.

## Results by commit

The tag `baseline` (8 x 3) failed 0.6x on A in three of three 15-second runs, with a score p99 of 48 to 426 ms;
[baseline.md](baseline.md) has runs in which it passed that load. With the layout and pacing chosen above, 5-minute runs gave:

| Machine | Load | Score p50 / p99 / p99.9, ms | Worst window's misses | Acknowledgement p99 | Result |
|---|---|---|---|---|---|
| B | 1x | 9.7 / 19.5 / 27.1 | 0.04% | 1.21 s | Passed and verified |
| B | 1x | 9.2 / 16.9 / 27.1 | 0.11% | 0.90 s | Passed and verified |
| A | 1x | 10.0 / 17.9 / 26.1 | 0 | 1.54 s | Passed and verified |
| A | 1x | 10.0 / 17.9 / 23.6 | 0 | 1.64 s | **Failed** gate 2: the backlog grew by 369 batches (limit 100). Not verified |
| A | 0.8x | 8.4 / 14.8 / 18.9 | 0 | 0.51 s | Passed and verified |

Training alone passed 60,000 rows a second and failed 70,000. Scoring alone passed 100,000 with a p99 of 28 ms.

The work of [kernel-overlap.md](kernel-overlap.md) and [parallel-steps.md](parallel-steps.md) lies between the next two
commits, among other changes. They alternated on A, running `VERIFY=no DURATION=15 bench/main-job 1 1.25 1.5 1.75 2` three
times each. The figures are those of 1x, in run order. Gate 1 passed every time.

| Figure | `c0b0a60` | `a662e7a` |
|---|---|---|
| Acknowledged rows a second, of 40,000 offered | 31,000, 30,800, 36,200 | 39,600, 40,500, 40,000 |
| Acknowledgement p99, s | 8.0, 12.1, 4.3 | 1.5, 1.3, 1.0 |
| Backlog growth, batches (limit 99 to 102) | 1,182, 1,368, 749 | 321, 109, 65 |
| Longest version gap, ms | 1,120, 871, 886 | 664, 672, 607 |
| Score p99, ms | 30.7, 24.1, 22.5 | 22.0, 23.6, 17.9 |
| Highest passing load | none, none, none | none, none, 1x |

Training improved by more than the older commit's range, and the score latencies overlap. Both commits got faster during
the series, so the host's speed probably varied. The gain did not raise the highest load: at 1.25x, training saturated at
40,000 rows a second.

In [release-results.md](release-results.md#one-machine), the 5-minute runs are of `b856266`, and the runs with one kind of
load are of `7d05e86`. They had another instance of A than this comparison.

## Layouts after parallel steps

Each line is three alternating 12-second runs of `bench/main-job 1.25` on A, not verified. All failed gate 2.

| Commit | Layout | Threads | Rows a second, of 50,000 | Acknowledgement p99, s | Score p99, ms |
|---|---|---|---|---|---|
| `b856266` | 6 x 3 | 2 | 38,900, 41,900, 41,300 | 6.3, 3.7, 4.5 | 114.7 (failed gate 1), 26.6, 28.7 |
| `73fb39a` | 6 x 3 | 2 | 41,500, 40,500, 42,200 | 4.2, 5.4, 2.5 | 27.6, 27.6, 31.7 |
| `73fb39a` | 6 x 3 | 3 | 41,000, 39,700, 43,500 | 4.8, 4.7, 4.0 | 33.8, 26.6, 27.1 |
| `73fb39a` | 4 x 3 | 4 | 45,100, 43,000, 45,700 | 3.3, 1.8, 3.3 | 20.5, 20.0, 18.4 |

The run that failed gate 1 was the first after the build, and also had a version gap of 1,144 ms. The cause is unknown.

4 x 3 with four threads now trains 9% faster than the default in the median, with a lower score p99. It has no 5-minute
run yet, so the default remains 6 x 3.
