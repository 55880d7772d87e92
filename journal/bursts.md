# Admission of bursts

## Problem

The detector of [queue-delay.md](queue-delay.md) assumed smooth arrivals, and took every gap for a stall. So a [timer hid an overload](bug-timer-hides-overload.md), and
[one burst delayed others](bug-pipelined-burst-delays-others.md). A stall at a bearable load must still cause no refusal, and its backlog looks just like one burst.

Unless stated, figures are single seeds on `LoadedCluster`: three simulated servers that score about 10,000 rows a second. A passing load is tripled for 3 s.

## Timers

On-time scores after the overload's first second, as a share of the passing rate. Each column adds one change.

| Period, ms | Passing rate | Before | Arrivals repay gaps | A burst may fill 40 ms; idle time is no throughput | Six passes for the limit, not three |
|---|---|---|---|---|---|
| None | 7,000 | 137% | 138% | 138% | 163% |
| 25 | 7,000 | 103% | 112% | 118% | 145% |
| 40 | 4,500 | 0 | 154% | 215% | 222% |
| 40 | 7,000 | 106% | 108% | 96% | 123% |
| 60 | 5,000 | 0 | 89% | 101% | 131% |
| 100 | 3,800 | 0 | 84% | 92% | 106% |
| Refused 1 s after the overload, at 40 ms and 7,000 | | 25% | 26% | 0.6% | 0 |

Restarting the count whenever the queue has drained lowered the requests that took 100 ms in the first second from 64% to 1.6%, at a period of 60 ms.

Six passes were a mistake where a pass has many messages. The figures are thousands of on-time scores a second from `simulate_load --training-load 0.05`, with one seed of 1 s.

| Passes for the limit | 1 | 2 | 3 | 6 | 2, and 4 divided by a pass's requests (chosen) |
|---|---|---|---|---|---|
| `--partitions 8 --replicas 3 --gateways 8 --row-scale 2 --visit-ns 12 --load 3` | 40 | 40 | 37 | 22 | 39 |
| 398 servers: `--row-scale 4 --visit-ns 50 --load 6` | 104 | 94 | 95 | 25 | 102 |

| Option | Outcome |
|---|---|
| Forgive only the last gap | Rejected by reasoning. Another client's rare requests divide one stall into many gaps. |
| A token bucket at the peak throughput | Rejected by reasoning. A passing load on a timer fills it. |
| Forgive a stall at the present peak throughput | The peak decays during the stall: 17 of 64 cases of `StallOfMostClientsCausesNoRefusal` failed. With the peak at its start, 4 of 400 fresh cases fail. |
| Refuse any burst that would take over 100 ms | Rejected. See the limits. |

## Pipelined bursts

Misses of a client with 50 scores a second, beside bursts of 2,000 requests every 400 ms.

| Connections of the burst | Before | Priorities, and an interval that ignores overtaken batches | Also 20 ms of work on the servers |
|---|---|---|---|
| 1 | 34% | 8.5% | 0 |
| 4 | 37% | 13% | 0.4% |
| 16 | 37% | 21% | 12% |

| Option | Outcome |
|---|---|
| Send the burst as bulk scoring | Rejected by reasoning. The backlog of a stall would follow, and that class does not await a failover before it refuses. |
| Fair queueing by virtual finish time | Rejected by reasoning. A micro-batch mixes connections, so either their order changes, which repeats scores, or each gets its own small passes. |
| The small window for a gateway's only client too | It protects nobody, and changed the passes of `BusyServersGetFewRepeatedRequests`. |
| No exception for one connection's burst | With smaller passes, the first answers came while the burst was still arriving, so it counted as growth: 89% of the real bursts got 429. |
| Count one connection's growth only after 40 ms | `BriefSpareCapacityDoesNotEndTheLimit` failed in 2 of 64 cases. Now the count restarts only if that growth would have started an overload. |

## Short timeouts

In an overload, requests waited longer for larger passes. With `timeout_ms` of 20, that wait took most of the allowed latency, so the limit held the throughput down.
On-time scores were 50% of the passing rate at first, 103% with six passes, and 159% without the longer wait. At 103%, a fifth of the passing load was still refused after the overload.
The wait now applies only to timeouts from the latency target on. Dropping it for all was no worse in three simulated clusters, but was not measured on real processes.

## Real processes

`bench/faults/overload_targets.py --servers 1` ran on six cores of a machine that was building and testing. The server's capacity moved between 6,600 and 13,600 rows a second,
so a rate that had passed often did not pass a minute later. These runs do not show that the targets hold in three of three; that needs idle cores.

| Clients | Passing rate | On time, % of it | Answered or refused within 100 ms, % | Recovered within 2 s |
|---|---|---|---|---|
| Timer of 40 ms | 4,341 | 137, 226, 221 | 100, 100, 100 | 3 of 3 |
| | 4,650 | 132, 123, 116 | 100, 100, 100 | 3 of 3 |
| Poisson | 4,341 | 214, 222, 268 | 100, 82, 100 | 3 of 3 |
| | 6,768 | 106, 160, 172 | 100, 100, 100 | 3 of 3 |
| | 6,143 | 104, 115, 123 | 100, 100, 100 | 2 of 3 |
| Pipelined | 5,735 | 129, 107, 41 | 100, 100, 92 | 0 of 3 |
| | 11,813 | 96, 67, 67 | 99.6, 100, 100 | 0 of 3 |
| | 4,650 | 144, 152, 9 | 100, 100, 71 | 1 of 3 |
| gRPC | 11,813 | 92, 86, 78 | 100, 100, 100 | 0 of 3 |
| | 4,045 | 0, 100, 111 | 0, 100, 100 | 1 of 3 |

