# The new steps and score paths on 400 machines

## The questions

Committing on two replicas and the changes to passes and hedges were measured in the simulation, whose stall lengths were fitted, and on 24 processes.
One 32-core machine cannot check them at scale: 200 one-thread servers need 19 cores at half the base load, so its waits are for cores and not for hosts.
The simulation has also been wrong before, by a factor of two ([many-machines.md](many-machines.md)).

1. How many rows a second does training hold on hosts as they come, beside scores and alone, and which waits does the trace of a step show?
2. Where does the time of the slowest scores go: to gateways, to links or to servers?

A smaller cluster cannot answer these. A step waits for the slowest of its servers, a score for the slowest of 40 partitions, and the network of clusters
of up to 256 machines stalls all of them at once every 2 s. So the cluster has 400 one-core servers, 16 gateways and 5 controllers of three cores, and 16 load machines,
as in the earlier runs. The first run is short, and only directs the remaining work.

## First run

fa73c831 with the retained passes of d196dfb1, with default settings, TLS and tokens. 68 servers lost over 10% of their time to their hosts, and the median gateway 37% of a core.
Each row is one run, in this order. The 4x run left a backlog, and its clients still resent batches during the next two rows. `verify` was not run, since some batches had no outcome.

| Scores and rows a second | Seconds | Score p50 / p99, ms | Worst window's misses | Rows trained a second |
|---|---|---|---|---|
| 1x | 20 | 23 / 60 | 2.7% | 40,000 |
| 4x, with both pauses | 30 | 39 / 180 | 44% | 73,000 |
| 2x | 20 | 40 / 197 | 38% | 35,000 |
| 400 and 300,000 | 15 | 30 / 983 | 23% | 20,000 |
| 400 and 110,000 | 15 | 29 / 152 | 22% | 64,000 |
| 400 and 80,000 | 18 | 26 / 152 | 15% | 53,000 |

- No sampled attempt was discarded, and the view hardly changed. So evictions no longer limit training, as they did in e6a0ecc.
- A step of 30,000 to 50,000 rows took 680 ms: 560 for its passes, 27 for gradients, 40 for deltas, 70 to prepare and 11 to commit. The passes waited 250 to 300 ms for single forward replies.
- Reading rows took 15 ms. The simulation's 59 ms were wrong.
- We sampled three trainers' bytes and CPU time every 25 ms. Two of them were done about 270 ms into the passes, and one then idled for 225 ms. The third, of a last-stage group that the trace
  blamed, went on working. The same two or three groups were blamed for minutes. We first suspected a timeout of about 250 ms, but the samples look like work on slow hosts.
- The tunnel takes about as much CPU time as the process, and steal time falls on the busy periods. So a server's own busy time understates a slow host several times.
- A gateway sent 7,000 packets a second at any load, and 58 MB a second at 4x. Its slow scores mostly waited for a hop's *first* reply, which points to its own host.
- The load generator resent refused batches at once, thousands of times a second. That probably caused the score p99 of 1 s at only 400 scores a second.

## The question for the second run

Since then, training requests are hedged after their hop's median reply, fewer trainers are suspended, gradients go around stalled links, and requests are a tenth smaller. The simulation predicted
the first run badly, so: do these remove the wait for forward replies on real hosts? And since the first run's hosts were worse than any before, how does e6a0ecc do on the *same* machines?

## Second run

| Commit | Load | Seconds | Score p50 / p99, ms | Worst window's misses | Training rows a second | Acknowledgement p99 | Longest version gap | Failed gates |
|---|---|---|---|---|---|---|---|---|
| 1fa192af | 1x, with both pauses | 45 | 19 / 49 | 1.2% | 40,000 | 0.8 s | 0.52 s | 1 |
| | 2x | 30 | 22 / 63 | 3.8% | 81,000 | 0.8 s | 0.53 s | 1 |
| | 400 scores and 160,000 rows a second | 15 | 17 / 123 | 8.0% | 96,000 | 10.2 s | 0.67 s | 1, 2 |
| | 4x | 20 | 25 / 70 | 4.3% | 160,000 | 1.6 s | 0.55 s | 1 |
| e6a0ecc | 1x, with both pauses | 45 | 21 / 52 | 1.8% | 42,000 | 2.3 s | 0.96 s | 1, 2 |
| | 2x | 30 | 21 / 49 | 1.4% | 81,000 | 2.4 s | 0.77 s | 1, 2 |

