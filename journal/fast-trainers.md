# Training on fast servers

## Problem

Every step needed every trainer, as a contributor, an owner or a router. `ReplicaWeights` sees only the mean time of a server's slices, which steal time
hardly changes, and leaves a slow server a third of its share. On [noisy hosts](noisy-hosts.md), a step [waited](step-traces.md) 130 ms for single trainers.

## Design

`TrainerSelector` suspends a trainer whose tail delay is over twice its group's median plus 10 ms. It then gets no passes, so it is no owner, and it routes nothing.

- **The load decides too.** With `W` as the group's busy time in a step, going from `n + 1` trainers to `n` adds `W / n / (n + 1)`. A smaller delay is accepted.
  That assumed an even spread, and the limit [is now](retained-passes.md#measurements) `W / (n + 1)`.
- **Probes measure suspended servers**, and only those, so a quiet cluster sends no new message. `ProcessProbe` already existed. Reports of preparations would not do:
  they blame only a group's last member, and a step need not wait for them.
- A server resumes at the median plus 10 ms. The lower limit is needed because probes find fewer stalls than passes do.
- **Duties move over open links.** A router has links to three trainers of each group. It orders them by the weights that its request already has, and opens
  another link only if none of the three has a weight. A group loses at most one trainer in half a second, and keeps half of them.

| Option | Result |
|---|---|
| Choose among all replicas, scorers too, without fixed positions | Not built. Each change needs up to 256 new links to one server, or links between all servers, which [cost CPU](many-machines.md). Gateways would also need a message to follow. |
| The fewest trainers that the load needs, even among equal servers | Not built, for the same links: most routers have none to a group's fastest trainer. |
| Probe all servers | Not built: thousands of messages a second on the coordinator of a quiet cluster. |
| Suspend at 1.25 times the median plus 4 ms, and resume at 0.75 | No better; see below. |
| Two owners in each group | Slower on quiet hosts; see below. The limit stays at ten, so no owner is alone where it was not before, unless its group has one selected trainer. |

`trainer_mode` is deleted, and `automatic` is the only behaviour. `overflow` let scorers train in large steps, which once gave half as much training again
on 400 machines, when fewer servers were trainers. Nothing replaces that.

## Measurements

398 simulated servers, 80,000 rows a second offered, seeds 1 to 3. The old `StepSizer` was in place, and steps still waited for every replica.

```
build/bin/simulate_load --load 0.016 --training-load 2 --row-scale 25 --warmup-seconds 6 --seconds 10 --noise quiet noisy --count 3
```

| | Thousand rows a second | Mean | Step, ms | Forward / backward replies / own stalls, ms | Score p50 / p99, ms | Misses |
|---|---|---|---|---|---|---|
| Quiet, before | 81, 79, 79 | 80 | 210 | 18 / 11 / 0 | 14 / 33 | 0 |
| Quiet, selection | 80, 81, 79 | 80 | 209 | 17 / 12 / 0 | 14 / 32 | 0 |
| Quiet, two owners alone (2 + 4 s) | 82, 84, 78 | 81 | **236** | 20 / 10 / 0 | 15 / 27 | 0 |
| Noisy, before | 29, 30, 55 | 38 | 417 | 39 / 42 / 26 | 24 / 62 | 3.9% |
| Noisy, selection | 92, 39, 67 | **66** | 417 | 50 / 19 / 1 | 23 / 57 | 4.4% |
| Noisy, tighter limits | 71, 57, 63 | 64 | 406 | **79** / 24 / 0 | 24 / 64 | 6.6% |

The 92,000 includes the backlog of the warm-up. The sizer holds noisy steps at 400 ms, so a gain shows as rows.

- Waiting for the last replica's preparation is now the largest delay, at 98 ms. Suspension cannot help there.
- We expected tighter limits to gain, since short stalls alone lengthen a step. But forward replies came later. Probably the neighbours of a suspended trainer get
  more than their share, since routers lack links to the others; we did not confirm that.
- With two owners, the phase of the deltas grew from 27 to 52 ms. That is twice the earlier estimate, and their gain on noisy hosts had been within the seeds' spread.

With 24 saturated processes on four shared cores, the busiest server ran 10 ms of every 100 for 21 s. Training kept **0.70** of its rate, where earlier runs
had kept [0.20 and 0.26](noisy-hosts.md). That is one run, and its control phases differed by half. Steps still waited for that server's preparation.

## Limits

- A server is suspended after two to three seconds of delays, and resumes about eight seconds after its last. Random pauses cannot be predicted, so they cost as much as before.
- A group's only trainer is never suspended, and a group whose trainers are mostly slow has a slow median.
- Owners are [chosen by their share of the passes](second-half.md#slow-hosts), and not by their tail delay.

## Together with the sizing of steps, on real processes

e6a0ecc and 1afe2bbf alternated three times on an otherwise idle 32-core AMD EPYC machine. The second has this change and [the new sizer](step-sizing.md),
and every fix since the release, so the runs do not separate them. `verify` passed wherever it ran, and the applied rows equalled the acknowledged ones.
Cells list the runs in order.

| Setting | Measure | e6a0ecc | 1afe2bbf |
|---|---|---|---|
| 24 saturated servers, one of them slow for 15 s | Share of the rate without a fault | 0.24, 0.25, 0.23 | 0.57, 0.55, 0.56 |
| The same, with pauses of 300 ms instead | Share of the rate without a fault | 0.45, 0.46, 0.50 | 0.54, 0.55, 0.57 |
| | Longest gap between acknowledgements, ms | 410, 363, 348 | **504, 527, 495** |
| 200 servers at 0.5x for 20 s, with the stalls of shared hosts | Acknowledgement p99, s | 7.5, 4.7, 5.1 | 2.1, 1.9, 2.0 |
| | Worst window's misses | 9.8%, 8.8%, 9.5% | 13.1%, 8.6%, 9.8% |
| The same, without stalls | Acknowledgement p99, s | 0.38, 0.30, 0.35 | 0.41, 0.36, 0.44 |
| | Worst window's misses | 1.0%, 0.1%, 0.3% | **1.9%, 0.5%, 1.9%** |
| `DURATION=40 bench/main-job 1` | Score p99, ms | 45, 38, 38 | 45, 35, 36 |
| | Worst window's misses | 0.7%, 0.2%, 0.6% | **1.4%**, 0.2%, 0.3% |

The goal for the shares is 0.85. Every step still waits for the slow server's preparation, which [committing without late replicas](commit-quorum.md) addresses.

The new commit failed gate 1 without stalls in three of six runs, and the release in one. Those three fell in the two rounds in which the machine waited longest
for its host's CPUs: 6.4 and 9.5 s, against 1.1 to 4.5 s in the others. So these runs neither show nor exclude a regression.