The runs under 80% on time, and those at 11,813, had a median of 10 to 775 ms already before the overload, where 2 to 5 ms is usual. `verify` passed on all of these.
Earlier single runs with two servers met both targets with 32 and 65 rows, with 8 rows on a timer, with gRPC on a timer and with `timeout_ms` of 30, and missed 99% with a timer of 100 ms (89%).
After two of them, the one with 8 rows and the one with the timeout, 46% and 87% of the scores failed. The cause was not traced, and neither case repeats in simulation.

With `--rate 6000 --seconds 6` on two servers, both of those cases then passed three of three. There the triple load was just at the capacity, which varied from 14,600 to 22,200.
Pipelined clients got 47%, 47% and 64% of their answers within 100 ms. Alternating runs then gave 86, 100, 100, 100, 100 and 100% before this work, and 99.9, 100, 100, 50, 98 and 100% after it.
The slow runs of the new build were those at a measured capacity of 14,600, which the old build never met. The likely cause is that a fall of the capacity counts as a failover for 3 s.
A simulated load of 11,700 rows a second shows that in both builds: 48% of two seconds' scores took 100 ms before, and 32% after.

At 1x on 398 simulated servers, with a paused server and a paused coordinator, 0.0% of the scores were refused with `--noise noisy`, `wakeups` and `noisy-gateways` (seeds 7301 and 7302).
`RefusesNoBurstOfScores` passed with 36 fresh seeds. Of 8,800 fresh cases of the queue model, 5 failed, and 6 before.

### On an otherwise idle machine

912be319 ran three cases with the default options on 32 cores, three overloads each. `verify` passed after each case.

| Clients | On time, % of the passing rate | Answered within 100 ms, % | Afterwards | Passed |
|---|---|---|---|---|
| Pipelined | 139, 132, 136 | 100 | The usual latency | 3 of 3 |
| On a timer of 40 ms | Over 80, 124, 81 | 100 | About the usual latency | 3 of 3 |
| **Poisson, without pipelining** | 0 in the last two; the first figure was not kept | 2.5, 0.5, 1.1 | 2 to 4 s later, 96% still failed, with a p50 of 2 to 4 s | **0 of 3** |

The Poisson case then alternated with 622ba7d2, with one overload each. One node, probably the gateway, used 88% to 100% of a core in each, and no client over 25%. So the cluster is the cause, which was not traced.

| Build | Passing rate | On time, % | Within 100 ms, % | Failed 2 to 4 s later, % | The cores' wait for their host, s |
|---|---|---|---|---|---|
| 622ba7d2 | 14,642 | 1 | 18 | 3 | 2 |
| 912be319 | 11,473 | 1 | 8 | 14 | 40 |
| 622ba7d2 | 11,473 | 99 | 52 | 0 | 11 |
| 912be319 | 11,473 | 1 | 4 | 95 | 56 |

Both builds fail. We suspected a regression, but [the gateway's one thread was saturated](bug-many-connections-saturate-gateway.md), and the host of 912be319 was more contended.

f1dc51b3 and, where marked, 0d12206d then ran on a machine with nothing else. Each case had three overloads, and `verify` passed after each. The timer of 100 ms was not run.

| Clients | Passing rate | On time, % of it | Within 100 ms, % | Recovered within 2 s |
|---|---|---|---|---|
| Poisson, with `--gateways 4` | 14,905 | 145, 144, 149 | 100 | 3 of 3 |
| Pipelined (0d12206d) | 15,081 | 156, 150, 158 | 100 | 3 of 3 |
| Timer of 10 ms | 15,681 | 133, 142, 130 | 100 | 3 of 3 |
| Timer of 40 ms (0d12206d) | 10,360 | 114, 130, 155 | 100 | 3 of 3 |
| The same with 8 rows (0d12206d) | 13,350 | 100, 101, 121 | 100 | 3 of 3 |
| The same with one row and `timeout_ms` of 100 (0d12206d) | 10,513 | 125, 134, 166 | 100 | 3 of 3 |
| `timeout_ms` of 30 | 17,518 | 130, 133, 132 | 100 | 3 of 3 |
| 32 rows | 10,997 | 199, 206, 208 | 100, 99.8, 100 | 3 of 3 |
| 65 rows (0d12206d) | 9,598 | 233, 216, 234 | 100, 100, 99.9 | 3 of 3 |
| gRPC | 10,724 | 134, 145, 128 | 100, 99.7, 100 | **2 of 3.** One had a p50 of 19 ms afterwards, without failures; another had that before its overload. |
| gRPC on a timer of 40 ms | 5,007 | **34, 27, 22** | 99.7, **98.4**, 99.0 | **0 of 3** |
| The same after [a fix](bug-timer-keeps-parse-limit.md) (0d12206d) | 6,295 | **46, 44, 34** | **94, 94, 93** | 3 of 3 |

That fix ends the lasting refusals, but fewer answers came within 100 ms, at a rate a quarter higher. We take the remainder for the saturated thread, and did not profile it.

## Limits

- While lost capacity is still taken for a failover, the queue grows until nearly every score with a short timeout expires, although most could be served (`ScoresWithAShortTimeoutAllExpireWhileCapacityIsLost`).
  Servers would have to drop the passes that cannot finish in time. That was not tried.
- A burst that drains before the next one arrives is no overload, however long it takes. With a period of 200 ms, the triple load was 54% of the capacity, and 28% of it took over 100 ms, while
  on-time scores were 129% of the passing rate. Refusing the rest would put no further score on time, and would refuse the backlog of a stalled client too. `timeout_ms` bounds the wait (`BurstsOfASlowTimerAreAnsweredLateAndNotRefused`).
  A period of 100 ms shows it too, if the triple load is just at the capacity: 14% took over 100 ms.
- Each connection's first 64 rows do not yield, so a burst on many connections is an ordinary queue.
