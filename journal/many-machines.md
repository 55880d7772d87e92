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

The 30-second runs of that code, with both pauses, had worst windows of 2.6%, 3.6% and 6.0% at 1x, 2x and 4x. On 120 servers with four four-core
gateways, 0.5x ran for 5 minutes with 20 / 47 ms, 0.6% misses and a worst window of 4.0%.

## Open links cost CPU

Single short runs could not separate variants from the hosts' drift. From here on, variants alternated every 2 or 4 s within one run, and every pass
was traced. The first trace, on 137 machines, showed late scores exactly every 2 s. That was the tunnel's keepalives, which
[slow-machines.md](slow-machines.md) had found before and we had forgotten: the new routers kept a link to every server, so each server had over 200.
An idle trainer with about 100 links uses 14% of its core, and a scorer with 30 uses 8%.

A pass now has a position that selects its replicas, and a router keeps links to three trainers of each group (b80fb46). On other machines than
before, 1x then had 0.4% misses, against a worst window of 2.6%, and no period was visible. The hosts differed, so that is no measure of the gain.
The same commit lets three fifths of a group train instead of half, and gives large steps more passes, on up to 256 routers. Their own gains were not
measured, and `overflow` has not been compared with them.

| Tried with it | Result |
|---|---|
| Gateways keep four links for each partition | No less CPU on gateways. With a fifth of the servers cut off, 92% of one second's scores were late, while new links opened. Gateways keep all links. |
| Routers keep two links for each partition, and open others on first use | We blamed five evictions in two minutes on new links. But with three links and none opened later, they were as frequent; see the link stalls below. |
| Trainers become candidates when scorers fail | With all links as well, the worst second of another such cut had 4% misses. |
| A slow replica is measured again after 2 s instead of about 0.25 s | 3.1% misses against 3.0%. Not kept. |
| A pass every 14 ms, or every 7; four candidates for each partition; hedges 30% sooner; polling | 3.2%, 3.8%, 2.9%, 3.7% and 2.6%, against 3.1%. None was kept. |

## Forwarding between gateways

At 100,000 scores a second, the eight fastest of 16 gateways had under 1% misses, and four had 6% to 14%. On the next machines even 1x failed. A load
generator that prefers fast gateways would ease the benchmark, so the gateways have to move the work themselves.

We first estimated from the traces that this would only take 3.1% to about 2%, and ran 400 machines without it. That was wrong, and cost a run. We had also
taken the release's delegation as evidence against it. But that sent whole passes, which doubled the packets of the receiver. Forwarded requests join the
receiver's micro-batches and add no pass, and the slow gateway's machine is crossed twice instead of four times.

| Scores a second on each of 12 gateways | No forwarding | When 1.3 times slower than half of the peers | When 1.15 times slower |
|---|---|---|---|
| 3,125 | 3.3% misses, p99 63 ms | **0.13%, 40 ms** | 0.25%, 41 ms |
| 6,250 | 3.7%, 65 ms | **0.34%, 44 ms** | 0.79%, 48 ms |

The figures leave out the keepalive bursts, which did not show above 256 machines. The slowest gateway's steal time stayed near 60%, and its p50 fell from 48 to 31 ms.
This adds two thresholds and no timeout. The replica selector could not do the job: it compares replicas for one request, and this compares a gateway's
own passes with its peers'.

## What limits training

With 6 trainers in each group and 240 routers, a step of 47,000 rows took 312 ms for its passes and 71 ms to prepare. The median pass ended after 162 ms and the last after 280.
The last stage's trainers had 184 ms of CPU time in each step, and received their first request after about 50 ms. The planner's placement gives that stage 8 trainers,
and applied 136,000 rows a second against 117,000, with a faster kernel and on other machines. Trainers are then 40% busy, so their CPU would allow about 340,000.
Scorers are 34% busy at 4x, and a gateway uses half of its three cores. The distance is waiting: for the stage before, for the slowest machine, and for single links.

**Link stalls.** About 4 of 1,000 steps wait 200 to 380 ms for one delta or gradient message in a given group, which with 40 groups is every seventh step. The longest
exceed `link_timeout`, evict a healthy server and shrink the next step. We suspected BBR's pacing, the receive window and our own retransmission timeout. On 80 servers,
groups with Reno, a 1 MB window or a 50 ms timeout stalled as often as the others. The tunnel's own connections retransmit, so the loss is probably there. Not tried: fetching a late
delta from another member, and pacing an owner's burst.

**After a power loss on half of the servers**, one attempt took 2 s, and scores were refused as stale. Two partitions had two replicas left. We suppose that those were busy with
all scores, all passes and the handshakes of every router at once. Not tried: fewer routers while a group is small.

## Operations

Wiping and restarting all machines within a few seconds of each other stopped the cluster: new controllers heard old servers, and
reported lost commits, as designed. Stop every node before wiping any.

`init` numbers servers in the order of their host names. A range of hosts is therefore no random draw: the first half held nearly all scorers.

