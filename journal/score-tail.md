# The slowest scores

## Problem

On 400 machines as they came, e6a0ecc had a score p99 of 51 ms at 1x, and 3.7% misses in its worst window. Five of 16 gateways lost half a core to their hosts.
200 servers on one machine, with injected stalls, had 9% to 13% misses at 0.5x. The stage histograms gave only means.

## The trace

Each sampled score is now [divided into parts](../docs/performance.md#the-slowest-scores), which gateways sum in three bands of latency. A band needs no
quantile estimate, and its sums can be added over gateways. `simulate_load` prints the same parts. Unless stated, the figures below are from one seed of

```
build/bin/simulate_load --load 1 --training-load 0.05 --warmup-seconds 2 --seconds 4 --noise noisy
```

Three seeds had 1.8% to 2.3% misses and a p99 of 55 to 62 ms, so **distrust a difference under a quarter of the misses, or under 3 ms.**

| Mean, ms | Batching | First reply | Median reply | Last or hedged reply | At a peer | Version read | Client and stalls |
|---|---|---|---|---|---|---|---|
| Quiet, all | 3.1 | 7.2 | 1.7 | 2.9 | 0 | 0 | 2.3 |
| Noisy, all | 2.9 | 5.3 | 1.2 | 4.2 | 7.8 | 0 | 2.9 |
| Noisy, slowest 1% | 2.8 | 3.4 | 0.7 | 9.4 | **41.5** | 0 | 7.1 |

These three runs had the full training load. Without it the p99 changed by 0.5 ms, and the run took 38 s instead of 88.

- The slowest scores were **forwarded** ones. They pay a slow gateway's stalls twice, so any straggler at the peer makes them late.
- The version read already overlaps the pass, and added nothing. So bulk bytes ahead of it do not matter here, and links got no priorities.
- We had expected queueing behind training on the servers. The model shows none, since scorers do not train.

## Roofline

A score crosses eight links of 1.05 ms: **8.4 ms**. Each of three hops adds about 0.8 ms for its messages and wake-ups, and the rows add about 1 ms: **12 ms**. A pass every 8 ms
adds 4, and the quiet p50 is 16.6. Forwarding adds two links, and a stall of up to 10 ms at each of two crossings. With 5 of 16 gateways slow, the p99 is about their p97, which
puts its floor near **32 ms** while clients spread their requests evenly.

## Changes

Each row adds to the kept rows above it.

| Change | p50 / p99, ms | Misses | Kept |
|---|---|---|---|
| Before | 22 / 55 | 1.8% | |
| A slow gateway also forwards the requests of its measuring passes | 22 / 57 | 2.1% | Yes; no gain alone |
| **Each forwarded request goes to two peers** | 22 / 48 | 0.77%; 0.93% in 6 s | Yes |
| Three peers | 22 / 50 | 0.95% | No |
| Forward every 0.5 ms instead of 2; to 12 peers instead of 8; measure every 400 ms | 22 / 50, 48, 48 | 1.0%, 0.86%, 0.82% | No |
| Hedge a local request into a peer's micro-batch after 22 ms | 22 / 48 | 0.77% | No |
| Send every local request to a peer as well | 22 / 44 | 0.43% | No: it doubles the rows |
| Choose among all scorers instead of two (6 s from here on) | 22 / 48 | 0.79% | Yes |
| **An unused replica's estimate halves in 10 s instead of 2** | 21 / 46 | 0.69% | Yes |
| Rank replicas by their share of overtaken requests, with 6 to 30 s | 20 / 44 | 0.46% to 0.53% | No: 20 s alone gave 44 ms and 0.58% |
| **Hedge 1.25 lags after the hop's median reply** | 20 / 40 | 0.30% | Yes |
| Hedge at the lags' 60th percentile, with a budget of 25% | 20 / 40 | 0.35% | No |
| A pass after 0.4 of a pass's duration instead of 0.6; after 0.28 | 18 / 38; 18 / 38 | 0.26%; 0.29% | No |

The rejected hedge between gateways is in 9a7cf0b9, and the ranking in 9709d78d.

- **Hedging a late request into a peer was the plan, and gained nothing.** A stalled server is hedged within the pass, 15 ms sooner. A stalled gateway must still write the reply,
  and by then its own pass is nearly done. With hosts that change every second (`--noise moving`), it gave 2.2% against 2.0%.
- The old hedge delay followed the replies' latency, which includes the gateway's own stalls. So the gateways that needed a hedge soonest waited longest. The lag behind the
  median reply leaves those stalls out. Hedges before the old time stop when half of the budget is spent, so that a real stall still finds credit.
- Retrying a noisy replica every quarter of a second was most of the cost of selection. [An earlier trial](many-machines.md) of slower retries showed nothing, beside the slow gateways.
- More frequent passes gain 2 ms for 45% more messages, about 190 passes a second. Real tunnels [saturated](star-routing.md) below 200.
- Smoothing the pass durations over 0.5 s before comparing gateways doubled the misses with moving noise, to 4.2%.

With moving noise, the kept changes after the second peer took the misses from 2.0% to 0.86%. **The goal of a p99 of 36 ms is not met** in the model.

## Four times the base load

With `--load 4 --row-scale 16 --training-load 0.1`, the gateways' network threads are 60% to 85% busy. That row scale overstates the bytes.

| Variant | p50 / p99, ms | Misses |
|---|---|---|
| One peer, and the old hedges and selection | 30 / 96 | 15% |
| Always two peers | 31 / 152 | **24%** |
| One peer, with the new hedges and selection | 26 / 73 | 5.5% |
| And passes of up to 640 rows instead of 160 | 26 / 61 | 2.7% |
| And a second peer while its passes take under 18 ms; under 15 ms (kept) | 27 / 64; 27 / 58 | 3.5%; 2.2% |
| The kept variant, on later commits | 26 / 65 | 3.8% |
| That, with half of the CPU time for each byte | 23 / 48 | **0.81%** |
| That, at 2x with the usual costs | 22 / 48 | 0.81% |

Full passes started early, and their messages saturated the gateways. So the limit now grows with the partition count. Duplicates hurt once peers are busy, so they stop there.
**Gate 1 at 4x needs fewer bytes**, and no further rule: a gateway that kept forwarding until it was as fast as its peers had 3.5% misses.

## When most gateways are slow

The first run of these changes on 400 machines had 14 of 16 gateways with over 10% steal time. 1x had a p50 / p99 of 23 / 60 ms and a worst window of 2.7%, and 4x had 44% late scores.
The gateways' trace showed under 1% of late scores at 1x, so part of the tail lies between the socket and the HTTP thread, where nothing is traced. Gateways with 60% steal time still ran many
passes, probably because half of their peers had to be faster. Now an eighth of the gateways, and at least two, suffice while their passes take under 15 ms. With `--noise noisy-gateways`:

| | Misses at 1x, seeds 1 to 3 | p99, ms | Misses at 2x |
|---|---|---|---|
| Half of the gateways must be faster | 0.69%, 1.43%, 1.32% | 48, 54, 53 | 1.8% |
| Fewer suffice while they are fast | 0.46%, 0.83%, 1.15% | 46, 48, 51 | 1.4% |

## One machine

The trace of 200 servers on 32 shared cores showed every part long, on every gateway, also without injected stalls: the processes waited for cores. Steps follow each other
without a pause, so trainers use all CPU time at any load. `SliceScheduler` prefers scores within a server, but nothing did so between processes.

40 servers as 4 x 10 on four cores, at 0.06x for 10 s, with stalls; single runs:

| Variant | p50 / p99, ms | Worst window's misses | Acknowledgement p99, s |
|---|---|---|---|
| Before the changes above | 20 / 90 | 13% | 0.5 |
| With them | 22 / 92 | 16% | 1.1 |
| Dedicated trainers at nice 3 | 7 / 56 | 1.7% | 0.5 |
| At nice 6 | 5 / 47 | 0.79% | 1.4 |
| **At nice 7**, on a later commit, three seeds | 4 to 5 / 37 to 44 | 0.09%, 0.27%, 0.50% | 0.4 to 1.1 |
| At nice 9, and scorers at 3 | 5 / 44 | 0.41% | 0.9 |

On 30 servers with more load than the cores could carry, nice 8 took training from 4,400 to 2,900 rows a second. That is the intended order. A trainer that has its host to itself keeps its
priority, since the effect beside a network tunnel is unknown.

Not kept:

- Time slices of 0.3 ms for gateways, scorers and controllers (`sched_setattr`): 8.4% misses against 6.9%.
- Nice 3 for all of 4 x 3 servers: 0.21% against 0.34%.
- Forwarding from a margin of 2.5 ms over the peers, instead of from passes of 15 ms: 0.09% to 0.45% in three seeds, so no gain. But with 200 servers, most late scores were local ones of
  the stalled gateways, whose median pass stayed short. That is the next thing to try on an idle machine.

With 200 servers at 0.5x, on a machine that other work also saturated, the worst window had 35% misses before, and 1.8% and 5.9% after. A run with the margin had 60%.
Those runs mostly measure that other work, and training fell behind in all of them.

### The cost on a saturated machine

4 x 3 servers and two gateways on four cores, without stalls, with 7,500 scores and 12,000 rows a second offered. The commits before and after the changes to hedges, selection and
forwarding alternated, for 10 s each. Other work shared the machine.

| | Rows trained a second | Score p99, ms | Thousand frames from the gateways |
|---|---|---|---|
| Before | 7,200, 9,400, 10,500, 10,200 | 78, 68, 51, 47 | 75, 80, 79, 80 |
| After | 7,400, 12,500, 11,000, 8,900 | 84, 44, 52, 66 | 78, 82, 80, 78 |

Three earlier pairs, with 8,800 rows offered, were worse after the changes: 7,900, 8,500 and 6,800 against 8,600, 8,900 and 8,500. So these runs exclude only a large cost.
