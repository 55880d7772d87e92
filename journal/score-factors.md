# Factorial experiments on the score path

## Problem

On 400 machines, 1x had 0.4% to 6.5% of late scores, depending on the hosts. The simulator's gains [did not appear there](steps-on-400-machines.md#fourth-run), and
two runs in turn differ more by their hosts' drift than by most changes. So nobody knew which rules help.

## Method

An experimental build switched 17 variants on and off by the Unix second, on all machines at once. Each follows the quadratic residues modulo 103, with its own shift, so any two are
orthogonal over a run of 103 s. `bench` summed the latencies of each second, without its first 100 ms and with a cap of 60 ms. A regression with a cubic trend then gives each variant's effect, averaged over all settings of the others.
One variant did nothing, and measured -0.2 and +0.1 ms. The code was not kept.

| Run | One-core servers | Scorers in a group | Scores and training rows a second | Mean latency | Misses |
|---|---|---|---|---|---|
| A | 400 | 3 or 4 | 25,000 and 40,000 | 31 ms | 7.6% |
| B | 223 | 2 or 3 | 25,000 and 20,000 | 31 ms | 7.3% |
| C | 223 | 2 or 3 | 45,000 and 5,000 | 39 ms | 22% |

All had 40 partitions, 16 three-core gateways and 16 load machines. Four to seven gateways lost over 40% of a core to their hosts. Half of the variants were harmful, so the last two columns describe no real build.

## Effects

Cells give the change of the mean latency in ms, with a **standard error of 0.5**. Where that is over two standard errors, the change of the misses follows.

| Variant | A | B | C | Kept |
|---|---|---|---|---|
| **Two trainers of each group are candidates too** | | -3.7, -43% | -7.5, -56% | Yes |
| **The gateway polls**, for 2 ms in A and otherwise 4 | -0.9 | -1.8, -16% | -1.3, -11% | Yes |
| **No second peer** for forwarded requests | -1.5, -16% | -0.4 | +0.3 | Unless the peer's passes take under 10 ms |
| **`bench` reuses idle connections** | -0.3 | +0.1 | -0.4 | Yes, for its packets |
| Passes at 0.6 of the interval | +2.8, +79% | | | |
| Passes at 1.4 times the interval; two such variants | | +2.4, +21%; +1.8, +22% | +2.5, +26%; +2.4, +25% | |
| Each request of the last stage goes to two replicas; of the middle stage | +1.2, +22%; +1.1, +27% | | | |
| Each micro-batch also goes to a fast peer | +3.3, +63% | | | |
| Hedges after half of the lag, with twice the budget; after twice the lag | -0.1 | 0.0 | +0.3 | |
| Each gateway prefers its own replica by 40% | +1.3, +12% | | | |
| Outstanding requests hardly count in the choice of a replica | | +1.5, +28% | +0.1 | |
| Forwarding from 1.12 times the peers' duration and from 10 ms | -1.3, -27% | +0.5 | +0.4 | |
| The same peers for 12 calls, and half of the measuring passes | -0.3 | +0.1 | 0.0 | |
| Forwarding every 0.5 ms in A, and otherwise every 4 | -0.1 | +1.5, +16% | +0.5 | |
| An idle-priority thread keeps a core of the gateway busy | | +4.8, +125% | +3.0, +46% | |
| The same on load machines; `bench` polls | ; -0.8 | +0.5; +0.8 | +0.9; +0.9 | |
| Servers yield after each slice; run at nice 10 | -0.3; +0.5 | 0.0; +0.7 | -0.2; -0.4 | |
| One flush for each hop; version reads from all controllers | +0.4; -0.2 | | | |

- **We expected redundancy to cut the tail of idle servers, and every form of it lost.** Even at 1x, a message or a row more costs the gateway's network path more than it saves. We then expected fewer passes
  to win, and they lost too. The present interval is near the optimum.
- **The choice of replicas matters most.** Of 40 groups, some have all of their few scorers on slow hosts, and a trainer that answers between its slices is then faster. That is probably why
  [three scorers](large-steps.md) had raised the p50. With 3 or 4 scorers the gain should be smaller than in B, and was not measured. Nor was the cost for training, which kept up in both runs.
