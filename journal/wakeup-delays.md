# Wakeup delays on the gateways' hosts

## Problem

On 400 machines, 2x had 3.8% misses in its worst window, where e6a0ecc had 1.4% ([steps-on-400-machines.md](steps-on-400-machines.md)). The simulator's `noisy` hosts gave 0.2%,
and the gateways' own traces showed far fewer misses than the clients. So neither could direct the work.

## What the same measurements show

We read that run's metrics, usage files and histories again.

- **The two builds had different hosts.** At 2x, the gateways' highest steal times were 154%, 148%, 78%, 57% and 54% of a core, and during e6a0ecc's run 82%, 70% and 50%. One of the
  two worst had 6% six minutes later. At similar steal times, the gateways' own histograms favour the new build: 0.11% and 0.25% late at 57% and 54%, against 0.60% at 82%.
  That does not prove a gain, but the run shows no regression either.
- **The extra bytes are probably the second peer.** 7 of the 16 gateways sent so little that they forwarded most requests, and each forwarded row is scored twice while the peers are fast.
- **Steal time is a delay of each wakeup, not a stall of the machine.** The worst gateway had 154% of steal time beside 74% of work, on three cores. Its hand-off from the HTTP thread to the event
  loop took 1.4 ms in the mean, and the one back 1.7 ms: 41% over 1 ms, 8% over 5 ms and 2% over 10 ms. On the best sampled gateway both together took 0.7 ms.
- A forwarded score needs about twelve such wakeups: of the host's network thread, the tunnel and our threads, for two crossings in each direction. The trace covers only
  seven. That gateway saw 3% of its scores late. If the two worst caused the clients' misses, they had about 14%.
- **Load machines have the same hosts.** The ten best had 2.0% misses at 2x and the worst had 9.4%, so they added 0.6 points to the mean. At 4x they added 1.1, which alone fails the gate.
- Machines with several cores suffer more. Steal time divided by working time had a median of 0.02 to 0.06 on the one-core servers, 0.06 to 0.15 on gateways and 0.14 to 0.36 on load machines.
  Their 90th percentiles were 0.2 to 0.3, 0.5 to 2.1 and 1.0 to 2.0.
- The p99 of 120 ms beside training alone came mostly from one second with 60% late scores. The other 19 had none to 5.5%.

## The model

In the profile `wakeups`, a thread that was idle starts after a log-normal delay. Its mean is 0.1 ms on the median host and 1.6 to 1.9 ms on the worst tenth. The host's network thread is a further
stage in each direction. In all profiles, clients' requests and replies now pass the network thread and an HTTP thread, and cost CPU time. Load machines have no delays.

```
build/bin/simulate_load --load 2 --row-scale 12 --training-load 0.05 --warmup-seconds 2 --seconds 3 --noise wakeups --event-loop-byte-ns 2 --network-byte-ns 1.5
```

The byte costs follow from one gateway's CPU time at 1x and 4x. The delays and those costs were fitted, so this table is no test. Cells have p50 / p99 in ms and the misses, for one seed.

| | 1x | 2x | 4x |
|---|---|---|---|
| The best load machines | 18 / 47, 0.7% | 21 / 57, 2.0% | 24 / 64, 3.1% |
| `wakeups` | 19 / 54, 1.7% | 20 / 56, 1.9% | 24 / 64, 2.8% |
| A first fit, which kept the cost model's stalls and link delays beside the new delays | 23 / 53, 1.7% | 25 / 56, 2.4% | 27 / 61, 3.7% |
| `noisy`, before this change | | 22 / 41, 0.2% | |

Nearly all of the model's misses are on its two worst gateways. So **a run of 3 s varies by about a quarter** with any change, and the seed decides how many gateways are bad.
1x and 4x had row scales of 8 and 24. Everything below is simulated, with little training. With the full training load, the first fit had 7.2% misses at 4x against 4.1%.

## HTTP on the event loop

Two of the twelve wakeups are ours. `--http-thread false` removes them:

