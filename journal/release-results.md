# Results of the release

These are the figures of 69dee94 and the commits before it, as its manual gave them. They predate the placement by layer and the
single router. [performance.md](../docs/performance.md) has the current ones.

## One machine

```sh
bench/main-job 1    # 5 minutes with TLS and both pauses, then verify; about 50 GB of memory
```

The layout is 6 partitions x 3 replicas with two threads a server, one gateway and three controllers. This page uses two
virtual machines, each with 32 vCPUs of AMD EPYC. Machine A (family 25, no AVX-512) ran only the cluster and the load
generator, and gave this section's figures. Machine B (family 26) ran other work too.

**1x passed three of three 5-minute runs, with little margin. 1.25x failed, so the goal of 2x is missed.** Each run had a
new cluster and 5 s of warm-up. No score was refused, and `verify` checked all 19.8 million rows of each in 65 to 69 s.

| Score p50 / p99 / p99.9, ms | Worst window's misses | Acknowledgement p99 | Longest version gap | Log loss / logistic regression's |
|---|---|---|---|---|
| 10.0 / 20.5 / 32.3 | 0.05% | 0.79 s | 492 ms | 0.10009 / 0.10098 |
| 10.2 / 20.0 / 32.8 | 0.15% | 0.79 s | 620 ms | 0.10092 / 0.10099 |
| 11.0 / 22.5 / 33.8 | 0 | 1.57 s | 768 ms | 0.10032 / 0.10065 |

1x takes 22.4 to 23.6 cores, 50 GB of memory and 480 to 490 MB/s of loopback traffic. In the third run the vCPUs waited
for the host 2% of the time. The second passed gate 5 by only 0.07%.

These short runs were not verified. **1x failed two of three 15-second runs**, which have both pauses and little time to
drain their backlog.

| Load | Runs | Result |
|---|---|---|
| 1x: `DURATION=15 bench/main-job 1 1.25` | 3 | The backlog grew by 65, 109 and 321 batches, against a limit of about 100. Scoring passed |
| 1.25x, for 12 or 15 s | 7 | All failed gate 2, with 39,000 to 42,000 of 50,000 rows a second. One also failed gate 1, with 3.1% misses |
| 4 x 3: `SERVERS=12 THREADS=4 DURATION=12 bench/main-job 1.25` | 3 | All failed gate 2, with 43,000 to 46,000 rows a second. Scoring passed |
| Scoring only, 10 s, no pauses | 1 | 100,000 a second passed, with a p99 of 19 ms; 115,000 failed |
| Training only, 10 s, no pauses | 1 | 70,000 rows a second passed; 80,000 failed |
| 40 x 3, with an earlier, slower engine: `SERVERS=120 THREADS=1 DURATION=10 bench/main-job 0.1 0.25` | 1 | 0.25x passed, with a p99 of 42 ms; no higher load was tried |

