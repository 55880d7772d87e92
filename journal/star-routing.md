# Scoring through the gateway

With relays, 400 machines missed 1.3% of scores at 1x ([slow-machines.md](slow-machines.md)). A pass had ten hops,
waited for the slowest of 40 machines at each, and could only be repeated as a whole. We had concluded that fewer
hops needed another partitioning. That was wrong: the gateway can be the only relay, which makes six hops and lets
it repeat one partition alone. An earlier trial of a single relay had failed, but on one core and without hedges.

Unless stated, each figure is one run of 3 to 9 s, as p50 / p99 in ms. The hosts' other load moves results by more
than most changes below, so only adjacent runs compare.

## The prototype

A plain socket program made three round trips to 40 one-core machines, from three hubs at once.

| Hub | Request size and pass interval | No hedge | Hedge after 7 or 8 ms |
|---|---|---|---|
| 8 cores | 6 kB, 12.5 ms | 18 / 116 | 17 / 30 |
| 4 cores | 6 kB, 12.5 ms | 17 / 86 | 16 / 27 |
| 4 cores | 16 kB, 16 ms | 18 / 60 | 19 / 30 |
| 2 cores, 22% steal time | 6 kB, 12.5 ms | 36 / 112 | 117 / 174 |

- Hedging 1% of the requests removed the servers' tail.
- A fixed hedge delay made the slow hub repeat 94% of its requests. So the delay follows the round's median
  reply, and hedges have a budget.
- The tunnel has one thread and saturated below 200 passes a second, whatever the hub's cores. So passes share
  rounds, which starts a pass every 5 ms for the packets of one every 15 ms, and gateways are many and small.

## The gateway's cost

Four gateways and 40 machines, scoring only:

| Scores a second on each gateway | Latency | Median round, fastest to slowest gateway |
|---|---|---|
| 2,100 | 24 / 41 | 4.3 to 6.1 ms |
| 4,200 | 29 / 61 | 4.8 to 8.3 ms |
| 6,250 | 37 / 78 | 7.1 to 10.2 ms |

A gateway sends 19 kB for each score. The first version filtered each of 40 payloads for each of 40 receivers.
Merging them first, and sending each request as soon as it is encoded, lowered the process's user time from
43% to 37% of a core at 4,200. Latency was no better in that run, in which steal time was higher.

Polling instead of sleeping looked useful: an idle-priority loop on the gateway's core lowered p99 from 52 and 55 to
50 and 46. Built into the event loop, it changed nothing on 400 machines (25 / 57 both ways), and was reverted.
Keeping every core busy raised p50 by 10 ms.

## Slow gateways

On 400 machines with 21 gateways, p50 was 23 to 25 ms at every load from 1x to 2.5x, but 0.6% to 3.7% of scores
missed. Five to eight gateways had 20% to 45% steal time and rounds of 6 to 9 ms, against 4.5 on the others. Which
ones changed from minute to minute. A load generator that prefers fast gateways would hide this, but would ease
the benchmark and help no client that does not. So a slow gateway now delegates its passes.

| Code, with 16 gateways | Load | Seconds | Latency | Misses | Worst window |
|---|---|---|---|---|---|
| Delegation; the five slowest of the 21 machines removed | 1.5x | 9 | 25 / 42 | 0.17% | |
| The same | 2x | 9 | 26 / 45 | 0.28% | |
| The same | 2.5x | 9 | 27 / 49 | 0.78% | |
| The same | 3x scoring, 2x training | 9 | 29 / 54 | 1.8% | |
| The same, with both pauses | 2x | 300 | 27 / 50 | 0.90% | 4.5% |
| The same | 1.5x | 300 | 26 / 51 | 1.03% | 3.3% |
| And commit notices | 1.5x | about 80, then stopped | 26 / 50 | about 1% | 3.2% |
| And the three changes below | 1.5x | 300 | 26 / 46 | 0.39% | 1.7% |

The first row has two changes, whose gains were not separated. In the first long run at 1.5x one gateway had 81% steal
time and one load generator 48%; later runs used another machine for that generator.

A version read that found a new step repeated the passes that had started meanwhile, several times a second. The
coordinator now announces each commit to the gateways. We estimated that this would halve the misses, and could not
measure a gain.

The last row's changes were also made together. A delegating gateway had run a pass of its own every 50 ms to measure
itself, which kept it over half busy; it is now every 250 ms. A round goes to its slowest servers first. And hedges
start at 1.3 times the median instead of 1.4.

## What an independent check found

A separate check tried slow stages, deep networks and large requests. `tests/simulation/star_routing_test.cc` and
`tests/protocol/round_runner_test.cc` have the regression tests.

| Defect | Cause | Fix |
|---|---|---|
| A stage of over 1 s never completed. | A late round restarted its passes. | The round is resent, and continues. |
| With 100 layers, scores were refused. | The round interval, hedge budget and delegation timeouts assumed three stages. | They scale with the depth. |
| Concurrent large requests all timed out. | Their passes took turns at each stage. | Servers run them in the order of their start. |
| A delegated pass delayed by 6 s caused 600 declined rounds. | The servers had freed its version. | The receiver ignores a delayed pass. |

Two costs remain:

- On 120 layers at 6 x 5, a single client's score takes 79 ms, against 48 to 56 before star routing. We have not found
  why. With 16 clients it takes 185 ms, against 334 to 385.
- On 18 partitions, requests of 1,000 rows cost a gateway 32 us a row, against 8 before.

## What stands between this and 4x

- Five minutes without one bad window. Every failed run had steal time on gateways, whose machines have several
  cores; the median one-core server had 1%. Even 1x failed once, with 1.19%.
- The gateways' bytes, from about 2.5x. At 4x each of 16 would send 120 MB a second, and its rounds would take 9 ms.
- Training, from about 2.5x, where five trainers of each group did 104,000 rows a second. One replica alone reached
  21,000 with its median server 43% busy, so the slowest server and the step's barriers are the limit.
  Passes of 500 rows and the grid were no better than 1,000 rows with relays.

Four trainers and two scorers on 6 x 6 were far worse than three and three, since the scorers saturated. So half of a
group trains at most. The count is fixed with star routing, where more scorers would not help.

## Other widths

Star routing was measured at 6 and at 40 partitions. The limit of 64 is an estimate: a round's time grows with the
partitions, and a relay's with their square root. Up to 5 partitions a direct exchange has one hop, and narrow layouts
with few replicas usually share one machine, where a single gateway thread would have to carry every byte.