| Misses, seeds 1 to 3 | With an HTTP thread | On the event loop |
|---|---|---|
| 1x | 1.7%, 3.7%, 3.1% | 0.8%, 2.3%, 2.5% |
| 2x, one seed | 2.3% | 1.5% |
| 4x | 3.3%, 7.9%, 5.9% | 2.3%, 5.5%, 3.8% |
| 7x, one seed | 5.8% | 4.6% |

The p99 fell by 2 to 10 ms, and the busiest event loop went from 54% to 60% busy at 4x. **That is a third fewer misses, and does not pass gate 1.**

The cost is capacity: the gateway has one thread where it had three. With few partitions HTTP is most of a gateway's work, and on a shared host its thread uses idle cores.
So only a gateway with its own host does this, with one thread, or with up to three and at least 16 partitions. We did not time it on real processes.

## One-core gateways in front of larger ones

On one core, the tunnel and the event loop need no wakeup between them either, which leaves about six. But such a machine routes passes slowly. So 19 one-core gateways took
the clients, and ten larger ones without clients ran the passes: `--gateways 29 --one-core-gateways 19 --client-gateways 19`. Three of the 19 have the worst hosts. One seed each:

| Choice of peers | Misses at 1x | 2x | 4x |
|---|---|---|---|
| As it was (first fit) | 40% | | 82% |
| Idle gateways measure an empty pass, a one-core gateway's passes count twice, and peers are drawn with a weight of duration^-4 | 0.74% | | 9.9% |
| The faster half in turn, without those over 1.3 times its median; an overloaded one-core gateway still forwards | 1.6% to 2.1% | 2.1% to 2.8% | 4.2% to 5.6% |
| **And a one-core gateway that forwards accepts no requests; its passes count three times** | 1.1% | 1.5% | 3.6% |
| For comparison: 16 larger gateways that serve on the event loop | 0.9% | 1.2% to 1.5% | 2.4% |

- The old rule never used a gateway without clients, which had no pass duration to report.
- We expected measured durations alone to separate the two kinds. They do not: an idle one-core gateway's single pass is faster than a loaded larger one's. So the core count is an input.
- An overloaded gateway never forwards. One of the one-core gateways so stayed in its overload, and had most of the 9.9%.
- The weighted draw was worse among equal gateways, with 2.4% against 1.9% at 2x and 3.7% against 2.8% at 4x, since it concentrated the load. It was dropped.
- We expected a clear gain, and **got a tie up to 2x and a loss at 4x**. The fewer routers have larger passes, which take back what the wakeups save.

The model gives both kinds of machine the same hosts, and the measurements above suggest that one-core machines get better ones. The one-core gateways on quiet hosts had at most 1% misses at 4x.
So the rule is kept, and `init` does not choose this layout. It changes nothing in a cluster without one-core gateways, except that a peer far slower than the median target is left out.

## Not kept

At 2x, against 2.4% in the first fit or 1.5% in the last:

| Variant | Misses | |
|---|---|---|
| A pass after 0.4 of a pass's duration | 2.1% | A third more packets, near the tunnel's limit |
| No second peer | 3.2% | It saves 23% of the requests' bytes, which matches the measured fifth |
| A second peer at any load; forwarding from 1.1 times the peers' duration | 2.4%; 2.5% | |
| Hedges twice as early | 2.8% | |
| 12 or 24 gateways | 2.6%; 2.3% | |
| Forwarding every 0.5 ms (last fit) | 1.1% | Within the noise. The measured wait is only 0.7 ms, and real clients would cause up to twice the messages. |

Rejected by reasoning: passing a stage's results from server to server saves a link delay for each stage, but takes 286 messages between the first two stages, and cannot be hedged.
A relay server saves no hop, and [lost on machines](many-machines.md#scoring). Neither would help a gateway that already forwards.

## What remains

A client's connection crosses its gateway's host twice, whatever the cluster does. With evenly spread requests and an eighth of the gateways on such hosts, we see no design that holds 1% at 4x, or a p99 of 36 ms.
A client that hedges or prefers fast gateways avoids those hosts. The bytes for each score are unchanged.
