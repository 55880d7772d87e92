# Slow hosts in large steps

## Problem

Under a backlog, [400 machines](where-the-time-goes.md) trained 49,000 rows a second beside scores and 16,000 alone, while their servers were idle for 59% and 71% of the time.
The simulator had not predicted that, so we counted first, and then compared designs on the machines themselves.

## A row has no large saving left

`engine_benchmark --partitions 22,13,5 --pass-rows 340 --print-partitions` and `step_benchmark` ran half of the stand-in, once each, on a busy machine.

| For one row | Each partition of stage 0 | Stage 1 | Stage 2 | All, with the router |
|---|---|---|---|---|
| Thread CPU time of a pass, us | 1.9 to 2.4 | 4.0 to 4.4 | 8.0 to 9.0 | 154 |
| Bytes of requests + replies | 64 + 35 | 217 + 35 | 344 + 77 | 5,980 + 1,650 |
| On machines: the mean time of a forward request, us | 4.6 to 9.1 | 7.1 to 9.9 | 12.7 to 14.2 | |

Gradients add 940 bytes, and each of nine replicas gets 380 of deltas. Three loops that wait for memory have 38% of a step's profile, and no other has over 5%.

- **We expected hot groups.** The partitions of a stage are within 15% of their mean. On machines, the slowest group's requests took 1.35 times its stage's usual time, with its hosts.
- **We expected to save many bytes.** Inputs and activations are [already filtered and deduplicated](pass-payloads.md). By an estimate, row numbers at their entropy would save 500 of 12,000 bytes, or 1% of the CPU time. Not built.
- **A fifth of all messages were pings and their replies,** in a simulation of 398 servers at capacity. Each server pinged every router and gateway after its last reply to it. Without that, they fell from 21,000 to 10,500 a second.

## Nine variants on 400 machines

A temporary patch on 8c5944b2 fixed steps at 74,000 rows, and changed the variant every second step for 100 s. Each variant has 10 or 12 steps, which vary by a fifth, so **differences under 15% are noise**.
The preparation includes any repeated one.

| Variant | Routers | Passes, median / mean ms | Preparation, median | Thousand rows a second within attempts |
|---|---|---|---|---|
| Unchanged | 250 | 640 / 629 | 316 | 78 |
| Forward requests hedged only after 250 ms | 251 | 570 / 572 | 226 | 90 |
| Hedged without waiting for the group's usual latency | 252 | 500 / 523 | 236 | 95 |
| Every second router | 126 | 551 / 655 | 281 | 78 |
| No routers in the last stage or with a low weight | 175 | 490 / 483 | 302 | 95 |
| Only the first stage routes | 119 | 446 / 516 | 224 | 95 |
| The same, with two passes each | 118 | 558 / 590 | 246 | 87 |
| Scorers train too | 252 | 463 / 477 | 301 | 87 |
| Scorers train too, with the routers of the fifth row | 178 | 433 / 486 | 318 | 91 |

Both changes to hedging beat the unchanged steps, so those three rows probably show one design, at about 575 ms of passes. **Lending the scorers shortens the passes and lengthens the preparation,** which then waits
for the slowest of 393 contributors in place of 268. It also needs 85 more links on each scorer, and was not built.

A third of the steps logged every request. The six hops of a pass took 90 ms at their median replies, and 250 ms at their last. By a trainer's weight, relative to its group's median:

| Weight | Share of the trainers | Of the requests | Of the waits for one server | Its own pass ends later by, ms |
|---|---|---|---|---|
| Under 0.35 | 6% | 2% | 14% | about 50 |
| 0.35 to 0.5 | 6% | 3% | 9% | about 15 |
| 0.5 to 0.7 | 10% | 6% | 13% | 0 |
| Higher | 78% | 89% | 64% | 0 |

Trainers under 0.5 also caused about half of the removals and repeated preparations, and the same ones did for nine minutes. [Suspension by tail delay](fast-trainers.md) released them again and again,
because such a host is slow under load and answers probes in time. The view changed 61 times in those 100 s, without any fault, and each removal of a contributor repeats a seventh of the passes.

## Changes

The first three apply from 128 servers on. A smaller cluster has too few routers to spare, and seldom has a stalled host.

1. **Half of the trainers route:** the fast ones, and of those the earliest layers, which are idle for most of a pass. A step so has half of the messages, unless its passes would exceed their size limit.
2. **A weight that stays under 0.6 of the median suspends a trainer** for 40 s, after which it has seven steps to recover. At most a third of a group of five or more is suspended so, and no two neighbours, since routers would have to open links.
3. **Stalls are waited for longer.** A server is late after 120 ms in place of at most 60, since a repeated pass takes as long. The timeouts that remove one are three times as long while executions are retained.
4. **Unanswered pings and probes are repeated less often.** A coordinator on a slow host had taken every server for silent, sent both to each every 60 ms, and removed 215 at once. We infer, and did not measure, that these 13,000 messages a second kept its tunnel congested.
5. **A leader reports when its last contributor has prepared.** It used to wait for an eighth of the preparation unless every member had, which a suspended one seldom has.

## Measurements

223 one-core servers, with three or four trainers in each of 40 groups, ran steps of 39,700 rows for 85 s, and changed the variant every second step. Changes 4 and 5 were always on, and change 2 applied to groups of any size.

