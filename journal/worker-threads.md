# Worker threads that wait for no other thread

## Problem

One 32-core machine held 1x to 1.5x. Training failed first, while a third of the cores were idle. A server's own thread forked and
joined every slice of 0.3 ms, and did all decoding, routing, TLS, scrubbing and checkpoints between the slices. It also gave scoring
four slices for each of training, and preparation counts as training.

## Method

The stand-in ran as 4 x 3 with TLS on otherwise idle virtual machines with 32 Zen 3 vCPUs. Options were switched inside a running
cluster. **Each figure is one run of 3 or 4 s**, equal settings differed by 10% in throughput and several times in misses, and each
series ran on another machine. One series that lost much time to the host is left out. The forward kernel also changed between the
second and the third design, so the table does not isolate them.

## Designs

With 50,000 scores a second. The first two were offered 120,000 training rows a second, and the others 80,000.

| Design | Threads | Thousand rows a second | Score p50, ms | Misses | Idle |
|---|---|---|---|---|---|
| Fork and join for each slice (before) | 4 | 52 | 20 | 18% | 31% |
| Workers take whole training requests; the node's thread leads all scoring | 4 | 70 | 70 | 69% | 26% |
| Workers take slices of every class, and [gradient runs](gradient-runs.md) | 4 | 81 | 30 | 13% | 24% |
| The same | 7 | 85 | 47 | 43% | 21% |
| Also two phases for writing, and preparation first on the node's thread | 4 | 79 | 42 | 33% | 21% |
| The same, and the node's thread takes no training request | 4 | 84 | 29 | 13% | 23% |
| Two phases, and the node's thread takes what no worker can (chosen) | 3 | 76 | 23 | 1.5% | 25% |

More threads than cores add little training and delay scores: with four threads, 5 to 9 workers were waiting for a core on average,
and with three, 2 to 3. So `up` gives each server an equal share of the cores. Its earlier default gave half of these servers one
thread. From four threads on, the node's thread computes only each request's first slice.

The second design's latency is overstated. The failure detector, which wraps the environment, did not pass a worker's wake-up on, so a
finished request waited for the next message. That also spoiled one whole series.

Workers must not read cells while they change. Saving all old values first cut the time of the paused slices from about 40 ms a step to
12. It costs 1.6% of the CPU time for a second miss of each line, and **showed no gain** in throughput or misses. It stays because
preparation now goes first on the node's thread, which would otherwise stop scoring for most of the writing; that case was not measured.

## What failed

| Attempt | Result |
|---|---|
| Workers yield after each training slice | No clear change in throughput; higher p50 |
| Workers under `SCHED_IDLE` | p50 from 47 to 24 ms with seven threads, and 6% less training. Any other busy program would stop commits |
| Longer scheduler slices for workers, or shorter ones for the node's thread | None |
| Each thread of a server on its own subset of the cores | p50 10% lower with three threads, and unchanged with four |
| No polling before a worker sleeps, or 300 us of it | Within the noise |
| Three times as many passes; preparation slices three times as long | Within the noise |
| Huge pages for the heap | None; clearing pages took 2% |

## Roofline

A step of 28,000 rows at 2x, on the partition with the most changes (940,000 records), with three threads:

| Phase | ms |
|---|---|
| Passes | 243 |
| Sort and encode gradients | 27 |
| Exchange gradients | 4 |
| Update | 28 |
| Exchange deltas | 14 |
| Merge deltas | 18 |
| Save old values | 42 |
| Store, and report | 22 |

Servers used 19.5 cores, the gateway 1.8, and the controllers and the load generator 1.6, for 50,000 scores and 71,000 rows a second.
With every core busy the same CPU time would give about 2.5x; 1.8x holds. Forward kernels are about 45% of the busy time.

The node's thread is still the limit of preparation. Saving old values had only 25 to 46 ms of parallel work in 39 to 69 ms; between
those slices the thread handles messages, scores and checkpoints. Preparation as ranges that workers take by themselves was not built.

The score p50 at 1x was then half as much again as the release's. A pass visits three stages in turn, each on a few threads, and the
next pass starts after a share of that time. Seven threads gave 9 ms, four 10 ms, and three 11 to 13 ms.
A [shorter interval](pass-interval.md) halved it.

## The comparison with 69dee94

These are short runs without pauses. The release, 69dee94, and e5c6fe5 alternated three times on an otherwise idle
32-core AMD EPYC machine, which also ran the load. The release had its best known thread counts, and e5c6fe5 its defaults. Cells list the
three runs in order. `verify` did not run on them; it last passed on this benchmark with 283360f.

```sh
UP_OPTIONS='--threads 4 --gateway-threads 3' bench/one-machine RELEASE_CHECKOUT 1 1.125 1.25 1.5
bench/one-machine . 1 1.8
```

| Stand-in, 4 x 3, 8 s for each load | Release | e5c6fe5 |
|---|---|---|
| Highest load within gates 1 and 2 | 1.125x, 1.125x, 1.25x | 1.8x, 1.8x, 1.8x |
| Score p99 at that load, ms | 24, 15, 17 | 47, 35, 42 |
| Score p50 at 1x, ms | 7.9, 7.9, 8.1 | 5.8, 5.8, 5.9 |
| Score p99 at 1x, ms | 13.1, 14.1, 14.1 | 16.4, 16.1, 17.9 |

**The p99 at 1x is higher than the release's.** The release's first two rows are from an earlier series, against 283360f.
That commit failed both gates at 2x, while a quarter of the cores stayed idle, and e5c6fe5 did not run above 1.8x.
[pass-interval.md](pass-interval.md) has the variants of the pass interval.
