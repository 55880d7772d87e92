# Where the time goes on 400 machines

## The runs

8c5944b2 ran the stand-in on 400 one-core servers, as 22 + 13 + 5 partitions, with 16 gateways and 5 controllers of three cores, and 16 load machines.
The build also held two experiments, which were off in these runs. Each load ran **once**, for 20 to 25 s, without pauses. `verify` was not run.
The hosts were among the worse that we have had: at 1x, 113 servers and 10 gateways lost over 10% of their time. [The scripts](../docs/benchmark.md#several-processes-or-machines) print every table.

| Offered | Scores a second | Score p50 / p99, ms | Misses | Rows trained a second |
|---|---|---|---|---|
| 1x | 25,000 | 30 / 72 | 6.5% | 39,400 |
| 4x | 71,500 admitted | 49 / 164 of those | 63% | 60,000 at the gateway, 49,000 acknowledged |
| Scores alone | 25,000 | 26 / 63 | 3.6% | |
| 160,000 rows, just after 4x | 400 | 18 / 65 | 1.8% | 16,300 |

## The table

Times are means, in ms. A step's count from its start. Its participants are the passes (134 at 1x), then the servers, and then the groups.
A cell of three numbers says when **half / 90% / the last** had finished.

| | 1x | Long tail | 4x | Long tail |
|---|---|---|---|---|
| **A step: time taken; limit** | **347; 30** for 13,900 rows | | **814; 37** for 52,000 rows | |
| Rows read | 8 / 19 / 53 | 33 | 15 / 47 / 236 | 189 |
| Forward, stage 0 | 39 / 57 / 100 | 43 | 105 / 176 / 323 | 147 |
| Forward, stage 1 | 64 / 91 / 138 | 47 | 149 / 228 / 364 | 136 |
| Forward, stage 2 | 80 / 109 / 157 | 48 | 189 / 282 / 395 | 113 |
| Backward, all stages | 107 / 146 / 207 | 61 | 238 / 330 / 443 | 113 |
| Passes reported | 118 / 158 / 221 | **63** | 264 / 363 / 471 | **108** |
| `Prepare` sent, for the last time | 229 | | 565 | |
| Gradients at their owners | 234 / 242 / 260 | 18 | 574 / 588 / 641 | 53 |
| Deltas at the members | 241 / 254 / 285 | 31 | 589 / 612 / 686 | 74 |
| Groups prepared | 273 / 299 / 331 | **32** | 653 / 715 / 789 | **74** |
| Committed | 347 | | 814 | |
| **Servers' time, %** | | | | |
| Computing | 11 | | 18 | |
| Sending: the kernel and the tunnel | 14 | | 17 | |
| Waiting for the disk | 0.02 | | 0.02 | |
| Waiting for the host (steal time) | 8 | | 7 | |
| Waiting for a message | **68** | | **59** | |
| The same five for gateways | 8, 27, 0.2, 17, 48 | | 12, 29, 0.1, 10, 49 | |
| The same five for controllers | 8, 33, 7, 17, 35 | | 11, 30, 1, 16, 42 | |
| **Why the last were last**: a step's waits for one node | 120 | | 269 | |
| A slower machine: over 10% of steal time; a slower CPU | **90**; 6 | | **173**; 15 | |
| More work: 1.3 times its stage's median visits or bytes | 12 | | 21 | |
| A fault: it left the view | 0 | | 37 | |
| None of these, controllers included | 11 | | 23 | |

| A score, in ms | 1x, typical | 1x, slowest | 4x, typical | 4x, slow |
|---|---|---|---|---|
| **At the client: time taken; limit** | **30; 8** (p50) | **72; 8** (p99) | **49; 8** (p50) | **164; 8** (p99) |
| The traced band, and its share | Under 30: 79% | From 50: 1.6% | 30 to 50: 38% | From 50: 37% |
| Inside the gateway | 21.8 | 59.4 | 39.3 | 74.8 |
| Its queues: input, batching, wait for the pass, reply | 3.2 | 9.5 | 5.7 | 10.1 |
| The version read, beyond the pass | 0.01 | 0 | 0.02 | 0 |
| At a peer, for a forwarded score; their share | 22; 38% | 54; 37% | 39; 10% | 69; 14% |
| Otherwise, the replies of stage 0 | 3.1 / 4.1 / 6.0 | 9.2 / 11.5 / 16.0 | 3.8 / 4.9 / 6.8 | 5.2 / 6.8 / 9.8 |
| Stage 1 | 3.0 / 4.0 / 5.1 | 9.1 / 11.6 / 16.6 | 4.1 / 6.3 / 14.2 | 5.6 / 8.5 / 24.2 |
| Stage 2, whose fifth reply is also its 90% | 3.1 / 4.7 | 8.8 / 13.2 | 4.8 / 10.8 | 6.3 / 28.3 |
| The three last replies: sending | 0.8 | 1.4 | 1.3 | 1.8 |
| In transit, with socket buffers and the wait before a hedge | **12.5** | **40.7** | 19.6 | **32.6** |
| In the server's queue | 1.1 | 2.0 | 8.8 | **25.4** |
| Computing | 1.4 | 1.5 | 2.1 | 2.6 |

## How the limits were counted

- **A score** needs four round trips: the client's, and one for each stage. The fastest TCP connects took 1.7 to 2.3 ms, so that is **8 ms**. Its computation adds under 0.1.
- **A step** needs [22 messages in series](step-traces.md#roofline), of 1 ms each, and about 5 ms to commit. A row needs 75 us of memory accesses and arithmetic: [53 forward](pass-cpu.md#roofline)
  and [22 for the rest](step-costs.md#roofline), both estimated on other machines. Spread over 400 cores, that adds 3 ms at 1x and 10 at 4x. The tunnel's CPU time for today's messages would add 20 ms at 1x.

So a typical score takes **3.7 times** its limit, and a step **12 times**. Neither is within twice the limit.

| Measured cost | A score | A training row |
|---|---|---|
| Found as | Scores alone, minus an idle run | 1x, minus scores alone |
| CPU on servers: the process; the tunnel | 500; 340 us | 690; 580 us |
| CPU on gateways: the process; the tunnel | 180; 330 us | Too small to resolve |
| Sent by servers | 3.1 kB in 1.6 packets | 14 kB in 3.2 packets |
| Sent by gateways | 11.6 kB in 2.7 packets | Too small to resolve |
| Written to servers' disks | | 6.4 kB |

An idle server uses 8% of its core, and an idle controller 28% of its three. At the costs of 1x, perfectly even servers without steal time would saturate at about 290,000 rows a second. Larger steps cost less for each row.

## What stands in the way

1. **Machines mostly wait, and they wait for hosts.** 76% of a step's waits for single servers were for the 28% with over 10% of steal time. The longest-awaited ones already had only a quarter to all of their
   group's median visits, so less work does not help them: each message to them is late. A pass's six hops add up to 43 ms at their median replies, and to 100 ms at their last.
   Ending both barriers at 90% would save 95 ms of 347. A server's steal time in the idle run predicted that at 1x, with a correlation of 0.64.
2. **A slow coordinator causes repeated work.** The training-only run made 43,000 visits for each applied row, where about 13,500 are needed. It discarded 7 of 31 attempts, and its steps had only 13,500 rows.
   No fault was injected, but the coordinator removed 42, 215 and 115 servers at a time for unanswered pings, and split a step as too slow. Its own host was the likely cause: it had 38% of steal time
   and 1,300 TCP retransmissions, against 7% and 200 at 1x. It sends 8,400 packets a second at any of these loads.
3. **At 1x, a slow score is a slow gateway or load machine.** Even the median reply of its hops takes 9 ms instead of 3, while servers hold the last one for about 1 ms. Gateways with up to 5% of steal time traced
   at most 0.7% of late scores, and those from 20% traced 2.4% to 3.8%. Clients saw 6.5% against the gateways' 1.6%, and three load machines with over 40% of steal time had 43% of the misses.
4. **At 4x, scores queue on a few servers.** With scores alone, the median group's busiest replica made 65% of its visits, and two made 96%. At 4x three servers were at most 20% idle, and the mean one 59%.
   Hedges and duplicated forwarding raise a score's visits to 22,700.

## After the changes

ba347910 has the changes to [scores](score-factors.md) and [steps](slow-hosts-in-steps.md) that followed from this table. It ran on other machines, of which 87 servers and 6 gateways lost over 10% of their time.
So the tables show where the time goes now, and **not what the changes gained**. 1x ran for 300 s with both pauses, and training alone for 20 s. A cluster of 1,000 machines was not available.

| | 1x | Long tail | Training alone, 160,000 rows offered | Long tail |
|---|---|---|---|---|
| **A step: time taken; limit** | **358; 30** for 14,600 rows | | **714; 36** for 48,000 rows | |
| Rows read | 8 / 15 / 27 | 12 | 11 / 23 / 63 | 40 |
| Forward, stage 0 | 43 / 66 / 88 | 21 | 90 / 146 / 199 | 52 |
| Forward, stage 1 | 68 / 98 / 124 | 27 | 148 / 211 / 259 | 48 |
| Forward, stage 2 | 97 / 154 / 188 | 35 | 214 / 348 / 431 | 83 |
| Backward, all stages | 121 / 179 / 219 | 40 | 248 / 384 / 471 | 87 |
| Passes reported | 131 / 189 / 231 | **42** | 269 / 399 / 489 | **90** |
| Gradients at their owners | 239 / 244 / 265 | 20 | 502 / 515 / 556 | 40 |
| Deltas at the members | 246 / 257 / 291 | 34 | 515 / 543 / 610 | 67 |
| Groups prepared | 283 / 312 / 341 | **29** | 578 / 633 / 697 | **64** |
| Servers' time, %: computing; sending; disk; steal time; waiting for a message | 11; 13; 0; 7; **70** | | 11; 11; 0; 8; **72** | |
| A step's waits for one node | 154 | | 310 | |
| Of those: steal time; a slower CPU; more work; a controller or none of these | **78**; 12; 33; 31 | | **174**; 8; **121**; 7 | |

| A score at 1x, in ms | Typical | Slowest |
|---|---|---|
| **At the client: time taken; limit** | **23; 8** (p50) | **74; 8** (p99) |
| The traced band, and its share | Under 30: 93% | From 50: 0.75% |
| Inside the gateway; forwarded to a peer | 18.5; 47% | 68; 83% |
| Otherwise, the replies of stage 0 | 2.7 / 3.6 / 4.8 | 13 / 17 / 23 |
| Stage 1 | 2.6 / 3.4 / 4.2 | 13 / 16 / 20 |
| Stage 2 | 2.7 / 3.7 | 10 / 14 |
| The three last replies: in transit; in the server's queue; computing | **10.6**; 0.3; 1.2 | **52.5**; 0.5; 2.5 |

A typical score takes 2.9 times its limit, and a step still 12 times. Where the work stopped, these stand in the way:

- **Scores: the client's and the gateway's own hosts.** Four fifths of the late scores were not late inside their gateway, and most of the others had been forwarded by a slow one. No rule of the cluster reaches those crossings.
- **Steps: the last stage, and stages that take turns.** In training alone, the last stage's hop took 21 ms at its median reply and 75 at its last. One group there was awaited most often: one of its trainers had 36% of steal time,
  and another 4.5 times the stage's median visits, since a router has links to only three trainers. Even those two were idle for about 40% of the time, because a stage works only during its part of a step, and nothing overlaps the preparation.
  More replicas for the last stage and a cut at a deadline are the next things to measure.

## 622ba7d2 and 912be319 side by side

Two runs of 50 s at 1x, in turn on the same machines ([all runs](late-scores.md#results)). The hosts were quieter than above. A step of 912be319 starts every 400 ms, and one of 622ba7d2 at once, so the steps differ in size.

| | 622ba7d2 | Long tail | 912be319 | Long tail |
|---|---|---|---|---|
| **A step: time taken; limit** | **144; 28** for 5,900 rows in 56 passes | | **199; 30** for 16,100 rows in 40 passes | |
| Rows read | 7 / 11 / 15 | 3 | 5 / 10 / 15 | 5 |
| Forward, all stages | 40 / 51 / 60 | 8 | 67 / 83 / 97 | 14 |
| Passes reported | 62 / 75 / 86 | 11 | 91 / 109 / 127 | 18 |
| Deltas at the members | 94 / 99 / 116 | 17 | 136 / 142 / 166 | 24 |
| Groups prepared | 109 / 117 / 130 | 14 | 155 / 165 / 188 | 23 |
| Servers' time, %: computing; sending; disk; steal time; waiting for a message | 10; 15; 0; 3; **73** | | 8; 11; 0; 3; **80** | |
| Packets a second from all servers; from all controllers | 226,000; 25,000 | | 149,000; 20,000 | |
| A step's waits for one node | 48 | | 70 | |
| Of those: steal time; a slower CPU; more work; a controller or none of these | 15; 2; **22**; 9 | | 18; 7; **30**; 15 | |

| A score, in ms | 622ba7d2, typical | Slowest | 912be319, typical | Slowest |
|---|---|---|---|---|
| **At the client: time taken; limit** | **17.9; 8** (p50) | **52; 8** (p99) | **16.4; 8** (p50) | **43; 8** (p99) |
| A bare echo beside it | 2 to 3 | 16 | 2 to 3 | 13 |
| The traced band, and its share | Under 30: 97% | From 50: 0.29% | Under 30: 99% | From 50: 0.09% |
| Inside the gateway; forwarded to a peer | 15.2; 41% | 80; 82% | 13.8; 29% | 67; 49% |
| Otherwise, the median / last reply of stage 0 | 2.4 / 4.0 | 23 / 43 | 2.4 / 3.8 | 18 / 21 |
| Stage 1 | 2.2 / 3.6 | 22 / 46 | 2.1 / 3.3 | 15 / 19 |
| Stage 2 | 2.2 / 3.0 | 17 / 19 | 2.1 / 2.8 | 10 / 11 |
| The three last replies: in transit; in the server's queue; computing | **9.0**; 0.2; 0.9 | **104**; 0.3; 1.8 | **8.5**; 0.3; 0.6 | **48**; 0.2; 0.9 |

A typical score takes twice its limit, and a step 6.6 times. Three quarters of the late scores were not late inside their gateway. [Late scores](late-scores.md#what-stands-in-the-way) says what stands in the way.

## What the measurements cannot show

- The shares of CPU time cover the whole run, with scores, and not only each step's first 90%. Steps ran without a gap, and their two long tails are 27% of a step at 1x. So even if no work fell into the tails, servers
  were idle for over half of the rest. The shares come from timer ticks, and add up to 101%.
- Passes that are dispatched late or repeated count from the step's start too. That is probably the tail of "rows read" at 4x, since the critical pass waited only 18 ms for its rows.
- A member that has not reported by the commit is missing from the quantiles, and a server's times lack the transit of its request.
- A node gets the first reason that applies, in the order fault, steal time, work and CPU. Steal time also rises with a machine's own work. Waits can overlap.
- The gateways' bands of latency replace percentiles, and start when a request has been read. They omit refused scores.

## How it is measured

Routers note when half and 90% of each hop's replies had come, and the coordinator adds its own dispatch times to their traces, so no clocks are compared. Gateways split the reply at each quantile with
the times that servers already sent. No message or timer was added, and the CPU cost was not measured. The capture script sleeps between samples of `/proc`, and wrote under 1 kB for a server and 12 kB for a gateway.

Histograms for each phase were not built: they would mix the steps, while the long tail is a difference within one step.
