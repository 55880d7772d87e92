# What limits one 32-core machine

## Problem

One machine should carry 2.5 times the base load. Short runs passed 1.5x and failed 2x, with a fifth of the cores idle.

## Method

The stand-in ran as 4 x 3 with TLS on otherwise idle virtual machines with 32 Zen 3 vCPUs, which have AVX2 only. `bench/thread_usage.py DATA_DIRECTORY` prints each node's time on a core
and in the run queue, the phases of a step and the parts of a score. **Unless stated, a figure is one run of 11 to 14 s without pauses.** Each series had another machine.
Equal settings differed by 8% in throughput and fivefold in misses, so only large effects are established.

## Where the time goes

d1eed060 ran `bench/main-job 1.25`, which failed gate 1, and then `bench/main-job 1` three times, which passed. The table covers 40 s before the pauses of the first two runs.
The other two agree with the 1x column within 3 ms. Times are means in ms, from a step's start, and three numbers say when **half / 90% / the last** had finished.

| | 1x | Long tail | 1.25x | Long tail |
|---|---|---|---|---|
| **A step: time taken; limit** | **114; 11** for 4,840 rows | | **194; 18** for 9,740 rows | |
| Rows read | 1 / 2 / 3 | 1 | 3 / 5 / 6 | 1 |
| Forward, stage 0 | 15 / 20 / 22 | 2 | 25 / 36 / 40 | 4 |
| Forward, stage 1 | 35 / 44 / 46 | 2 | 59 / 84 / 92 | 8 |
| Forward, stage 2 | 48 / 60 / 63 | 3 | 81 / 106 / 114 | 8 |
| Passes reported | 56 / 68 / 71 | 3 | 93 / 116 / 123 | 7 |
| Gradients at their owners | 75 / 77 / 77 | 0 | 131 / 133 / 134 | 1 |
| Deltas at the members | 83 / 86 / 87 | 1 | 144 / 150 / 151 | 1 |
| Groups prepared | 107 / 110 / 110 | 0 | 181 / 190 / 190 | 0 |
| Committed | 114 | | 194 | |
| A step's waits for one node | 10 | | 15 | |
| **The 32 cores over the whole interval, %** | | | | |
| Computing | 52 | | 62 | |
| In the kernel: sockets, wake-ups and files | 7 | | 7 | |
| Waiting for the disk; for the host | 0.3; 0 | | 1; 1 | |
| Idle | 41 | | 28 | |
| **A score: typical; slow** | 7; a p99 of 26 | | 13; 35 for the 2.6% over 30 | |
| Until each hop's first reply | 5.0 | | 9.0; 22.6 | |
| In the gateway: input, batching, merging and the reply | 1.3 | | 3.1; 9.3 | |
| Cores of a server of stage 0, 1 and 2, with 3 threads each | 1.2, 1.7, 1.3 | | 1.4, 2.0, 1.7 | |
| Cores of the gateway's event loop | 0.66 | | 0.67 | |

The limit counts a trained row's [cache misses](shared-work.md#distance-to-the-roofline), 42 us on another CPU, over 32 cores, plus the measured commit and 1 ms of messages. A score's is 27 us of CPU time.

**The machine is busy, and there is no tail.** The last to finish are presumably the servers of stage 1, which have the most work. Idle cores wait for the previous stage or phase: a step's passes start together,
so they reach each stage as a wave, and the three servers of a later stage can use only nine cores.

The run at 1.25x was the first after the build. Its vCPUs waited 73 s for the host, and those of the others 2 to 4 s. The 40 s above had 0.07% of late scores, and the failing window was not recorded.
The first run on a new virtual machine was also the worst in two other series. 1.25x was not repeated.

On a contended host, ad5457e3 also ran 1.5x with both pauses: for 100 s with the defaults, and for 60 s with two gateways. They trained 53,000 and 54,000 rows a second, had 43% and 19% of misses in the worst window, and failed both gates.

## What stands in the way

1. **CPU time.** A row costs 5 to 6 times its limit, in a flat profile. 2.5x needs a quarter less of it, and that with every core busy.
2. **Idle cores.** No setting below used more than 27.6 of the 32.
3. **The gateway's event loop**, which is 75% to 85% busy at 2x and waits for a core for most of the rest. Allocation is 15% of it, and copies 9%.

## The cost of a row

Two overloaded runs with different mixes give the servers' CPU time: **0.15 ms for a score, and 0.26 ms for a trained row.** The gateway, the controllers and the load generator take 4 to 5 cores more.

| Load | Servers' cores | In all |
|---|---|---|
| 1x | 14 | 17 |
| 1.5x | 21 | 25 |
| 2x | 28 | 33 |
| 2.5x | 35 | 41 |

