# Late scores on 400 machines

## Problem

622ba7d2 fails the base load on 400 one-core servers. In six runs, 0.6% to 3.3% of its scores took over 50 ms, and a typical one took 18 to 24 ms against a limit of 8. A bare echo between the same hosts was late a seventh as often.
The aims were half of those late scores, a p50 of 16 ms, 120,000 training rows a second beside the scores, and no late scores after a power loss. [The results](#results) are at the end.

## Questions for the machines

One machine cannot answer these, since they depend on the tunnel and on shared hosts.

1. On 80 servers and 6 gateways: where does a hop's time go, packet by packet, and what makes a gateway slow: its own CPU use, or its host's other load?
2. On 400 servers: which changes to forwarding, hops and steps gain more than the noise, and what makes scores late while a backlog drains?
3. On 400 servers: how does the result compare with 622ba7d2, side by side?
4. On 1,000 machines: does the cluster start, hold 1x and recover from a lost group? [A later run](largest-cluster.md) answers it as far as 500 machines can.

## Method

ab2e0130 and 884b42aa have every variant of the first two questions. Such a build reads a schedule for each from a file, and switches on the wall clock, on all machines at once. The schedules were balanced and random, with slots of 0.5 s, or up to 2 s where a variant has a memory.
For each gateway and slot we took the logarithm of the p50, removed its local mean over about two slots, and fitted all variants at once with Huber weights. Effects are in percent, with a standard error. Those runs were not verified.

With slots of 1 s and one trend for all gateways, as in [the earlier experiments](score-factors.md), the standard error was 2.3%, and nothing showed. This method gave 0.5% to 1% on 400 servers.
But it [misled us](#a-gain-that-was-not-there) about variants that share state.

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

### A gain that was not there

We first built the third estimate, and switched between it and the old one twice a second:

| Against the mean latency of 8 | Score p50 | A pass's time after its median replies |
|---|---|---|
| 80 servers with two replicas | -4.5 ± 2.0 | -3.5 ± 1.7 |
| 400 servers, busy hosts | -7.3 ± 0.8 | -22 ± 0.8 |
| 400 servers, quiet hosts | -7.2 ± 1.0 | -18 ± 0.9 |
| The same run, the fourth estimate | -6.8 ± 1.1 | -20 ± 0.9 |

Beside 622ba7d2, that build's fastest gateways then gained only 3% after the median replies. Both estimators had learned from every request, so the old one's frequent retries of unused replicas had kept the new one's estimates fresh, at the old one's cost.
Alone, the new one hardly retried. Its estimate decayed while a replica was unused, but one reply brought the old value back. By our arithmetic, one stall excluded a good replica for most of a minute.

The next run gave each gateway each variant for 24 s, from empty lags, in a Latin square over the 16 gateways. The fit has a term for each gateway and each 4 s, and leaves out a variant's first 8 s.

| Against the mean latency of 8 | A pass's p50 | Its time after the median replies |
|---|---|---|
| The third estimate, as first built | +0.9 ± 3.7 | -4.5 ± 2.2 |
| It keeps its decay, with a half-life of 10 s; of 2.5 s | -2.2 ± 3.4; +0.7 ± 3.8 | -6.9 ± 1.9; -4.3 ± 2.0 |
| **The fourth, which keeps its decay, with 10 s** | -5.2 ± 3.1 | **-14.1 ± 1.9** |
| The same with 2.5 s | -8.5 ± 3.2 | -13.7 ± 1.7 |

`ReplyLags` is the bold row: **0.5 ms of a pass**, where we had believed in 1.5 ms of a score. It also learns the true latency of a request that a hedge has overtaken. The simulator had shown 3% for the first form.

One machine has at most two partitions in a hop. A build that used lags there had a p99 of 37, 35 and 30 ms at 1.25x, against 32, 30 and 28 for 622ba7d2. So hops with under five partitions keep the mean latency, and the difference was gone.
Other commits lay between those two builds, so that does not prove the cause.

## Variants that were not kept

Effects on the score p50 of all clients, on 400 servers at 1x unless stated. Two figures are two runs. Most ran with the first form of the lags, and those that change the choice of replicas shared its state.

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

With 130,000 rows a second, version reads took 13 to 15 ms instead of 5 for 20 ms after each commit, and about 0.8% of all rows waited over 25 ms for theirs. [That is not fixed](backlog-drain.md).

## Results

One set of machines ran all of these in this order, with 16 gateways and 5 controllers of three cores, and 16 load machines. Each change of build stopped one cluster and started the other. Runs took 50 s after 5 s of warm-up, without pauses, unless stated.
The echo sent 1 kB from the same load machines to the same gateway hosts, 1,600 times a second. No score was refused. `verify` passed on every run.

| Build | Score p50 / p99, ms | Late, % | Worst window, % | Acknowledgement p99, s | Echo p99, ms | Late echoes, % |
|---|---|---|---|---|---|---|
| 622ba7d2 | 15.9 / 51 | 1.03 | 1.5 | 0.57 | 15 | 0.030 |
| 08981556, with the first form of the lags; **300 s with both pauses** | 17.4 / 47 | 0.71 | **2.0** | 0.75 | 15 | 0.014 |
| 622ba7d2 | 16.1 / 38 | 0.21 | 0.5 | | 12 | 0.004 |
| 08981556 | 15.4 / 36 | 0.17 | 0.3 | | 11 | 0.004 |
| 622ba7d2 | 15.6 / 38 | 0.32 | 0.9 | 0.59 | 12 | 0.066 |
| The Latin square, for 157 s | 16.1 / 58 | 1.60 | | | | |
| 622ba7d2 | 19.5 / 58 | 2.09 | 2.9 | 0.66 | 19 | 0.011 |
| 622ba7d2 | 17.9 / 46 | 0.59 | 0.9 | 0.59 | 15 | 0.011 |
| 622ba7d2 | 18.4 / 51 | 1.02 | 1.7 | 0.49 | 18 | 0.023 |
| **912be319** | 17.4 / 48 | 0.78 | 1.1 | 0.66 | 15 | 0.011 |
| 622ba7d2 | 17.9 / 52 | 1.18 | 2.2 | 0.61 | 16 | 0.025 |
| **912be319** | 16.4 / 43 | 0.41 | 0.5 | 0.72 | 13 | 0.004 |
| **912be319 with 120,000 rows a second,** for 35 s | 17.4 / 48 | 0.76 | 1.0 | 0.87 | 14 | 0.004 |
| 912be319, with the power loss below | | | | | | |
| 622ba7d2 | 15.1 / 46 | 0.78 | 2.1 | 0.59 | 16 | 0.160 |
| **912be319** | 15.1 / 39 | 0.28 | 0.5 | 0.67 | 13 | 0.005 |

Three runs of 912be319 among those of 622ba7d2 never began. Our script had emptied its data directories and kept the record of its first start, so the cluster rightly stayed blocked.

| Aim | Result |
|---|---|
| Half of the late scores | The three pairs had 0.76, 0.35 and 0.36 of them, and 0.49 together. **That does not prove the aim:** the echo was also better in each of those runs, and 622ba7d2 alone ran from 0.2% to 2.1%. |
| A p50 of 16 ms | **Missed** in two of three: 17.4, 16.4 and 15.1 ms, against 18.4, 17.9 and 15.1. |
| Three passing runs of five minutes | **Missed.** The only one failed gate 1, and the final commit has none. |
| 120,000 rows a second beside 25,000 scores | Met in one run of 35 s, which passed gates 1 and 2. |
| The usual share of late scores 2 s after a power loss | **Missed.** The first score came 25 s after the loss. From the next second on, 1.5%, 1.6%, 6.7%, 13% and 0.9% were late, against 0 to 2% before. The backlog of a million rows was gone after 7 s. |
| One machine is no slower | Within the noise. At 1.25x for 40 s with both pauses, in turn with 622ba7d2, the p99 was 32, 49 and 27 ms against 35, 35 and 36. The second run failed gate 1 with 2.7%, on the most contended host of the six. e55e6e7d had 26, 32 and 32 against 36, 33 and 27. `verify` passed on all. |

[The table of phases](where-the-time-goes.md#622ba7d2-and-912be319-side-by-side) has the second pair.

## What stands in the way

1. **The gateways' hosts.** In the three runs of 912be319, the four worst gateways had 83% to 95% of the late scores. On the other, busier set of machines, we put each late score into a bin of 40 ms, and asked whose other scores were slow then.
   In three runs at 1x, 44% to 71% were late with their gateway's, 24% to 56% with their load machine's, and at most 8% with the whole cluster's. A slow gateway already only forwards, and must still read the request and write the reply, with a stall of its host at each.
2. **The network's round trips.** On a gateway that forwards nothing, a score is 2.4 ms of waiting for a pass, 6.2 until its hops' median replies and 3.1 until their last ones. The client's own round trip adds about 3. That is 15 ms before any slow host, and 0.6 of it is the servers' computing.
3. **The packets.** The wait and the last replies can only be bought with more packets, which delay every round trip by as much. Fewer hops or fewer partitions would need servers that hold more than the benchmark allows.
