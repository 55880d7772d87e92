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
