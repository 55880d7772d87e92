# A cost model for the simulator

## Problem

Every routing decision so far needed hundreds of machines, whose other load moved results by more than most changes
([star-routing.md](star-routing.md)). The simulator already ran 400 servers, but a message was free and every slice took
the same time, so it could not tell two designs apart.

## Values

All were derived from earlier measurements and fixed before the first run. None was tuned to its results. The comparison below
is still not independent for CPU shares and p50, since the first five rows come from the same kind of cluster.

| Cost | Value | Derived from |
|---|---|---|
| A message, at each end | 12 us on the event loop and 25 on the network thread | A gateway used 122% of a core, 36% in its process, for about 15,000 messages a second. |
| Waking an idle core | 60 us | A server, which wakes for every request, paid about 0.1 ms a message, far more than a gateway. |
| A byte, at each end | 3 + 4 ns | 14 ns for both ends ([step-costs.md](step-costs.md)) |
| A link's delay | 0.7 to 1.4 ms | Round trips of 2 to 2.5 ms |
| Speeds and stalls | A factor of 2; 2 to 32 ms once a second | 0.8% of responses were over 4 ms late ([slow-machines.md](slow-machines.md)). |
| A visit | 10 ns | 137 us for 13,500 visits on 40 partitions, a prototype's figure. It became 5 ns with the router, whose kernel takes about 60 us ([pass-payloads.md](pass-payloads.md)). |
| A gradient sum | 200 ns | 41 us a row for the backward pass, coding and update, and an estimate of 200 sums |
| A change | 40 ns | 5 us to prepare a row's 125 changes |
| A dial | 8 ms, and 1 ms of CPU at each end | A guess: three round trips and a TLS handshake |

## Comparison with 400 machines

The machines ran the release, 69dee94. The simulator ran e021228, which has the same routing, with the `simulate_load` of
10fe85b before its placement options were added. Both had 40 x 10 servers, 16 gateways and 5 controllers. Each figure is
one run; the simulated ones have seed 1 and measure 3 to 6 s. Latencies are p50 / p99 in ms.

| Load | Measure | Machines | Simulated |
|---|---|---|---|
| 1x | Latency | 22 / 36, 22 / 37 and 25 / 43 | 19 / 34 |
| | Misses | 0.03% and 0.21% | 0.07% |
| | Step | 200 to 300 ms | 167 ms |
| | CPU of the median server, gateway and controller | 23%, 122%, 100% | 14%, 116%, 64% |
| | Their MB a second | 2, 32, 2 | 1.9, 23, 1.5 |
| 1x; a server and the coordinator pause | Misses; acknowledgement p99; commit gap | 0.03%; 1.0 s; 0.64 s | 0.04%; 0.94 s; 0.55 s |
| 2x | Latency; misses | 26 / 46 and 27 / 50; up to 0.5%, and 0.9% | 22 / 43; 0.42% |
| 100,000 scores a second alone | p50; misses | 36; 13% | 29; **3.6%** |
| 120,000 training rows a second | Acknowledgement p99 | 1.3 s | 0.86 s |
| 160,000 training rows a second | | Failed, at 154,000 | **Carried**, with a p99 of 1.4 s |
| 25,000 scores and 20,000 rows; 200 servers lose power | The next second's misses | 75%, late by up to 1 s | 73%, by up to 0.7 s |
| The same; 64 servers are cut off (80 simulated) | Late scores | 3,700, by up to 300 ms | 4,700, by up to 220 ms |
| 0.4x on 40 x 3, with 5 gateways | Latency; worst window | 24 / 52; 1.5% | 20 / 35; **0.13%** |

So the model ranks the loads correctly and reproduces the faults, but is optimistic: by about 15% in p50, and by more near
saturation. It passes three loads that failed on machines, 2x for five minutes among them. Its misses, and their likely causes, none of which was tested:

- No machine has a minute of 20% to 45% steal time, which caused every failed window at 1x and 1.5x.
- The tunnel's keepalives, which caused the misses on 128 machines, are absent. So are its retransmission timeouts.
- Client requests, HTTP, etcd and disk jobs use no CPU, and a gateway's bytes exclude its clients' and all framing.

## Fitting into one process

Ten replicas of the stand-in need 160 GB, and 2x took about 60 CPU seconds for each simulated second.

| Option | Result |
|---|---|
| 200,000 neurons in the stand-in's proportions | 152 CPU seconds for 5 simulated ones at 1x. A profile of the first 50 showed only loading. |
| Generating each partition once for all replicas, 50,000 neurons, and ending once every request has its reply | 77 s together. A row still has 12,900 visits. |
| Charging each simulated row as several | Chosen; see below. |
| Fewer inputs and active neurons in each row | Not built: the bytes that each row costs on each partition would not shrink with them. |
| Charging the CPU time that the simulator itself uses | Not built: runs would not be reproducible, and 400 servers share one cache. |