These hosts were better: 12 to 35 servers lost over 10% of their time, and the median gateway 9% to 19% of a core.
So the two runs do not show what the changes between them gained. Each load ran once, 1fa192af first and then e6a0ecc, and not alternately.

| ms for each prepared attempt | 2x | 4x |
|---|---|---|
| Rows | 17,000 | 86,000 |
| Passes | 142 | 401 |
| Of those, waiting for one controller's rows; one forward reply; one backward reply | 13; 20; 11 | 29; 89; 12 |
| Gradients; deltas | 12; 19 | 20; 27 |
| Preparation; commit | 21; 15 | 55; 21 |

- **Training held 4x for 20 s**, with no discarded attempt. On the same machines, e6a0ecc's acknowledgement p99 was three times as long at 1x and 2x, and failed gate 2. We did not run it at 4x.
- From 2x to 4x, a row added 4.6 us to a step, and about 130 ms were fixed. Steps of 600 ms then hold about 170,000 rows a second, so 4x is near the limit.
  240,000 needs a cheaper row or stages that overlap: the median server's process used a fifth of its core.
- The same training load **without** scores reached only 96,000. At its start, over a dozen servers left the view within a second, most for a link that seemed broken, and four attempts were discarded.
  The cause was [hedges that dialled a busy group's scorers](bug-hedges-dial-at-once.md).
- **Scores did not clearly gain.** At 1x, the worst window had 1.2% misses against 1.8%. At 2x it had 3.8% against 1.4%, while the median gateway lost 17% of a core against 10%.
  Of four sampled gateways, the one that lost 1.5 of its three cores had 3% of its traced scores over 50 ms, although it forwarded nearly all. The others had at most 0.2%.
  Forwarding cannot hide the two crossings of a gateway's own host.
- Clients saw more misses than the gateways' traces, which start only when the HTTP thread has read a request.
- The gateways sent 283 and 545 MB a second at 1x and 2x, against 239 and 451. We expected a tenth less from the smaller requests. Earlier hedges and more forwarding are the likely cause.
- At 400 scores a second beside full training, the p99 was over 120 ms on both clusters. A wrong guess of the first run was that resent batches explained all of it.

`verify` passed on all four runs of 1fa192af: 5.5 million scores and 12 million training rows. Logistic regression had the lower log loss in the two runs with the largest steps:
0.1051 against 0.1066, and 0.0854 against 0.0857. The runs are too short for gate 5, but larger steps may be what fails it at 4x.

Not tried: a cut at a deadline, staggered passes, weights from the routers' view of a trainer, training on idle scorers, fewer and larger gateways, and hedging in clients.

## The questions for the third run

One machine has no steal time, no tunnel and no groups of ten, so it cannot answer these:

1. Does training alone hold 160,000 rows a second now that [hedges no longer dial at once](bug-hedges-dial-at-once.md), and how near does it get to 240,000?
2. Do [more trainers](large-steps.md) shorten a step at 4x, and do scores pay for having fewer scorers?
3. Do [fewer wakeups](wakeup-delays.md) bring 1x under gate 1? Are one-core machines a better place for client connections than three-core ones?
4. Does hedging in the client hide a gateway whose host steals its time?

## Third run

5fb1c0bc, on the worst hosts so far: 106 to 142 servers lost over 10% of their time, and the median three-core gateway 31% to 74% of a core. Each row is one run, in this order.
The first row's backlog reached into the second. `verify` was not run, since some batches had no outcome. A last run at 240,000 rows a second had not ended when we fetched the results.

| Load | Clients connect to | Score p50 / p99, ms | Worst window's misses | Rows trained a second |
|---|---|---|---|---|
| 400 scores and 160,000 rows | 16 three-core gateways | 22 / 72 | 5.8% | 74,000 |
| 1x, with both pauses | The same | 36 / 135 | 30% | 42,000 |
| 1x | 19 one-core gateways | 37 / 139 | 23% | 40,000 |
| 1x, with hedging clients | Three-core | 30 / 76 | 8.5% | 41,000 |
| 2x | Three-core | 68 / 705 | 75% | 39,000 |
| 2x | One-core | 84 / 573 | 83% | 35,000 |
| 4x | Three-core | 29% refused | 80% | 26,000 |
| 4x, with hedging clients | Three-core | 31% refused | 75% | 34,000 |

- One-core gateways were no better for the clients. They also answered 194 and 364 scores with 503, where the three-core ones gave none.
- Hedging clients helped at 1x, but the run that we compare with had the pauses and the backlog. Only 8% of the hedges were answered first.
- A gateway's steal time follows its own load, and moves between gateways from run to run. Several had 3% in one run and over 60% in another.

## The question for the fourth run

The third run was far worse than the second, on hosts that were also far worse. Only both builds on the same machines can tell a regression from the hosts: is 5fb1c0bc slower than 30bd0680?

## Fourth run

Two commits ran as two clusters on the same machines, and took the load in turn, for 15 s each and without pauses. Cells list the runs in order.
Between 28 and 46 servers lost over 10% of their time to their hosts. No score was refused.

| Load | Measure | 30bd0680 | 5fb1c0bc |
|---|---|---|---|
| 1x | Score p50, ms | 18, 19, 17 | 20, 21, 20 |
| | Score p99, ms | 42, 48, 43 | 43, 51, 40 |
| | Worst window's misses | 0.5%, 0.8%, 0.7% | 0.4%, **1.2%**, 0.5% |
| | Acknowledgement p99, s | 0.79, 0.74, 0.77 | 0.70, 0.77, 0.57 |
| 2x | Score p50 / p99, ms | 22 / 72 | 26 / 74 |
| | Worst window's misses | 3.4% | 5.7% |
| | Acknowledgement p99, s | 1.3 | 1.0 |
| 400 scores and 160,000 rows a second | Training rows a second | 100,000 | 87,000 |

- **The hosts explain the third run.** With 28 to 46 slow servers, 5fb1c0bc was again near the second run.
- **Scores gained nothing.** The simulator had predicted a fifth to a half fewer misses from HTTP on the event loop. The p50 rose by 2 ms in each pair at 1x, and by 5 ms at 2x, where more scores were late.
  Fewer scorers in each group and the event loop are both suspects; the run cannot separate them. We kept both, since 1x is a tie and 2x ran once. A cluster with `threads = 4` on its gateways would separate them.
- **Acknowledgements were faster:** the p50 fell by 8% to 20% at 1x and by 22% at 2x.
- **Training alone still does not hold 160,000,** although the second run held it beside 100,000 scores. The view changed 4 times instead of 15, and no attempt was discarded, so we were wrong to blame the evictions for the rate.
  The passes took 500 ms for 55,000 rows, and waited 186 ms for single forward replies, against 120 ms with 30bd0680.

## The questions for the fifth run

The simulator has now mispredicted twice, and one machine has neither steal time nor a tunnel. Whole runs of two builds also differ less than the hosts do from minute to minute.

1. Where does the time of a score and of a step go, by phase and by machine? [where-the-time-goes.md](where-the-time-goes.md) has the answer.
2. Which of the candidate changes to scores and steps gain on real hosts? A temporary patch switches each one every second, or every second step, within one run.

Both depend on the groups of ten and on the slowest of 400 machines, so the cluster is the same as before.

## The questions for the sixth run

In the fifth run, every variant of the score path that added messages lost, and an overloaded coordinator removed healthy servers until training collapsed.

1. Do fewer messages, or cores that never sleep, shorten scores?
2. Does training keep its rate in an overload with the new rules for removals, and what does each rule gain?

Both compare variants within one run, so 223 servers are enough. With 37 other machines, that is just above the 256 up to which the tunnel stalls every 2 s.

## The questions for the seventh run

1. With the changes of [score-factors.md](score-factors.md) and [slow-hosts-in-steps.md](slow-hosts-in-steps.md), do 400 servers pass 1x for five minutes with both pauses? What do 2x, 4x and training alone reach?
2. What do the faults of the benchmark's table cost now?
3. Does a cluster of 1,000 machines start and hold 1x, and does it carry more than 400? It has never run. 940 server processes do not fit one machine's memory.

The first two use 400 servers. The cluster then grows to 1,000 machines, which costs less than starting those anew.

## Seventh run

ba347910 ran each load once, from 23 one-core machines. 87 servers, 6 gateways and 10 load machines lost over 10% of their time to their hosts. [docs/performance.md](../docs/performance.md#faults) has the faults, and [where-the-time-goes.md](where-the-time-goes.md#after-the-changes) the phases.

| Load | Seconds | Score p50 / p99, ms | Late; refused | Worst window | Thousand training rows a second | Acknowledgement p99, s | Failed gates |
|---|---|---|---|---|---|---|---|
| **1x, with both pauses** | 300 | 23 / 74 | 3.8%; 0 | 6.6% | 40 | 1.6 | 1 |
| 1x, with 1% of the scores explained | 15 | 24 / 61 | 2.3%; 0 | 2.5% | 40 | 0.84 | 1 |
| 1x, with hedging clients | 15 | 22 / 66 | 2.0%; 0 | 2.5% | 40 | 0.80 | 1 |
| 2x | 20 | 36 / 119 | 18%; 0.1% | 18% | 81 | 3.2 | 1, 2 |
| 4x | 15 | | 15%; 44% | 60% | 51 | | 1, 2 |
| 400 scores and 160,000 rows a second | 20 | 23 / 107 | 5.8%; 0 | 7.3% | 66 | | 1, 2 |

`verify` passed on the first four rows and on the faults below, together 14 million scores and 24 million training rows, and so did gate 5 on the first row. The last two left batches without an outcome.

- **1x failed gate 1 in all 30 consecutive windows,** with 1.4% to 6.3% of late scores. So we did not run the other two of the three runs.
- **The hosts of gateways and load machines decide it.** The five gateways with 17% to 23% of steal time had 6.4% to 12% of late scores, and the other eleven 1.1% to 2.7%. The load machines saw 2.2% to 14%.
  The gateways' own traces had 0.75%.
- **Hedging in the client removes the gateways' part, and not its own.** In 15 s, 13 of the 23 load machines had at most 0.4% of late scores, but one had 26%. Together they had 2.0%.
- **Training alone reached 65,000 rows a second, less than in the second and fourth runs.** It no longer collapsed: no server was removed and no attempt discarded, where the fifth run fell to 16,000.
- **4x still collapses.** 44% of the scores were refused, and the gateways forwarded almost none.
- Losing half of the servers refused no score, where fbbaf70 refused 18,066 at twice this load. But the status briefly counted only 106 of the 221 running nodes as healthy, and acknowledgements took up to 9 s.

`verify` passed on every run before the two overloads, across all faults. At 2x, logistic regression again had the lower log loss, 0.1001 against 0.1007, in a run that is too short for gate 5.

**The cluster could not grow:** no more than 500 machines were to be had. So the third question is open. The largest runs are these 444 machines, and [a simulation of 940 servers](scale.md).

## The question for the eighth run

In the seventh run, training alone reached only 65,000 rows a second, and steps waited mostly for the last stage. Up to three of a group's ten trainers were suspended there for a low weight, and their neighbours had twice the work.
That rule was never measured in groups large enough for it to apply. Does it shorten or lengthen a step, and does routing on half of the trainers still gain on 400 servers?

The rule needs five trainers in a group, so this takes 400 servers again, but only 8 gateways and 8 load machines, and two minutes of training.

## Eighth run

A temporary patch on 95c3e9c8 fixed steps at 49,500 rows, and changed the variant every second step, for 150 s of an overload. On average, 40 of about 270 trainers had a low weight. Times are means in ms, without the commit.

| Routers | Trainers with a low weight | Steps | Passes | Preparation | Both, with the standard error |
|---|---|---|---|---|---|
| **Half** | **Suspended** | 58 | 335 | 188 | **523 ± 12** |
| Half | Train | 58 | 324 | 212 | 536 ± 10 |
| All | Suspended | 56 | 389 | 195 | 584 ± 14 |
| All | Train | 57 | 405 | 235 | 640 ± 18 |

**The suspicion was wrong, and both rules stay.** Half of the routers gain 13%. Suspension gains 6% in the mean, all of it in the preparation, but beside the first rule its gain is within the noise.
Together they gain 18%, as on 223 servers. The mix of variants trained 81,000 rows a second, and no server was removed. So the seventh run's 65,000 show no regression from these rules; we did not run an older commit on those hosts.
