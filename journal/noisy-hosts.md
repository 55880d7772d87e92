# Noisy hosts in the simulator

## Problem

On 400 one-core machines as they came, e6a0ecc trained 21,000 to 42,000 of 80,000 offered rows a second, while the median server was under 10% busy.
Other hosts had given 136,000. The simulator carried that load easily, since none of its machines had lasting steal time ([cost-model.md](cost-model.md)).
So it could not rank designs for the problem that matters.

## The model

`NoisyHosts` gives each host of a role one quantile of this distribution. About once a minute a host exchanges its quantile with another. Independent
draws would give one short run no bad host and the next five; exchanges keep the distribution exact.

| Role | Hosts | Steal time | Stalls, ms | Source |
|---|---|---|---|---|
| Servers | 50% | 0.1% to 0.6% | 2 to 10 | Measured median of 0.6% |
| | 39.5% | to 10% | 2 to 20 | 42 of 400 were over 10% |
| | 7.25% | to 20% | 5 to 40 | 13 were over 20% |
| | 2.75% | to 35% | 20 to 100 | Fitted |
| | 0.5% | to 45% | 50 to 400 | Fitted |
| Gateways | 5 of 16 | 39% to 61% | 2 to 10 | Measured; the others' 0.1% to 10% is a guess |
| Controllers | As servers | | | Not measured |

No stall's duration was measured. The cost model's own stalls, 1% of the time, remain in quiet and noisy runs. One gradient or delta message in 20,000 stalls its link
for 200 to 380 ms, which follows from 4 of 1,000 steps in a group ([many-machines.md](many-machines.md)). For other messages, one in a million is a guess.

A stall is no `Pause`, which also stops the node's etcd member: the simulated register would answer a 2 ms stall with a 300 ms timeout.

### Fitting the stalls

One seed each, with the load of the baseline below. The machines had 72 evictions in about three minutes of load.

| The worst servers' stalls, ms | Rows a second | Evictions a minute | Step, ms |
|---|---|---|---|
| 8 of 50 to 400, as injected into local clusters | **8,200** | 54 | |
| 3 of 50 to 400, 10 of 5 to 40 | 27,000 | 48 | 405 |
| 4 of 20 to 200, 9 of 10 to 80 | 17,000 | 16 | 385 |
| 2 of 50 to 400, 11 of 10 to 80 | 48,000 | 28 | 429 |
| 1 of 50 to 400, 12 of 20 to 120 | 27,000 | 24 | 469 |

The first guess was three times too harsh. We chose 2 and 11, between the last two rows. Since every variant collapses, the result does not rest on the fit, but its size does.

## Baseline

398 servers on 22 + 13 + 5 partitions, 400 scores and 80,000 rows a second offered. A run takes one to two CPU minutes, and this took under four minutes on three cores:

```
build/bin/simulate_load --load 0.016 --training-load 2 --row-scale 25 --warmup-seconds 3 --seconds 15 --noise quiet noisy --count 3
```

| | Rows a second | Step, ms | Evictions a minute | Median server busy | Score p50 / p99, ms |
|---|---|---|---|---|---|
| Quiet, seeds 1 to 3 | 79,000 to 80,000 | 214 to 224 | 0 | 10% | 14 / 37 |
| Noisy, seeds 1 to 3 | 30,000, 25,000, 47,000 | 480, 377, 409 | 32 to 36 | 3.8% to 5.3% | 23 / 64 |
| Machines | 26,000 | 370 to 460 | about 24 | 4% to 9% | 23 / **127** |
| Noisy, `--load 2`, 8 s, one seed | 32,000 | 461 | 52 | 5.9% | 26 / 65; 5.0% misses |
| Machines at 2x | 21,000 and 42,000 | | | | 27 / 61 and 25 / 72; 7% misses |

The rate, the step and the evictions guided the fit, so they are no test. The busy share follows from the rate. The scores' latency was not fitted.

Differences:

- The scores' p99 is half of the machines' when few scores are sent. The gateways may have had longer stalls.
- The simulator evicts more often, and seeds differ by a factor of two. **Use at least three seeds**, and distrust a gain under 30%.
- In 15 s the noise barely moves. A policy that learns which hosts are slow needs a run of a minute or more.
- A row scale of 25 gives about 4,000 changes a row over all replicas, where the stand-in has about 1,250. That overstates deltas and preparation. `StepSizer` starts at 2,000 simulated rows, which stand for 50,000.
- Quiet hosts saturate at 194,000 rows a second (one seed, 4 s), where good machines gave 136,000 to 154,000.
- Steal time does not slow etcd or disks.

The profile of a run is flat, with no function over 6%. Its speed comes from the row scale and from sending few scores.

### One slow server of 24

```
build/bin/simulate_load --model examples/small.toml --partitions 6 --replicas 4 --gateways 2 --controllers 3 --load 0.0016 --training-load 5 \
  --row-scale 4 --max-pending-batches 64 --warmup-seconds 2 --seconds 8 --noise quiet slow-server pauses --count 2
```

| Share of the quiet rate | Simulated, two seeds | Processes on one machine |
|---|---|---|
| The busiest server runs 10 ms of every 100 | 0.13, 0.36 | 0.30 to 0.42 on 8 cores; 0.20 and 0.26 on 4 |
| A random server pauses for 300 ms, twice a second | 0.60, 0.54 | 0.52 to 0.57 |