The row scale, at 2x:

| Scale | Latency | Gateway MB/s | Step | Changes a second | Simulated seconds | CPU seconds |
|---|---|---|---|---|---|---|
| 1 | 21 / 43 | 45 | 167 ms | 61 million | 3 | 183 |
| 10 | 22 / 43 | 47 | 500 ms | 111 million | 5 | 58 |
| 20 | 23 / 47 | 48 | 500 ms | 125 million | 3 | 33 |

Scoring hardly depends on it, but training does. Fewer rows share fewer parameters, so gradients and changes are overstated
by about a factor of two. And that routing cut a step into passes of 1,000 simulated rows, so a trainer had one large pass
where it should have overlapped three. The training rows of the comparison, at scales of 5 to 10, may thus agree partly because
two errors cancel.

## The router on the layer placement

Commit 0b3ef0b, which divides `Tuning`'s pass sizes by the row scale. There were 22 + 13 + 5 partitions of 9, 10 and 14
replicas, 16 gateways and 5 controllers. Single runs of 2 s, not compared with machines. CPU is the median / the maximum.

| Load | Row scale | Latency | Misses | Acknowledgement p99 | Longest step | Server CPU | Gateway's network core | CPU seconds |
|---|---|---|---|---|---|---|---|---|
| 1x | 4 | 17 / 36 | 0.07% | 0.3 s | 146 ms | 12% / 36% | 53% / 65% | 55 |
| 4x | 8 | 20 / 48 | 0.8% | 0.7 s | 352 ms | 20% / 77% | 66% / 78% | 93 |
| 4x | 16 | 22 / 52 | 1.4% | 1.1 s | 429 ms | 19% / 76% | 65% / 80% | 59 |
| 8x | 16 | 55 / 1,384 | 58% | 143,000 of 320,000 rows a second | 444 ms | 24% / 78% | 99% / saturated | 109 |

The first two items were measured a few commits earlier, before new models had `max_active`.

- **Scoring is limited by the gateways' messages.** At 8x without training, passes reach `max_scoring_pass_size` and so start more
  often. Raising it from 160 to 512 lowered a gateway's messages from 7,400 to 4,500 a second, and misses from 20% to 2.5%.
- **Training is limited in the passes**, while the median server is mostly idle. Prepare to commit takes 80 to 130 ms of a
  step's 400. With a quarter of the gradient and change costs and no scores, 211,000 rows a second were applied; with 188 routers
  instead of 64, 226,000. The busiest servers were slow trainers of the last stage that also routed, so we expected more
  replicas there to help. Groups of 8, 10 and 18 then gave 228,000, which leaves the cause open.
- **Refused batches use the gateways' bytes.** At 8x, segments took 502 MB a second, five times the offered rows, since every
  resent batch is written again. These clients resend after 100 ms, without a backoff.

The small model is barely trained, and its last layer had about a third of the changes, against 4% in a prototype's count on
the trained stand-in. So it overstates that stage's share of training.

## The model as of dd71d737

Several `--noise` profiles or seeds print only tables, with each step's
[phases and delays](../docs/operations.md#what-delays-steps). `noisy` has the [steal times of shared hosts](noisy-hosts.md), and stalled links.
`wakeups` instead delays each [wakeup of a thread](wakeup-delays.md) on the gateways' and controllers' hosts, which fits the measured scores better.

`--help` lists the faults. A cluster has recovered from one
once it serves scores and commits with every server in the view; loading the network takes almost no simulated time.

The costs are `ClusterOptions::costs`, which other runs leave unset. The defaults, in `tests/simulation/cost_model.h`, describe
the virtual machines of [performance.md](../docs/performance.md). A message queues for four threads:

```
event loop -> network thread -> dial, if the link is closed -> link delay -> network thread -> event loop
```

Each thread is charged for the message and its bytes. A server's two threads share one core, and other nodes have a core
for each. The event loop is also charged for the visits, gradients and changes in `Node::GetWorkCounters`, so a faster kernel
needs a lower `--visit-ns`. Machines differ in speed, and stall for some milliseconds at random.

The model is a small copy of the stand-in with nearly as many visits in a row. Each simulated row is charged as `--row-scale`
rows, in work and in payload bytes, and passes have that many times fewer rows. That overstates a step's gradients and changes, and makes slices longer; `--row-scale 1`
avoids both, and takes minutes.

Client requests, etcd and disk jobs are charged no CPU time.