## Results of fbbaf70 and e6a0ecc

The placement has 22, 13 and 5 partitions for the three stages, with 9, 10 or 11, and 14 replicas. Five controllers and 16
gateways have three cores each. Each row is one run of fbbaf70, in this order on one cluster, and `verify` passed on all.
That commit lacks [forwarding](#slow-gateways) and the present admission control.

| Load | Seconds | Score p50 / p99, ms | Worst window's misses | Training rows a second | Acknowledgement p99 | Longest version gap | Failed gates |
|---|---|---|---|---|---|---|---|
| 1x | 15 | 22 / 46 | 0.6% | 42,000 | 1.3 s | 0.68 s | |
| 2x | 15 | 23 / 44 | 0.3% | 82,000 | 1.2 s | 0.62 s | |
| 4x | 15 | 27 / 57 | 3.0% | 136,000 | 13.6 s | 0.54 s | 1, 2 |
| 2x, with both pauses | 123, then stopped | 22 / 55 | 3.4% | 81,000 | 1.7 s | 0.84 s | 1 |
| 1x | 50, then stopped | 22 / 54 | 3.2% | 39,000 | 1.3 s | 0.74 s | 1 |
| 200,000 scores a second alone | 8 | 43% refused | 89% | | | 0.13 s | 1 |
| 300,000 scores a second alone | 7 | 57% refused | 88% | | | 0.13 s | 1 |
| 150,000 training rows a second alone | 12 | | | 119,000 | 13.6 s | 0.62 s | 2 |

Gate 5 does not apply to runs this short, but its margin is thin: logistic regression had a 0.1% lower log loss at 4x and in the run with faults.

Medians for each role at 4x:

| Role | Machine, % of a core | Process, % of a core | MB a second sent | Packets a second sent |
|---|---|---|---|---|
| Scorer | 34 | 17 | 1 | 540 |
| Trainer | 40 | 20 | 8 | 990 |
| Gateway | 147 | 55 | 54 | 6,900 |
| Controller | 170 | 47 | 5 | 5,300 |

Misses come from the gateways whose hosts are busiest. Training waits for each step's slowest trainer, and for single links that
stall for 200 to 380 ms.

On another set of machines, where 42 servers and five gateways lost over 10% of their time to their hosts, e6a0ecc did far worse with the same placement.
Each row is one run, without `verify`.

| Load | Seconds | Score p50 / p99, ms | Worst window's misses | Training rows a second |
|---|---|---|---|---|
| 1x | 45 | 22 / 51 | 3.7% | 30,000 |
| 2x, with both pauses | 60 | 27 / 61 | 6.7% | 21,000 |
| 100,000 scores a second alone | 15 | 32 / 119 | 11.6% | |

## Faults on 400 servers with fbbaf70

One run of fbbaf70 at 1x, on other machines, had these faults in turn. The servers were drawn at random. About 1% of scores were late between the faults.

| Fault | Worst window's misses | Scores refused or failed | Longest commit gap | Recovery |
|---|---|---|---|---|
| A trainer is killed, and returns with an empty disk | 5.5% | 0 | Under 1 s | In the view after 11.5 s, of which loading took 9.9 |
| The coordinator is killed | 0.8% | 0 | Not recorded | Its etcd member votes 6 s after the restart |
| A gateway is killed | 1.3% | 44 | Under 1 s | |
| A fifth of the servers is cut off | 1.4% | 0 | Under 1 s | 2.6% misses while they rejoin |
| Half of the servers lose power | 26% | 18,066 | 2.1 s | 13% misses while they rejoin, which takes 13 s |
| All power fails | 100% | All | 22 s | Serving 18.5 s after the restart |

With 400 partitions of one replica, 0.1x had a p50 of 344 ms, and only 430 of 4,000 training rows a second were applied.
That run ended with batches of unknown outcome, so `verify` failed on it.

## 120 servers

The same kind of machines and 40 partitions, with three replicas each, three two-core controllers and six three-core gateways.
0.5x on fbbaf70 was stopped after 96 s, with a p50 / p99 of 20 / 65 ms, 8.5% misses in the worst window and an acknowledgement p99 of 0.6 s.
One gateway had 92% of a core of steal time. At 1x, training reached only 28,000 rows a second.

### Slow gateways

[Forwarding](../docs/protocol.md#passes) (45cdb68) was switched on and off every 4 s, on 120 servers in `shared` mode with 12 gateways and little training.
In clusters of up to 256 machines the tunnel stalls every machine at once every 2 s. The first figure leaves out the 0.7 s of each period
with the most misses, and the one in parentheses includes them.

| Scores a second on each gateway | Misses without forwarding | With forwarding | On the slowest gateway |
|---|---|---|---|
| 3,125, as at 2x with 16 gateways | 3.3% (5.3%) | 0.13% (1.9%) | From 18% to 0.5% |
| 6,250, as at 4x | 3.7% (15.2%) | 0.34% (7.6%) | From 43% to 1.1% |