- Polling takes 0.6 of a core, and lowered the steal time by a fifth. Earlier single runs had shown [no gain](star-routing.md#the-gateways-cost). A second thread that polled cost more than both gained.
- On one core, a computing server delayed a relay process's slowest 1% by 4.5 ms, and by 1 ms if it yielded. That did not show on machines.
- In rotation over 64 connections, the acknowledgement of a reply is a packet of its own once the connection idles for 40 ms. On loopback, those were 700 of the 1,470 packets a second that a gateway got from its clients. On machines, whose replies took longer, reuse saved only 1% to 2% of a gateway's received packets.

## Two collapses above 1x

At 4x on 400 machines, 28% of the scores were refused and 35% late.

**Scorers saturated** while the mean server was 59% idle: a late score's last replies [waited 25 ms in servers' queues](where-the-time-goes.md). Each scorer whose replies report a mean queue delay of over 0.5 ms now adds one more
candidate, as a failed one already did. This change alone was only simulated, with servers slow enough to saturate:

```
build/bin/simulate_load --load 4 --row-scale 24 --training-load 0.1 --warmup-seconds 1 --seconds 2 --noise quiet --http-thread false --visit-ns 28 --event-loop-byte-ns 1.5 --network-byte-ns 2
```

| Seeds 1 and 2 | Refused | Misses | Busiest server's CPU |
|---|---|---|---|
| Before | 22%, 66% | 48%, 90% | 98%, 100% |
| After | 0, 0 | 0.7%, 0.8% | 61%, 54% |

With `--visit-ns 10 --noise noisy`, where nothing saturates, one seed had 2.8% misses before and 3.2% after, which is within that simulation's noise.

**The first version starved training.** Scores go first on a server, so saturated trainers lost most of their time to them, and `CommitGapSeedsTest.ScorerPaused` never drained its backlog in at least 6 of 12 seeds.
Leaving out the trainers on which scores queue cured one of three. So a gateway also uses no trainer while one of its batches has waited 1.2 s or found the backlog full. The runs above lack both rules.
With all of them and the two trainers, both seeds had 0.4% misses. **When training is behind, scores still saturate the scorers as before.**

**A slow gateway stayed in its overload.** An overloaded gateway never forwarded. At 2x, one whose host stole 1.5 cores stopped forwarding after 4 s, and refused most scores for the remaining 104. It now forwards if
its passes stay above the latency at which admission aims, since its load is then not the cause. `GatewayThatItsSlowHostOverloadsForwards` had 72% refusals before, and has none.

## Roofline, and what stands in the way

A score needs four round trips of 2 ms and under 0.1 ms of computation: **8 ms**. The seconds of run B with the two trainers and without the idle-priority thread had a mean of 26 ms, and 2.9% misses. On its five fastest gateways:

| Part | Mean ms | What would remove it |
|---|---|---|
| The three hops' first replies | 5.4 | Nothing: these are round trips |
| From there to the median replies | 1.6 | Fewer packets; a gateway's network path handles them one at a time |
| From there to the last replies | 4.4 | Quieter servers. Duplicates and earlier hedges cost as much as they save. |
| The wait for a pass | About 3.5, estimated | More passes, which cost more than that |
| The client's round trip, and its tick | About 3, estimated | Nothing |

- **A gateway or load machine on a busy host adds about 3 ms to each crossing.** In run A, the slow gateways' scores took 10 ms longer than the fast ones' although they forwarded nearly all, with four crossings. The four
  worst load machines added 6.4 ms, with two. Misses ran from 1% on the best gateway to 22% on the worst, and from 4.6% on the best load machine to 19% on the worst. A client's connection must cross both, so
  **with evenly spread requests on such hosts we see no design that passes gate 1**. Only a client that [avoids slow gateways](client-hedging.md) can.
- Half of the hops that took over 12 ms had spent over half of that time before their median reply, so no hedge to a server could have helped.
- The version read ended last in none of 567 micro-batches that took over 28 ms. But 16% of those started their pass late, probably again after a commit that the read had found first.
- Behind a queue that all gateways share, one that has detected the overload shrinks its limit until it admits almost nothing, while the others refuse nothing. At 4x, one served 10% of its requests and another all, probably for that reason. That is not fixed.