| Variant | Steps | Passes, mean ms | Preparation | Both, with the standard error | Rows a second | Repeated preparations |
|---|---|---|---|---|---|---|
| Without 1, 2 and 3 | 44 | 516 | 182 | 699 ± 17 | 55,500 | 4 |
| **With all** | 44 | 451 | 126 | **577 ± 9** | **66,500** | 0 |
| Without 1 | 16 | 552 | 118 | 671 ± 22 | 57,700 | 0 |
| Without 2 | 14 | 419 | 141 | 560 ± 17 | 68,700 | 0 |
| Without 3 | 14 | 495 | 139 | 634 ± 37 | 61,000 | 0 |

Together they gain a fifth. **Change 2 gained nothing there,** so it is now limited to larger groups, where one trainer is a smaller loss. Its gain in those follows only from the table of weights, and was not measured.
With all changes and default step sizes, twice the capacity was offered for 30 s: training held 60,000 rows a second, and no server was removed. These were other hosts than those of the collapse, so that does not prove it cured.

The closed loop of [large-steps.md](large-steps.md#calibration) with `--noise noisy`, 4 + 4 s, once for each of seeds 11 and 12. It is too short for change 2.

| 398 simulated servers | Before | After |
|---|---|---|
| Thousand rows in a step; its ms | 83; 474 and 90; 598 | 98; 492 and 93; 466 |
| At 80,000 rows a second with a paused server, a killed one and a paused coordinator: longest commit gap, ms | 505 | 434 |
| The same: step, ms | 320 | 275 |
| A fifth of the servers is cut off: the first removal after, ms; acknowledgement p99, s | 210; 2.0 | 380; 2.2 |
| Half of the servers lose power, two runs: acknowledgement p99, s | 6.5, 3.0 | 3.9, **6.4** |

In the slow runs of that last row, a group's few survivors got all of its passes while they also served its returning members.

Change 3 costs time where a step cannot go on without the stalled server. With six pauses and kills among 64 simulated groups of two, the longest commit gap rose from 359 to 506 ms. In groups of three it fell from 238 to 188.

24 saturated processes, to which changes 1 to 3 do not apply, ran on four cores of a machine at a load over 100. In three runs they kept 0.92 to 1.06 of their rate beside a slow server, and 0.93 to 1.07 with pauses of 2 s.
With frequent pauses of 300 ms they kept **0.76, 0.87 and 0.77**, where the aim is 0.85 and 1fa192af had 0.90 to 0.95 on an idle machine.

### Random seeds that miss the liveness check

No promise was broken in these, and they were left as they are.

| Seeds of `simulate --admin` | Cause |
|---|---|
| 410047 and 410107, of 120 with `--noise always` on a9c98786 | Stalled controllers changed the coordinator during a partial partition. Scores were then refused briefly, for a recovery or for a version's age |
| 440038, with `--noise faults` on a draft of these changes | A batch took 6 s on the only server, whose CPU was slowed 512 times, and a new coordinator started it again. Other producers waited for over 5 s |

## Roofline

For 400 one-core servers and a step of 74,000 rows, from the steps above in which only the first stage routed:

| Bound | ms a step | Rows a second | Counted as |
|---|---|---|---|
| The hardware | 41 | 1,800,000 | [22 messages in series, a commit, and 75 us a row on 400 cores](where-the-time-goes.md#how-the-limits-were-counted) |
| This code and tunnel, on 400 evenly busy cores | 235 | 315,000 | The 690 + 580 us of CPU time that a row took at 1x. Larger steps take less |
| The same on the 270 trainers | 350 | 210,000 | |
| Without any slow reply or member, as an estimate | about 350 | 210,000 | A stage's mean forward work (80 to 105 ms for each trainer), the median latencies of the other hops (60), rows and report (30), and the median group's preparation and the commit (125), plus backward work |
| Measured | 787 | 93,000 | 516 ms of passes, 250 of preparation and 21 to commit |

So 160,000 rows a second need hosts as good as [the second run's](steps-on-400-machines.md#second-run), and **240,000 are beyond 270 trainers at this cost**. In the way are:

1. **The slowest of 22, 13 and 5 replies.** A pass's hops take 2.3 times as long at their last replies as at their median ones. 70% of the waits for one server are for hosts with over 10% of steal time.
   One forward request in a hundred is in transit for over 70 to 120 ms, against a median of 12.
2. **The slowest contributor's preparation.** Half of the members had their deltas 31 ms after `Prepare`, but half of the groups reported after 104 ms, and the last after 271. Every contributor must prepare,
   because that is how a memory error in its gradients is found. This also made lending the scorers useless.
3. **Memory and the tunnel.** A request takes two to three times as long there as in `engine_benchmark`, and the tunnel adds five sixths to the process's CPU time.
4. **Weights that routers cannot follow.** They differ by up to a factor of nine, but a router has links to three trainers of a group. In one step, weights of 192 and 30 got 23 and 12 passes.

Not built: a cut at a deadline, which would save at most the 110 ms from the 90% to the last pass; and reading the next step's rows early
or starting on the prepared state, which would save 18 and 21 ms.

Left as it is: if no other member of a silent server's group answers the coordinator, each router that reports that server is removed in turn. That probably removed 29 in two seconds once. The longer timeouts make it rarer.