The tag `baseline` (8 x 3) failed 0.6x in three of three 15-second runs on this machine.
[one-machine.md](one-machine.md#results-by-commit) has the runs of earlier commits, failures included.

## Roofline

Cache misses and instructions set the limit. These are estimates for 8 x 3, summed over all servers.
They multiply the counts in [kernel-tiles.md](kernel-tiles.md) and
[step-costs.md](step-costs.md) by the unit costs there and in [benchmark.md](peers.md#hardware-limits),
which come from machine B.

| Resource | One score | One training row |
|---|---|---|
| Cache misses, with nothing cached | 44 us | 50 us |
| Instructions | 56 us | 60 us |
| Loopback TLS, at about 3 and 6 kB | 6 us | 12 us |
| Messages | about 200 for each pass | about 400 for each pass of 500 rows |
| Serial network hops | 6 | about 15 for each step |
| Serial syncs | none | one for each step; the log's overlaps the passes |
| CPU floor: misses overlapped with instructions, or not | 62 or 106 us | 72 or 122 us |
| Server CPU measured on A, with only this kind of load and an earlier, slower engine | 185 us | 350 us |

At the higher floor, 28 cores of servers would carry 3.7x. [one-machine.md](one-machine.md) accounts for
the measured time.

## Other operations

```sh
bench/timings.py cluster examples/small.toml 3000 3000    # scores and training rows a second
bench/timings.py cluster examples/stand-in.toml 4000 6000 # about 30 GB of memory
bench/timings.py cluster examples/wide.toml 300 400 --partitions 4 --replicas 1 --max-rows 5000
bench/timings.py file transactions.csv TX_FRAUD
```

Each column is one verified run with TLS and one thread a server. All processes shared 5 cores of machine B, whose other
work kept the load average between 14 and 75. Repeated runs differed by up to a factor of 3. "Dense" is the stand-in with
`dense_neurons = 32`.

| Network | Small | Stand-in | Stand-in | Dense | Wide |
|---|---|---|---|---|---|
| Partitions x replicas | 2 x 2 | 2 x 2 | 4 x 1 | 4 x 1 | 4 x 1 |
| Load: scores / training rows a second | 3,000 / 3,000 | 4,000 / 6,000 | 4,000 / 6,000 | 3,000 / 4,500 | 300 / 400 |
| Visited connections in a row | 14,700 | 13,600 | 13,500 | 15,000 | 108,000 |
| Server CPU for a score / a training row, us | 121 / 320 | 98 / 213 | 144 / 211 | 208 / 321 | 1,622 / 1,979 |
| Gateway CPU for the same, us | 36 / 11 | 23 / 7 | 25 / 7 | 37 / 9 | 276 / 55 |
| Idle: score 1 / 100 / 10,000 rows, median ms | 3.3 / 10 / 613 | 1.9 / 9 / 682 | 2.7 / 9 / 423 | 4.1 / 15 / 588 | 4.8 / 46 / 2,027 |
| Idle: train on the same, median ms | 14 / 38 / 1,750 | 9 / 29 / 1,512 | 10 / 22 / 692 | 11 / 34 / 1,246 | 17 / 79 / 3,438 |
| `neurocut up`, s | 1.2 | 33 | 19 | 19 | 15 |
| Longest checkpoint, from its commit, s | 0.4 | 2.3 | 1.3 | 1.5 | 0.8 |
| Checkpoint writes, MB/s | 3 | 10 | 8 | 14 | 4 |
| Rejoin with an empty disk under load, s | 3.9 | 43 | | | |
| Healthy after all servers are killed, s | 4.2 | 38 | 21 | 31 | 22 |
| Of that, replaying the log, s | 3.3 | 4.1 | 2.7 | 4.8 | 2.0 |
| `neurocut verify`: rows / s | 487,000 / 12 | 1,171,000 / 31 | 745,000 / 36 | 463,000 / 25 | 50,000 / 25 |

- The largest wide request has 5,000 rows, because 10,000 exceed the body limit. The largest batches ran as one pass
  in these runs; [Large batches](#large-batches) has the figures for several passes.
- CPU figures come from one kind of load alone, and include the fixed cost of passes and steps, which dominates the
  gateway's at these rates. At 2x, on a network with a fan-out of 1, one gateway used 1.0 cores.
- Start-up and rejoin follow the partition's size: at 2 x 2, one thread [generates](generator.md#loading-a-partition)
  773 million connections, which took 32 of the 43 s. That layout misses the target of 30 s.
- A short `verify` mostly generates the network. [Verification](verification.md#speed-of-the-reference) has the rate of a long one.

The file commands ran on the drafted model at 2 x 2, with the two data sets of [model.md](../docs/model.md). Figures are seconds, with
the command's own CPU seconds in parentheses. `train` waits for one small step at a time, unless `--max-rows-in-flight` is raised.

| File | `draft` | `inspect --sample` | `train` | `score` |
|---|---|---|---|---|
| Sales reports, 15,732 rows | 0.08 | 0.18 | 4.0 (0.1) | 0.5 (0.1) |
| Card payments, 1,754,155 rows | 5.0 | 0.25 | 199 (4.8) | 47 (3.6) |

## Score latency by stage

These are ranges over the three 5-minute runs at 1x on machine A, with warm-up and pauses. They are interpolated from the
buckets of the gateway's `neurocut_score_stage_seconds`. The version read and the pass overlap, and percentiles do not add up.

| Stage | Ends when | p50, ms | p99, ms |
|---|---|---|---|
| `parse` | The received body is parsed and encoded | under 0.005 | 0.02 |
| `queue` | The gateway's event loop has the request | 0.16 to 0.18 | 1.8 to 2.0 |
| `batching` | Its micro-batch is cut | 1.6 | 4.8 |
| `version_read` | A majority of controllers has answered, counted from the cut | 0.58 to 0.66 | 2.5 to 3.4 |
| `pass` | The logits are complete, counted from the cut | 6.6 to 7.3 | 14.9 to 17.8 |
| `reply` | The HTTP thread writes the response, after the connection's earlier ones | 0.31 to 0.36 | 1.9 to 2.3 |

The pass is about two thirds of the median [at the client](#one-machine), which adds the load generator's 1 ms tick, TLS,
HTTP headers and both sockets.

## Large batches

All trainers share a large batch, but nothing commits meanwhile, so [keep batches small](../docs/api.md#train).

```sh
bench/timings.py batch MODEL.toml 10000 --partitions 2 --replicas 3
```

This sends five batches in turn during 50 scores a second. The models are `examples/stand-in.toml` and
`examples/wide.toml` with `neurons = 2_000_000`. Two runs each, on 6 shared cores of machine B at a load average of 10 to 20:

| Batch | Partitions x replicas | Median acknowledgement, ms | Scores refused as stale |
|---|---|---|---|
| 10,000 stand-in rows | 2 x 3 | 691 and 733 | 0 |
| 10,000 stand-in rows | 4 x 1 | 613 and 578 | 0 |
| 5,000 wide rows | 2 x 3 | 2,053 and 2,524 | 47 of 843 and 96 of 825 |
| 5,000 wide rows | 4 x 1 | 2,354 and 2,205 | 70 of 924 and 32 of 833 |

## Method on many machines

Each server has a one-core virtual machine with 4 GiB, on shared AMD EPYC hosts. Traffic goes through a
user-space tunnel: a round trip takes about 2 ms, and a message about 0.25 ms of CPU. A real network is far
cheaper. Machines differ by up to a factor of two, and the hosts' other load changes from minute to minute.

Every cluster ran the stand-in from the archive, set up by `init` as in [operations.md](../docs/operations.md#deploy),
with TLS, tokens and checkpoints. `bench` ran on further machines, as in
[benchmark.md](../docs/benchmark.md#several-processes-or-machines), with 4 to 15 s of warm-up. `verify` passed on every run in
the tables.

## 400 servers

The layout is 40 partitions x 10 replicas. Five controllers and 16 gateways had three cores each, 63 in all. The gateways
were the 16 of 21 machines with the least steal time in a first trial.

**1x passed one of two five-minute runs; the other exceeded the 1% limit in one burst. The goal of 4x is not met.**
Every run had both pauses, refused no score, and passed gates 2, 4 and 5. The last two rows are from earlier code.

| Load | Score p50 / p99 / p99.9, ms | Misses | Worst window | Acknowledgement p99 | Longest commit gap | Gate 1 |
|---|---|---|---|---|---|---|
| 1x | 22 / 37 / 45 | 0.03% | 0.26% | 1.0 s | 0.64 s | **passed** |
| 1x | 25 / 43 / 55 | 0.21% | 1.19% | 1.1 s | 0.76 s | failed |
| 1.5x | 26 / 46 / 58 | 0.39% | 1.7% | 1.2 s | 0.89 s | failed |
| 1.5x | 26 / 51 / 70 | 1.03% | 3.3% | 1.1 s | 0.85 s | failed |
| 2x | 27 / 50 / 65 | 0.90% | 4.5% | 1.1 s | 0.70 s | failed |

Steps took 0.2 to 0.3 s on average. Misses follow the steal time on the gateways' machines more than the load. The
highest rates of either kind alone were not measured; a 9-second trial passed with 62,500 scores and 100,000 training
rows a second together. [star-routing.md](star-routing.md) has that trial, a stopped run, and the bottlenecks.

Fewer replicas make each pass wider. These are single 10-second runs on the same machines, just after a start, and
both failed gates 1 and 2:

| Partitions x replicas | Load | Answered scores, p50 / p99 | Training rows a second |
|---|---|---|---|
| 133 x 3 | 0.25x | 117 / 492 ms | 9,600 of 10,000 |
| 400 x 1 | 0.1x | 377 / 1,245 ms; 4% refused | 2,000 of 4,000 |

## Smaller clusters

| Machines | Partitions x replicas | Gateways | Load | Seconds | Pauses | p50 / p99 ms | Worst window | Acknowledgement p99 | Gate 1 |
|---|---|---|---|---|---|---|---|---|---|
| 45 | 6 x 6 | 4 | 0.5x | 60 | both | 19 / 45 | 1.15% | 0.6 s | failed |
| 45 | 6 x 6 | 4 | 0.7x | 60 | both | 19 / 63 | 6.0% | 1.6 s | failed |
| 128 | 40 x 3 | 5 | 0.1x | 15 | none | 22 / 46 | 0.52% | 0.4 s | passed |
| 128 | 40 x 3 | 5 | 0.25x | 15 | none | 24 / 50 | 1.3% | 0.4 s | failed |
| 128 | 40 x 3 | 5 | 0.4x | 15 | none | 24 / 52 | 1.5% | 0.6 s | failed |

Their steps took 0.1 to 0.2 s. On 128 machines the misses come every 2 s, when the tunnel sends keepalives to every
peer; it does not do so above 256 machines.

## Where the time goes

Medians for each role: percent of one core for the machine and for the process, and MB a second sent.

| Role | 6 x 6 at 0.5x | 40 x 3 at 0.1x | 40 x 10 at 1x |
|---|---|---|---|
| Server | 42, 27, 7 | 20, 7, under 1 | 23, 11, 2 |
| Gateway | 91, 31, 21 | 132, 36, 12 | 122, 36, 32 |
| Controller | 53, 12, under 1 | 50, 11, under 1 | 100, 22, 2 |

A server used 2.5 GB with 6 partitions and 0.51 GB with 40. TLS took 5% of the servers' busy time, and the tunnel 26%,
in a `perf` profile of a 6 x 6 cluster that scored over the grid. Nodes refuse to run across machines without TLS, so
its cost does not come from a second run.

## Faults

Single runs on 40 x 10 at 1x. A power loss drops unsynced writes.

| Fault | Misses | Longest commit gap | Recovery |
|---|---|---|---|
| Busiest server, then the coordinator, paused for 2 s | Within the first table | There too | The server was in the view 0.3 s after it resumed; another controller took over in 0.3 s |
| Half of the clocks moved by an hour, both ways | 0.2% | 0.6 s | None needed |
| The coordinator's disk limited to 100 operations and 5 MiB a second | 0.1% | 0.8 s | None needed |
| 40 servers, a controller and a gateway cut off for 15 s | 1.0%, with 94 failed requests | 1.4 s | Every server in the view 9 s after the end |
| A trainer's machine destroyed, and replaced a minute later | 1.5%, none refused | 1.3 s | In the view 9.7 s after its start with an empty disk |
| Power loss on 200 servers, two controllers and six gateways, restarted after 4 s | 30% for 15 s, over a quarter of them refused | 1.2 s | Under 1% of misses 16 s after the loss |
| Power loss on every machine, before star routing | All for 28 s | 29 s | Scores 21 s after the restart |

On 6 x 6, scores returned 32 s after the restart from a power loss on every machine, half of it for loading the network.

## A network ten times larger

`examples/large.toml` has 200 million neurons and 15.5 billion connections. It ran as 44 x 3 on 132 such
servers, with three controllers and four gateways. The hosts file overstated their memory, since `init` requires 30% of slack.

| Measure | Result |
|---|---|
| First start | 55 s until every server was in the view; the median server loaded in 40 s |
| Memory of a server | 3.5 GB under load |
| Passing load | None. For 40 s at 0.1x with both pauses, p50 was 25 ms, p99 60 ms and the worst window 3.6%, with misses every 2 s. Gate 2 passed at 0.25x too. |
| An incremental checkpoint | About 1 MB and 0.2 s on one server, in an earlier run |
| Rejoin with an empty disk | 45 s: 39 to load, and 6 to copy and check the digest |
| Scores after a power loss | 67 s after the restart |
