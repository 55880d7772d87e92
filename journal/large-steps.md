# What limits large steps on 400 servers

## Problem

On [400 machines](steps-on-400-machines.md#second-run), a step of 86,000 rows took 526 ms, 401 of them for its passes. That limits training to about 170,000 rows a second, while the median server's
process used a fifth of its core. The usage and status that were saved from that run show why:

- A usual trainer's machine was 40% to 45% busy, and the worst were 53% to 58% busy with 5% to 8% of steal time on top. Their processes used little more than the others, so the difference is the tunnel.
- Groups differ. One of the first stage had about twice the usual visits, and all its trainers had tail delays near 100 ms, against 20.
- Gateways send most of a group's scores to one or two of its four to six scorers. The others are idle.

## Calibration

The default costs made the last stage the only limit, and deltas three times as slow as on machines. These flags, `COSTS` below, were fitted to the run's CPU shares and bytes:

```
--load 0.016 --row-scale 50 --visit-ns 2.5 --gradient-ns 30 --change-ns 10 --event-loop-byte-ns 6 --network-byte-ns 5 --shard-byte-share 0.3 --max-network-slowdown 3
```

| | Rows | Passes, ms | Of those, for one forward reply | Gradients, deltas, preparation | Commit |
|---|---|---|---|---|---|
| Machines | 86,000 | 401 | 89 | 20, 27, 55 | 21 |
| Simulated, `--noise short-stalls-only`, seeds 1 and 2 | 99,000 | 433, 440 | 71, 110 | 21, 57, 40 | 5 |

That is a fit and no test. The comparisons use a closed loop, which fixes a step at 100,000 rows, because an open one near saturation turns small differences into large ones:

```
build/bin/simulate_load COSTS --training-load 9 --max-pending-batches 2000 --warmup-seconds 5 --seconds 7 --noise short-stalls-only
```

## Where the passes' time goes

We logged each hop of each simulated pass. The three stages overlap poorly, and the backward hops hardly matter:

| ms after the last commit | First pass | Median | Last |
|---|---|---|---|
| Has its rows | 3 | 42 | 93 |
| Has left stage 0; 1; 2 | 14; 36; 48 | 79; 150; 194 | 135; 255; 286 |
| Has finished | 134 | 245 | 336 |

The busiest group works for about 190 ms, and a pass that meets no long queue still takes about 130 ms. So 320 ms is about the least for these roles, and gains must come from less work on the busiest servers.

## What was kept

1. **A busy group is hedged later.** A router runs about one pass a step, so its hedge budget never binds, and the group that is always last is always late. In one run 55% and 38% of the requests to two
   groups were repeated within those groups. Each router now keeps a mean of each group's latency, and hedges a forward request only after twice that. The mean counts from the request to the *replier*,
   so one slow server does not raise it. A silent server is still left at once.
2. **Weights follow the latency that routers see.** A server's own busy time omits the tunnel and its routing. The new weights are an integral controller on the ratio to the group's mean latency.
3. **All but three replicas train,** up to three quarters: 6 of 9, 7 of 10 and 10 of 14, where 5, 6 and 8 did.
4. **Routers get equally many passes.** From about 120,000 rows on, some had two and the others one. On quiet hosts and at 150,000 rows, the passes took 453 and 398 ms with it, against 520 (with three removals) and 417.

Milliseconds for a step of 100,000 rows and, in brackets, for its passes. Each cell is one run of the closed loop:

| | Seed 1 | Seed 2 |
|---|---|---|
| Before, on a slightly earlier commit | 564 (433) | 565 (440) |
| 1 | 525 (396) | **591** (449) |
| 1 and 2 | 523 (394) | 567 (438) |
| 1 and 3 | 497 (356) | **628** (446), with two removals |
| 1, 2 and 3 | 476 (358) | 541 (375) |

So together they gain 4% to 16% at capacity, and two seeds do not establish any one of them. On two new seeds of `noisy`, with all four changes, the step fell from 592 to 523 ms and from 653 to 516.
[24 simulated servers](noisy-hosts.md#one-slow-server-of-24) changed by at most 4%, with or without faults, but their acknowledgement p99 beside a slow server rose from 341 to 381 ms.

Near saturation such a gain decides whether a load holds. With `--load 4 --row-scale 32 --noise wakeups`, 3 + 4 s:

| | Thousand rows a second | Step, ms | Acknowledgement p99, s | Score p50 / p99, ms |
|---|---|---|---|---|
| Before | 92, 156 | 824, 672 | 5.4, 3.2 | 41 / 103, 51 / 149 |
| After | 188, 170, with the warm-up's backlog | 490, 499 | 1.4, 1.4 | 38 / 93, 47 / 122 |

These byte costs are too high for gateways, which then cause most of the scores' latency. So the runs would not show a small loss from having fewer scorers.

A prototype of 1 also learned from hedged requests. It was compared with its alternatives on an earlier version of the slow networks, in milliseconds for 100,000 rows:

| Hedges of training requests | `short-stalls-only`, seed 2 | `noisy`, seed 1 | `noisy`, seed 2 |
|---|---|---|---|
| As before | 624 | 594 | 655 |
| After twice the group's usual latency | 575 | 550 | 612 |
| Only if a ping has no answer for 15 ms | 566 | 674 | 646 |
| Only for unresponsive servers | 545 | 558 | 620 |

The last row is as good as the chosen one, which means that hedges gain a large step little. They stay for small steps, which a stall of 100 ms would double.

## What remains

[slow-hosts-in-steps.md](slow-hosts-in-steps.md) later measured these on machines.

- **Lending scorers to the busiest groups,** or to all while few scores arrive. Accidental lending [raised](bug-hedges-dial-at-once.md) a very slow group's rate by 30% to 100%. It needs links that are opened well before their use.
- **Starting passes on the prepared state** would hide the commit, 4% of a step on machines.
- **Bytes.** A row costs about 12 kB, and the tunnel takes as much CPU time for them as the process takes for everything.

## What gained nothing

Single simulated runs of temporary patches, as milliseconds of passes:

| Option | Without | With |
|---|---|---|
| Staggered passes, 0.5 and 0.6 ms apart, on quiet hosts | 316, 333 | 330, 364 |
| Passes of half the size | 316 | 352 |
| Only the 70% or 45% of the routers with the least work, with larger passes | 379 | 362, 406 |
| The 80% of the routers with the fastest replies | 400 | 416 |
| Weights raised to the power of 1.7 | 379 | 393, for 9% more rows |

Fetching the next step's rows early was not built: they already arrive three times as fast as the second stage takes them.
