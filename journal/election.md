# Pre-vote and connectivity

The [view policy](view-policy.md) has since replaced the count of gateways and the rule for groups.

## The problem

The election looked only at one link: a controller that did not hear the coordinator claimed the next epoch, and a
coordinator kept the role while it heard a majority. The [checker](partial-partitions.md#what-remained) showed that one partly
faulty zone could then stop training until the fault ended. Writing `election_test.cc` showed one more case: a
coordinator that is cut off from one whole group, but not from most servers, never resigned.

## Results

`SCENARIO_SEED_COUNT=10 simulation_test --gtest_filter='*ElectionTest*'` runs each fault for 20 s, with 3 and with 5
controllers: 20 runs. A run counts as stopped if at most 5 batches were acknowledged in its last 10 s.

| Fault | Stopped before | After | Takeovers before | After |
|---|---|---|---|---|
| The coordinator and its successor are cut off from each other | 0 | 0 | 3 to 4 | 0 |
| The coordinator reaches no healthy gateway | 20 | 0 | 0 | 1 |
| The coordinator is cut off from one group | 20 | 0 | 0 | 1 |
| Its zone has the link stalls of packet loss, and pauses | 13 | 0 | 8 to 12 | 1 |
| Each node of its zone loses half of its links | 5 | 0 | 0 to 19 | 1 to 2 |

The first three rows each exercise one [rule](#the-rules-as-of-dd71d737). In the last two the rules were not measured apart.
The longest commit gaps after a paused, killed or cut-off coordinator stayed the same to the millisecond, over 10 seeds.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How to collect pre-votes | A flag in each heartbeat, set 50 ms before the first candidate needs it | A request and a reply, which add a round trip to each takeover. Not built. |
| How to protect a working coordinator | The pre-vote alone | The earlier rule, which waited if the register showed over five unheard commits. It worked only with short steps, so the first version of the test above passed without a fix. |
| How to count gateways | Up to a majority | All of them. A faulty zone's controller often reaches its own gateway as well, and so beat the healthy ones; it then lost the role for its servers. This gave up to 12 takeovers in the last row, and up to 4 in the fourth. The demotion for 30 s came with the same change. |
| How to detect packet loss | A link is unstable for 10 s after a silence of 500 ms, which takes two lost transmissions in a row | A moving average of silent peers. Healthy controllers have lossy links into the faulty zone too, so noise would move the role between them. Not built. |

## Real processes, and a second cause

Both runs of `run_local.py` that had timed out then passed, once each, on 3 saturated cores. But round 8 of seed 19 still
trained nothing for 59 s, with one healthy coordinator and commit gaps of up to 20 s. The lossy zone's seven servers returned to
the view between attempts faster than the attempts removed them.

A removed server's delay therefore starts at the next commit, so the view only shrinks within a step, unless a group becomes empty. In one
repeat, on less busy cores, that round took 8 s and its longest commit gap was 2.1 s. The simulation of packet loss shows little of this
effect: its fewest batches rose from 19 to 58, and its mean stayed the same.

## What remains

- A gateway that cannot reach the coordinator needs a [relay](bug-gateway-without-coordinator-trains-nothing.md) for its batches.
- With two gateways, a coordinator that reaches only the faulty one ties with a controller that reaches only the healthy one.
- Connectivity counts only what arrives. TCP stalls in both directions when one is cut, but the simulation's one-way cuts do not.

## The rules as of dd71d737

A controller claims an epoch when the coordinator's heartbeats time out, and waits longer for each controller ahead
of it. It also needs a **pre-vote**: a majority must report in their heartbeats that they do not hear the coordinator
either. So one broken link causes no takeover.

Heartbeats also carry each controller's **connectivity**, which is compared in this order:

1. Its own disk works, and it has two-way links to a majority of controllers with working disks.
2. That has held for some time.
3. The view policy covers every partition, and then the number of gateways that it serves.
4. It reaches at least half of each group.
5. The reports of at least half of the servers reach it without repeated gaps.

A candidate waits longer if another is better connected, and the coordinator resigns if that lasts.
