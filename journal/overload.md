# Refusing only where it helps

[queue-delay.md](queue-delay.md) has since replaced the estimates of the base latency and of the capacity, and the probes.

## Problem

The controller of [admission.md](admission.md) (last in 661032b) had four faults.

- On 400 machines, gateways refused 21% to 80% of a load that the cluster could carry, and their passes got no faster.
- At 160,000 scores a second on the small model it once refused nothing, while every score was late.
- Beside one flooding connection, 1.7% to 3.9% of the other scores missed. Beside batches of 10,000 rows, up to 23% did.
- "99% answered or refused within 100 ms" held in some runs only.

[failures.md](../docs/failures.md#overload) has the results. The real runs below are single ones, on ten cores of a machine whose
other work moved the cluster's capacity between 19,000 and 53,000 scores a second.

## Latency without a queue

The limit was the drain rate times an allowed latency. If passes take longer than that without any queue, a lower limit lowers the
drain rate, and so the limit again. The base latency should have stopped this, but it was the minimum of noisy samples, and was measured
only below 32 rows in flight. The capacity estimate then followed the throttled throughput, so the overload never ended.

Now the capacity is a decaying maximum. The work that it drains in 0.4 of the target is a lower bound of the limit, and answers below
that bound measure the base latency. The loop that adapted the latency share is gone.

The refused share of a load at 70% of the capacity, in `NoisyNetworkTest`'s queue model, as the mean of 20 seeds:

| Mean delay, ms | Seconds 2 to 32: before | After | 1 to 12 s after a real overload: before | After | First 2 s: before | After |
|---|---|---|---|---|---|---|
| 20 | 6.8% | 0.0% | 6.2% | 0.0% | 10% | 2% |
| 30 | 45% | 0.0% | 70% | 0.0% | 28% | 4% |
| 40 | 65% | 0.1% | 77% | 0.0% | 48% | 7% |
| 60 | 73% | 4.2% | 87% | 0.3% | 60% | 35% |

"After" is a draft of 5fb756e. These variants failed:

| Variant | Result |
|---|---|
| The drain rate as the work ahead of an answer, divided by its latency | One answer that overtook the queue raised the maximum tenfold, and 8% to 21% of 64-row requests were answered in time. It now counts the work that was served during the wait. |
| A base latency that falls as fast as it rises | Noise pulled it down: 35% refused at 40 ms. |
| Lateness alone restarts a recent overload | 2% to 7% refused after an overload. |
| A lower bound of the limit above the bound for measuring the base latency | The base latency was never measured, and most of a passing load was refused. |
| Starting an overload after one late interval, or by the queue's length | Refusals behind stalls. |

## Gateways that share a queue

With that change, 16 gateways on 400 servers fell from about 100,000 on-time scores a second to 3,000 within 7 s of overload. The queue
model reproduced it: a gateway at its lower bound takes the others' queue for the base latency, allows 1.375 times as much, and so pushes the
others to their bound. No local measurement tells that queue from a slow network.

So in an overload of over 2 s, all gateways drop to their bound for 200 ms every 2 s, by the clock of the committed records, and measure the base
latency only then. A rise needs two probes, because a stall in one caused seconds of late answers.

In the model, at 300,000 offered and a capacity of 110,000, on-time scores after 10 s rose from under 6,000 a second to about 105,000. **This has not run on many machines.**
The cost falls on a base latency near the target: at a mean delay of 40 ms, 1% of the passing load before and after an overload is refused, in place of under 0.3%.

## One flooding connection

The others missed during the 70 ms until the overload was detected, and no earlier detection kept stalls free of refusals. So the flood is
queued and not refused: other requests overtake those of a dominant connection in the gateway, and it gets half of the window of passes.
Misses fell from 3.0% in 5 s to 0.6% and 0 in 8 s.

## Answers within 100 ms

| Cause | Change | Gain |
|---|---|---|
| The allowance for bursts was 16 requests, or 100 ms of 65-row requests | Two standard deviations | Simulated first second, worst of 12 seeds: from 18% slow to 6% |
| A large request counted as unqueued, so the base latency and the limit drifted up | Its own size counts | Simulated on-time rows a second: from 6,500 to 8,500 |
| Passes that start just before the detection | An overloaded gateway refuses what is unanswered at 1.6 times the target | From 5 failures in 50 simulated runs to 0 in 100, measured together with the first variant below |

Weighting a replica's outstanding requests by their cube, and dividing its latency by their count, did not remove the tail of
`LargerTargetAllowsALongerQueue`, and were not kept. That test still failed for 3 of 20 other seeds, each with about one late pass.

## A saturated HTTP thread

One thread parses about 110,000 scores a second. Beyond that the queue is in the socket buffers, and a refusal by admission
control comes after the parsing, so it saves nothing. Our second guess, the event loop's queue, was wrong: that thread was a third busy.

`ParseLimiter` refuses before parsing. With one HTTP thread, and 110,000 scores a second added to 55,000:

| Variant | Admitted scores of the added load: p50 / p99, ms |
|---|---|
| No limiter | 176 / 516 |
| A gap between two scores counts as a stall, which suspends the limiter. Writing responses probably made such gaps. | 320 / 819 |
| Only time without CPU counts as a stall; 7.5 ms of parsing in an iteration | 72 / 131 |
| 3.5 ms | 47 / 111 |
| The final version, on a quieter machine that served 158,000 a second | 33 / 80 |

## Long iterations of a server or gateway

A timer sampled the stack whenever an event loop had run for 6 ms without polling.

| Where | Longest, ms | Outcome |
|---|---|---|
| Rehashing a gradient table | 109 | It now grows in slices, which removed the misses beside large batches |
| One layer of one row with input values of 1,000 | 46 | Remains |
| `OldLines::CopyLines` and `GradientTable::CollectGradients`, probably page faults | 40 and 21 | Remain |

A backfill made scores miss only in the 0.2 s after it opened its 400 connections. The likely cause is that the kernel waits for an RCU grace period whenever it doubles
the descriptor table. Growing the table at start-up removed those misses.

## Limits

- A stall in the first 0.3 s of a load looks like an overload, since no capacity is known yet. With recurring stalls and a base latency of 40 ms,
  refusals then went on for up to 12 s.
- A load within about 1.3 times the capacity was late for up to 3 s before anything was refused ([since fixed](bug-slight-overload-refused-late.md)). At 63,000 rows a second offered and about 54,000 served,
  4% of single rows and 20% of 64-row or 65-row requests took over 100 ms. Bulk scoring has since stopped waiting for a failover, which was not measured at that load.
- `ParseLimiter` does nothing for a few connections, whose reads are too short to delay others.

## Demanding clients beside live scores

`bench/faults/overload.py` measured these, three runs each, with 1 partition on a busy machine.
Beside 400 connections that send batches as fast as they are answered, 1.1%, 1.4% and 0.7% of 5,000 scores a second missed.

The next table has 3 replicas and 7 cores for the other processes. Its first row had 12,000 live scores a second, on a580aa4. The others had 10,500, on 4d18704.

| One client beside live scores | Its thousand rows a second | Misses of the live scores, % |
|---|---|---|
| 72,000 single rows a second on one connection | 32, 26, 29 | 0, 0.06, 0 |
| `neurocut score` | 26, 43, 28 | 0, 0, 0 |
| Requests of 5,000 rows on 2 connections, of which 6 in 179 timed out | 12, 47, 28 | 0, 0, 0 |
| Rows with input values of 1,000 on 8 connections | 0.8, 1.3, 1.0 | 0, 0, 0 |
| A batch of 1,000 such rows. It gets 413, and delays other batches by seconds. | | 0, 0, 0.16 |
| Batches of 10,000 rows on 4 connections | 10, 12, 9 | 0, 0, 0 |
| A backfill on 400 connections; no batch of the live producer is refused | 8, 10, 6 | 0, 0, 0 |
| 4,000 pipelined `GET /metrics` and 4,000 producer queries a second | | 0, 0, 0 |