Nothing was fitted here. The simulated servers have a core each and the links of the large cluster.

## Which noise, and which rule

| Noise; one seed, 12 s | Rows a second | Step, ms |
|---|---|---|
| `links-only` | All | 245 |
| `short-stalls-only`: all steal time, but no stall over 40 ms | All | 374 |
| `servers-only` | 34,000 | 441 |

So it takes the long stalls of 13 servers. They push steps past the 400 ms target, and **`StepSizer` then turns a longer step into a collapse**.
A temporary patch disabled its two reactions. It had the baseline's load and seeds 1 to 3, and an earlier build:

| `StepSizer` | Rows a second | Mean | Step, ms | Longest commit gap, ms |
|---|---|---|---|---|
| Unchanged | 18,000, 36,000, 49,000 | 34,000 | 405 to 455 | 958 |
| No eighth after a failure or timeout | 25,000, 45,000, 49,000 | 39,000 | 417 to 469 | 1,261 |
| No shrinking after a step over 400 ms | 50,000, 61,000, 63,000 | 58,000 | 536 to 577 | 1,041 |
| Neither | 66,000, 70,000, 79,000 | 72,000 | 469 to 536 | 1,025 |

The sizer thus costs half of the rate, and hardly shortens the longest gap. Without it the offered load is still not quite held.
[step-sizing.md](step-sizing.md) has its replacement, and [step-traces.md](step-traces.md) the rest.

## Random faults

`simulate --noise` draws from the worst quantiles, and stalls links far more often. Seeds 1 to 300:

| Noise | Safety failures | Other failures |
|---|---|---|
| `faults`: beside the random faults | 0 | 0 |
| `always` | 0 | 21; each ends its run, so its later safety checks are missing |

- **10 never have all nodes healthy at once** within a minute: seeds 35, 57, 59, 72, 97, 156, 198, 236, 242 and 243. Steps commit, but servers keep lagging.
- **6 miss the liveness bound** under partial faults: 22, 61, 76, 220, 233 and 281. See below.
- 5 failed a precondition of the partial faults, which needed a status from each group within 200 ms: 56, 60, 114, 171 and 213. That was the harness's error. It now waits up to a second longer for stalled servers.

### The missed liveness bound

We first read the figures as outages of up to 16 s. They are the **time from the last scripted fault to the first failed probe** after the bound. The checker does not count a stall as a fault, but the cluster reacts to it as to one.
The traces show this around each failed probe:

| Seeds | Cause |
|---|---|
| 61, 76 | Commits go on. Stalls get servers removed from the view, among others the one that the scenario keeps healthy. The remaining members have cut links to a gateway, or stall too. |
| 233, 281 | Stalls replace the coordinator, and a resignation replaces it again within a second or so. A successor with cut links removes the servers that it does not hear, and starts a recovery. |
| 220 | No link is cut. Stalls replace the coordinator twice in 3 s and remove servers between, so one gateway's batch takes over 5 s. |
| 22 | With 80 such servers, several are removed each second. One step with rows commits in about a second, and the probes' batches take over 5 s. |

All come from removals and elections after stalls under 400 ms, which remain open. `KnownIssueStallsBesideBrokenLinksInterruptService` shows the first kind, in 3 of 36 seeds. In those, 5 to 12 probes of a minute failed.

Any change of the protocol changes these seeds.

With commits on two replicas, 2 of seeds 1 to 80 of `always` still fail: 59 never has all nodes healthy at once, and 63 misses the liveness bound after 10 s of recoveries. We did not trace them.

## Against e6a0ecc on an idle machine

e6a0ecc and 1fa192af alternated three times on an otherwise idle 32-core AMD EPYC machine, which also ran the load. Cells list the runs in order.
The host was contended during the first run of e6a0ecc, which stopped at 1x. The first setting is `DURATION=30 VERIFY=no bench/main-job 1 1.5`.
In the second, 2% of the servers stall for 50 to 400 ms at a time, 8% for 5 to 40 ms and a quarter of the gateways for 2 to 10 ms, and `verify` passed.

| Setting | Measure | e6a0ecc | 1fa192af |
|---|---|---|---|
| 1x with both pauses | Score p99, ms | 48, 33, 37 | 22, 22, 29 |
| | Worst window's misses | 2.0%, 0.02%, 0.5% | 0, 0, 0.01% |
| 1.5x, which fails both gates | Worst window's misses | 38%, 68% | 19%, 21%, 20% |
| | Thousand training rows a second | 44, 38 | 57, 56, 48 |
| 200 servers at 0.5x for 20 s, with stalls | Worst window's misses | 15%, 14%, 12% | 0.7%, 0.4%, **1.7%** |
| | Acknowledgement p99, s | 22, 15, 2.0 | 0.42, 0.35, 0.52 |
| The same without stalls | Worst window's misses | 2.6%, 0.9%, 1.1% | 0, 0, 0 |
| | Acknowledgement p99, s | 0.52, 0.41, 0.40 | 0.34, 0.33, 0.44 |
| 24 saturated servers, one of them slow for 9 s | Share of the training rate without a fault | 0.24, 0.20, 0.28 | 0.94, 0.96, 1.01 |
| The same, with random pauses of 300 ms instead | | 0.45, 0.46, 0.51 | 0.91, 0.95, 0.90 |
