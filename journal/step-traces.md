# Tracing steps

## Problem

Training collapsed on [noisy hosts](noisy-hosts.md), and nothing said what a step waited for. One server of 24 that ran a tenth of the time took
two thirds of the rate, and the status called it healthy and not slow: it was never silent for long enough to leave the view. `ReplicaWeights` sees only the mean time of a server's slices.

## Design

Each node that waits for several messages notes the last sender, and the time since the message before. That is the time that the wait would have saved without
that sender. The notes travel in `PassReport` and `Prepared`, and the coordinator follows them backward from the last report. No message or timer was added.

| Option | Result |
|---|---|
| Spans with timestamps from all nodes | Not built: it needs synchronized clocks and a collector. |
| The last reply's time minus the median one | Not built: with two slow servers it charges the second for the first. |
| Servers report their service time | Not built: a stalled server does not see how long a request lay in its socket. |
| A 10 ms timer on every server measures stalls | Not built: it misses links and overload, and wakes idle servers. It could serve as the probe of unused ones. |
| The gap before the last message | Chosen |

A stalled receiver would blame whoever is last. But a waiting node wakes at least every 60 ms to ping, so a gap of over 70 ms is its own `stall`.
A stall before it reads its request shows in the coordinator's round trip instead. A late delta makes its receiver's report late too, so that part is subtracted.

Known errors:

- A receiver's stall of under 70 ms can count against a sender.
- A wait for **one** sender blames nobody, since nothing shows how long the work should take. With a lone owner, a stalled link therefore counts against the member, and the owner's short stalls
  against nobody. A test that assumed several owners found this. A design with lone owners should compare them across the groups of a layer.
- A partition with more work than its peers has a steady delay. Rank servers within their group.
- Causes can overlap, so their sum may exceed the phase. A prepared attempt that is withdrawn counts as prepared.

The CPU cost of tracing was not measured.

## The record of a server

`DelayHistory` has a server's longest delay in each of its last ten measured seconds, from all waits and not only the critical path. The **tail delay** is the third longest.

- A percentile over steps would miss a pause of 300 ms each second among steps of 6 ms, which hits 1% of them.
- A maximum would punish a server for one stalled link.
- Every member of the view reports `Prepared`, so a server without duties is measured too. An evicted one keeps its record for 30 s, and is then unknown, not good.

`AttemptRunner` owns the records and plans the attempts, so it can rank by `delays_.GetTailDelay`. They are lost with the coordinator, and need three seconds of steps.

We ran 24 saturated server processes on 4 cores, twice. The slow server was named within 4 s, at 141 to 288 ms, and cleared within 10 s of the fault's end. No other was ever named.
In the second run it had 17 of the attempts' 21 seconds. Without the fault, tail delays had a median of 39 to 47 ms and a maximum of 89, from sharing cores.
A fixed limit of 50 ms would have named several, hence the factor of three over the median.

## Where a step's time goes

The simulated baseline of [noisy-hosts.md](noisy-hosts.md), in ms for each prepared attempt, as the mean of three seeds:

| | Quiet | Noisy | Noisy: waiting for one node |
|---|---|---|---|
| Rows | 17,400 | 14,300 | |
| Passes | 138 | 203 | Rows 34, forward replies 44, backward replies 39, reports 9 |
| Gradients | 9 | 29 | 22 |
| Deltas | 31 | 42 | 23 |
| Preparation | 32 | 91 | 78 |
| Commit | 5 | 6 | |
| Discarded attempts | 0 | 46 | 46 |
| Step | 217 | 422 | Also 18 of the waiting nodes' own stalls |

- Waits for single nodes, rows aside, grow from 48 to 279 ms. That is all of the difference, although the noisy steps are smaller.
- The largest is **`prepared`: waiting for the last replica to apply deltas**, which computes nothing that the step needs. We had expected evictions to lead, but they are a ninth.
- Forward replies are hedged, and still cost as much as backward ones.
- On quiet hosts, **the critical pass spends 59 ms reading its rows**, over a quarter of the step. Controllers are 46% to 62% busy in the model, and all routers ask at once. On 24 real processes it was 15 ms of 300. Check it on machines.

## Roofline

| Limit, in the cost model | Value |
|---|---|
| Serial messages: request, rows (2), six hops (12), report, `Prepare` (2), gradients, delta, `Prepared` (2) | 22 of 1.05 ms, and 5 ms to commit: **28 ms** |
| A row's CPU, in steps of 17,000 rows: visits 66 us, gradients 100, changes 160, bytes 320, messages 110 | 0.8 ms, so 35 ms for that step on 398 cores |
| The same in steps of 70,000 rows | 0.47 ms, so **850,000 rows a second** |
| The busiest server, which is 74% busy at 194,000 | 260,000 rows a second with today's roles |

A quiet step at 80,000 rows a second thus takes 3.4 times its floor of 63 ms, and a noisy one about 7 times. From 17,000 to 70,000 rows, a quiet step grows from 217 to 361 ms: **170 ms are fixed, and a row adds 2.7 us.**
So even quiet steps of 400 ms hold only about 210,000 rows a second. More needs a lower fixed time, an even load, or steps that overlap. Computing visits is under a sixth of the CPU; most is bytes and messages.

## Expected gains

Only the first and the last row are experiments. The others subtract traced waits from the noisy step, and overlap.

| Rule | Expected, alone |
|---|---|
| Size steps by marginal cost | 34,000 to 72,000 rows a second, measured with a sizer that never shrinks. Do it first. Steps stay over 450 ms. |
| Commit on two replicas | Removes most of `prepared`, and stalled deltas to followers: about 90 ms. The largest gain in time, and 10 to 30 ms on quiet hosts. |
| Few fast contributors, routers and owners | Up to 130 ms of replies, gradients, stalls and failures. But slow hosts stay members, so without the rule above `prepared` takes over part of it. Avoiding only the worst 13 is not enough: with no stall over 40 ms a step still takes 374 ms. |
| Keep finished work | The 46 ms of discarded attempts, and with cuts up to 60 ms of late passes. It gains least once fast servers are chosen, but alone covers a host that has just become slow: under random pauses, discarded attempts are the whole loss. |
| Two owners, chosen as today | 34,000 to 42,000 (31,000, 43,000, 53,000), within the seeds' spread. Waits for gradients and deltas fell from 45 to 26 ms, and the deltas took 12 ms longer. |

Together they should bring a noisy step near the quiet one, and so to about 200,000 rows a second in the model. They do not reach 400,000.
