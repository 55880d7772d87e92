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

In the profile `wakeups`, a thread that was idle starts after a log-normal delay. Its mean is 0.1 ms on the median host and 1.4 to 1.6 ms on the worst tenth. The host's network thread is a further
stage in each direction. In all profiles, clients' requests and replies now pass the network thread and an HTTP thread, and cost CPU time. Load machines have no delays.

```
build/bin/simulate_load --load 2 --row-scale 12 --training-load 0.05 --warmup-seconds 2 --seconds 3 --noise wakeups --event-loop-byte-ns 2 --network-byte-ns 1.5
```

The byte costs follow from one gateway's CPU time at 1x and 4x. The delays and those costs were fitted, so this table is no test. Cells have p50 / p99 in ms and the misses, for one seed.

| | 1x | 2x | 4x |
|---|---|---|---|
| The best load machines | 18 / 47, 0.7% | 21 / 57, 2.0% | 24 / 64, 3.1% |
| `wakeups` | 23 / 53, 1.7% | 25 / 56, 2.4% | 27 / 61, 3.7% |
| `noisy`, before this change | | 22 / 41, 0.2% | |
