# The new router on 400 machines

## Setting

400 one-core servers as 22 + 13 + 5 partitions, 5 controllers and 16 gateways with three cores each, and 16 load machines, all
as they came. The hosts were busy: a gateway's steal time was 0 to 85% of a core, and once 32 servers stalled together. Each
variant below ran once, for 3 or 4 s, in a running cluster. **Differences under about a third are noise.**

The first run at 4x had 6.9% misses and applied 82,000 of 160,000 rows a second. The simulator had predicted 0.8% and the whole
load ([cost-model.md](cost-model.md)), and we had extrapolated 280,000 rows a second from 60 machines. Both were wrong.

## Training

In a step of 40,000 rows, the passes took about 350 ms and the preparation 55 ms. The first hop's median was 75 to 133 ms and the
last stage's 11 to 13 ms. So the first stage, with four trainers for each partition, was the limit. We had expected the last stage.
In each step one or two servers answered last for most passes, and they changed from step to step.

| Variant | Thousand rows a second within attempts |
|---|---|
| 64 routers, passes of 200 rows, each router choosing the faster of two replicas | about 105 |
| 188 routers, one pass each | 124 |
| The same, choosing among all trainers | 95 |
| The same, hedging when a reply takes 1.5 times the hop's median | 41, with stalls |
| Routers only in the later stages, in five variants | 32 to 124, with stalls |
| 188 routers, replicas assigned in turn by the rank of the pass | 112 |
| The same, weighted by each server's busy time for a pass | 118 |
| The same with larger receive buffers, and then also Reno in place of BBR | 91 and 74, with stalls |
| Weighted, and scorers take half a share | 126 |
| **Weighted, and scorers take a full share** | **181**; about 220 in steps without a stall |
| Choice by latency again, directly afterwards | 77 |

Routers that choose by latency all leave the same slow server for the same fast one, because a step's passes start together. Assignment
by rank removes that, but gained nothing certain by itself. It is what allows the use of the scorers, which is the one clear gain.
d823ca1 keeps both, and uses scorers only in steps of over half the size limit. Scorers never route, since routing is not sliced.
That was the default at first, and the remaining runs had it. But in the simulation, where scorers are busy, it stretched commit gaps to 1.2 s
without any fault, and a paused scorer cost an attempt. It is now `trainer_mode = "overflow"`. The default was not run again on 400 servers.

With that change, 4x applied 146,000 rows a second through both pauses, and 200,000 offered gave 155,000. What remains:

- **Stalls of single machines.** In the worst minutes, a third of the steps waited 200 to 300 ms for one server, some for one that only follows.
  On the server that we examined, 61 TCP loss probes stood against 59 duplicate acknowledgements, so packets were late and not lost.
- **Each stall also shrinks the next steps**, and a failed attempt is repeated at an eighth. The release has larger steps, and applied
  141,000 rows a second on the same machines, in a 10-second run without pauses.
- The planner gives the first stage too few replicas for training.
- These runs had a fault that could fail one attempt after another ([dataflow.md](dataflow.md)). Its share of the stalls is unknown.

## Scoring

A gateway sends about 7,500 packets a second at any load, since it starts a pass every 8 ms or so. The mean duration of its passes
follows its steal time more than the load:

| Steal, percent of a core | 0 to 4 | 8 to 16 | 23 to 37 | 85 |
|---|---|---|---|---|
| Pass at 1x, ms | 11 | 15 to 17 | 19 | |
| Pass at 4x, ms | 14 to 15 | 19 to 20 | 23 to 33 | 43 |

One slow gateway has a sixteenth of the requests, so it alone can fail the 1% limit. None of these changed the misses by more than
their drift from 1.4% to 12% during the run: a pass every 14 ms, polling instead of sleeping during a pass, one flush for
each hop, Reno, and a fifth of the hedges.

**Servers as the routers of scoring passes lost** (2872f07). A gateway sent 3,200 to 4,400 packets a second. But averaged over a run in which
three quarters of the time used delegation, a pass took 21 to 27 ms at a sixteenth of 1x, and 23 to 35 ms at 4x. At 4x admission then
refused about 80% of the scores, and still a third in the three seconds without delegation that followed. That suggests that admission
overreacts when latency does not come from a queue. The run at a low load was meant to be 1x; 15 load machines started too early.

The release on the same machines, without pauses, had a p50 / p99 of 25 / 58 ms at 1x and 32 / 72 ms at 4x, against 21 / 51 and
28 / 70 with pauses. It had reached 22 / 37 ms at 1x on other machines, with chosen gateways. At 4x its gateways sent 132 MB/s against
53, and its median server process used 25% of a core against 18%. **So bytes and CPU fell, but the tail hardly moved:** packets fell only from
8,600 to 7,300 a second for each gateway.

Not tried: fewer and larger gateways, which would also send fewer packets in all; and clients that prefer the faster gateways.
`bench` spreads requests evenly, and we left that alone because it defines the benchmark.

## Operations

Wiping and restarting all machines within a few seconds of each other stopped the cluster: new controllers heard old servers, and
reported lost commits, as designed. Stop every node before wiping any.