So no scheduling passes 2x on these machines. The [earlier estimate](shared-work.md#distance-to-the-roofline) of 26 cores for 2.5x came from another CPU. A profile of all nodes in an overload:

| Work | Share | Largest items |
|---|---|---|
| Forward kernel | 45% | The scan 17%, write counts 4.7%, range lookups 3% |
| Preparation, on three replicas | 12% | Line copies 5%, stores 3% |
| Gradients and updates | 9% | None over 1.1% |
| Payloads | 6% | Sorting 2% |
| Operating system; TLS | 7%; 2% | |
| Copies; allocation | 2.7%; 2.7% | |
| Checkpoints and the scrub | 3% | |

On a Zen 4, half of the scan's samples are at its prefetches and its first loads of a line. The rest is about 45 instructions a line.

## Changes

| Change | Gain by itself |
|---|---|
| Passes continue while a large step's cells are stored | At 1.5x, 0.14% misses and a p99 of 43 ms, against 1.5% and 52. Its other run, the first after a build, had 6.9%. Nothing at 2x. **Not established** |
| The router forwards overlapping lists of 128 or more occurrences without merging them | Not measured alone. It removes two of a pass's three sorts from a gateway whose servers have several threads |
| A gateway keeps its batches' submission times in a set | The scans had 8.6% of the samples of its event loop at 1.75x, and grew with the backlog. That loop then took 0.65 cores at 1.5x, against 0.73 to 0.75 before the last two changes, on other machines |

The stores needed no pause, because every line that changes has a copy by then, which passes read instead. A partition whose passes search the cells still pauses.
The first version of the second change rebuilt overlapping lists without sorting them when `max_active` removed a neuron, and the equivalence tests found it.

## What failed

At 2x, which offers 50,000 scores and 80,000 rows a second. The last column counts rows and admitted scores at the costs above.

| Setting | Idle cores | Thousand scores; rows a second | Misses | Cores of useful work |
|---|---|---|---|---|
| Default: 3 threads | 7.0 to 7.4 | 50; 50 to 61 | 32% to 57% | 20.5 to 23.3 |
| 4 threads | 6.4 to 6.8 | 50; 61 to 66 | 58% to 75% | 23.4 to 24.8 |
| 4 threads, workers at nice 10 | 6.6 | 50; 58 | 43% | 22.5 |
| 6 x 3 with 2 threads | 9.4 | 50; 43 | 46% | 18.8 |
| 2 workers for live scores, and 4 for training that yield after each slice | 6.8 | 27; 71 | 64% | 22.4 |
| The same 4 at nice 10 instead | 6.7 | 30; 67 | 56% | 22.0 |
| 3 for live scores, and 6 under `SCHED_IDLE` | 5.1 | 50; 58 | 32% | 22.5 |
| 2 workers, each pinned to its own core | 8.2 | 50; 59 | 28% | 22.8 |
| 5 workers, pinned two to a core | 5.3 | 27; 82 | 87% | 25.3 |
| The same, yielding after training slices | 4.6 | 28; 76 | 71% | 23.9 |
| 4 pinned workers, and a core for the gateway's loop | 6.6 | 50; 56 | 17% | 22.0 |
| Each model replica on 9 cores, and all else on 5 | 6.7 | 50; 61 | 28% | 23.5 |

With 7 threads, a median of 52 threads was runnable while 7 cores were idle, so we blamed the kernel's load balancing. Pinning recovered only 2 cores. The rest is presumably idle at the barriers of a step.

At 1.75x, three runs with the defaults had 3% to 16% misses, a p50 of 23 to 29 ms and 62,000 to 67,000 rows a second.

| Setting | Misses | p50, ms | Thousand rows a second |
|---|---|---|---|
| Live scoring gets 16 slices for each of training, in place of 4 | 3.7% | 22 | 61 |
| Three times the interval between passes | 6.9% | 26 | 66 |
| Live requests in one or two ranges | 4.1% | 23 | 65 |
| glibc with a larger thread cache, no fast bins and huge pages | 7.8% | 24 | 59 |
| 4 threads | 11% | 30 | 64 |
| That, with workers at nice 7 and scheduler slices of 0.5 ms for the gateway and the controllers | 10% | 29 | 59 |
| That, with the larger share of live scoring and steps of 600 ms | 8.9% | 30 | 69 |
| **Two gateways** | **0.9%** | **16** | 58 |

Only the second gateway is outside the noise. It is not the default: a client with one URL would get half of the gateway threads, and a second port would be taken. `UP_OPTIONS='--gateways 2' bench/main-job` uses both.
[The estimate](capacity-estimate.md) behind `up --score-rate` gives that loop 0.29 cores at 1.5x, under half of what it takes on these machines.

We also suspected once more that the host disables speculative store bypass, and a microbenchmark once more refuted it.

## The kernel

Its loops did not change. With 3 million neurons, on a busy Zen 4, a score one version behind at 22 + 13 + 5 partitions took 0.76, 0.80 and 0.71 of the time of e6a0ecc in three alternating runs.
**The aim of 0.67 is missed.** That network had 9.70 bytes a connection, against 9.84.
