# Late scores on 400 machines

## Problem

622ba7d2 fails the base load on 400 one-core servers. In six runs, 0.6% to 3.3% of its scores took over 50 ms, and a typical one took 18 to 24 ms against a limit of 8. A bare echo between the same hosts was late a seventh as often.
The aims were half of those late scores, a p50 of 16 ms, 120,000 training rows a second beside the scores, and no late scores after a power loss. [The results](#results) are at the end.

## Questions for the machines

One machine cannot answer these, since they depend on the tunnel and on shared hosts.

1. On 80 servers and 6 gateways: where does a hop's time go, packet by packet, and what makes a gateway slow: its own CPU use, or its host's other load?
2. On 400 servers: which changes to forwarding, hops and steps gain more than the noise, and what makes scores late while a backlog drains?
3. On 400 servers: how does the result compare with 622ba7d2, side by side?
4. On 1,000 machines: does the cluster start, hold 1x and recover from a lost group? **This one is still open.** Such a run takes about 300 core-hours, and these took 480.

## Method

ab2e0130 has every variant of the first two questions. It reads a schedule for each from a file, and switches on the wall clock, on all machines at once. The schedules were balanced and random, with slots of 0.5 s, or up to 2 s where a variant has a memory.
For each gateway and slot we took the logarithm of the p50, removed its local mean over about two slots, and fitted all variants at once with Huber weights. Effects are in percent, with a standard error. Those runs were not verified.

With slots of 1 s and one trend for all gateways, as in [the earlier experiments](score-factors.md), the standard error was 2.3%, and nothing showed. This method gave 0.5% to 1% on 400 servers.

## One hop, packet by packet

A trace of every request and reply, for 8 s on a gateway with 5% of steal time, at 1,560 scores a second. Times are medians in ms from the hop's first request.

| Stage | Requests; their bytes | Last one sent | First reply | Median reply | Last but one | Last | Time on a server | Until the next hop |
|---|---|---|---|---|---|---|---|---|
| 0 | 22; 900 | 0.34 | 1.6 | 2.3 | 3.4 | **4.6** | 0.10 | 0.17 |
| 1 | 13; 3,100 | 0.27 | 1.6 | 2.2 | 3.2 | **4.4** | 0.14 | 0.12 |
| 2 | 5; 5,400 | 0.11 | 1.7 | 2.1 | 2.3 | 2.8 | 0.19 | |

- **We expected the tunnel to send a hop's packets one by one, at 60 us each.** It does not: the round trip of the 22nd request equals that of the second. The tunnel used a third of a core.
- All computing is under 1 ms of a pass. **The last reply alone costs 1.2 ms in each wide hop,** and everything after the median 5.2 ms of 12.
- A client's mean latency was the gateway's mean wait and pass plus the echo's mean, within 1 ms on five of six gateways.

## The choice of replicas

A gateway chose the replica with the lowest mean latency, over about eight replies. But its own stalls add milliseconds to all replies of a hop, and replicas differ by tenths. So it mostly followed its own noise.
In the same trace, we ranked the servers by several estimates, and compared that with how late they were in the next half second. Cells give the rank correlation.

| Gateway's steal time | Mean latency of 8 | Of 32 | Lag behind the first reply, root mean square | Lag behind the median reply, mean |
|---|---|---|---|---|
| 5% | 0.52 | 0.61 | 0.65 | 0.68 |
| 18% | 0.34 | 0.45 | 0.62 | 0.74 |
| 60% | 0.15 | 0.23 | 0.40 | 0.62 |

`ReplyLags` keeps the third estimate. It also learns the true latency of a request that a hedge has overtaken.

| Against the mean latency of 8 | Score p50 | Score p90 | A pass's time after its median replies |
|---|---|---|---|
| 80 servers with two replicas | -4.5 ± 2.0 | -6 ± 6 | -3.5 ± 1.7 |
| **400 servers, busy hosts** | **-7.3 ± 0.8** | -5.0 ± 1.7 | -22 ± 0.8 |
| **400 servers, quiet hosts, the final code** | **-7.2 ± 1.0** | -6.9 ± 1.6 | -18 ± 0.9 |
| The same run, the fourth estimate; as a root mean square; over 96 replies | -6.8; -6.7; -6.9 | -6.0; -6.6; -6.9 | -20; -19; -18 |

We expected the fourth estimate to win, and it tied. So did the number of replies (12 or 48), the bound on a sample (5 or 12 ms), and the half-life of an unused replica's estimate (3 to 30 s). In the simulator the p50 fell by 3%.

One machine has at most two partitions in a hop. A build that used lags there had a p99 of 37, 35 and 30 ms at 1.25x, against 32, 30 and 28 for 622ba7d2. So hops with under five partitions keep the mean latency, and the difference was gone.
Other commits lay between those two builds, so that does not prove the cause.

## Variants that were not kept

Effects on the score p50 of all clients, on 400 servers at 1x unless stated. Two figures are two runs.

| Variant | Effect | Why it is not kept |
|---|---|---|
| The fifth of a hop's requests with the largest lags also goes to a second replica | -2.2 ± 1.0; -0.1 ± 0.6 for 15% | It takes 11% to 16% off the wait for last replies, and adds 4% to 5% to every first reply. |
| 30% to 40% of them; all of them, on 80 servers | -1.1 ± 1.0, +2.9 ± 0.6; +9.6 ± 2.7 | |
| 3% of the requests also go to the replica that was unused longest | -0.9 ± 0.9; +0.9 ± 0.6 | |
| A pass after 0.5 of a pass's duration, not 0.6; after 0.7; after 0.8 | +2.1 ± 0.5; +1.8 ± 0.7; +2.5 ± 0.8 | 0.6 is the optimum. |
| A pass starts when the previous one enters its last hop | -1.2 ± 0.8; 0.0 ± 0.7 | |
| The version read follows the first hop's requests | -1.1 ± 0.8; 0.0 ± 0.5 | The p99 rose by 11 ± 5% in the second run. |
| Four spare scorers instead of two; all trainers | -0.5 ± 0.7; +1.1 ± 0.8 | |
| Hedges two or three times as late | +0.2 ± 0.5; +0.8 ± 0.8 | |
| **A gateway that forwards stops polling** | +1.0 ± 0.6; +0.4 ± 0.5 | We expected up to 30% fewer late scores, and saw -4 ± 10% and +3 ± 10%. |
| It measures a pass every 400 ms, not 100 | +0.3 ± 0.9; -0.3 ± 0.7 | Together with a mean in place of the median, gateways on quiet hosts kept forwarding. |
| **It forwards to the peer that cuts its micro-batch next** | -1.5 ± 0.6, twice | We expected 2 ms for forwarded scores, and the wait at the peer fell by 0.3 to 0.4. A fixed grid of cuts added nothing. That does not pay for a schedule in the protocol. |
| It forwards every 1 ms, not every 2 or 2.5 | -0.6 ± 0.7; -1.6 ± 0.6 | More packets on the slowest machines |
| It forwards from 1.12 times its peers' pass duration, not 1.3; from 1.6 times | +2.2 ± 0.7; +0.5 ± 0.6 | |
| It always forwards to two peers | +2.6 ± 0.6 | |
| On 80 servers: the gateway is pinned to the core of the network's interrupts; Reno for BBR; servers poll for 1 ms; slowest replicas first | +1.8 ± 4.5; -3.6 ± 2.6 and +2.3 ± 3.4; -1.3 ± 2.5; -1.1 ± 2.4 | |

- **Every packet delays the others.** 15% more requests made the first replies 4.7% later, and also the round trip between two gateways. That is why duplicates and more passes return what they gain.
- **A gateway's steal time is its host's, and not its own doing.** One gateway had 5% while it used 1.4 cores. Another had 98% while it only forwarded, with half of that.

Not built: the slowest gateways fail readiness. That helps only clients behind a load balancer, the benchmark excludes those, and the bundled clients already [leave slow gateways](client-hedging.md).

## Commits

The three passes after a commit with batches took 7, 3 and 2 ms longer than others, since a version read finds the commit before its notice arrives, and the pass is repeated. 1x had five such commits a second.
[Steps now start further apart](fewer-step-messages.md), which gave -1.9 ± 1.1% on the faster half of the gateways.

With 130,000 rows a second, version reads took 13 to 15 ms instead of 5 for 20 ms after each commit, and 0.8% of all rows waited over 25 ms for theirs. [That is not fixed](backlog-drain.md).
