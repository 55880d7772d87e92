# Admission by measured queue delay

## Problem

The controller of [overload.md](overload.md) (last in 07fa548) saw only latencies. It inferred a base latency from requests that found little in flight,
and a capacity from the throughput, with 28 constants and synchronized probes of all gateways. Both estimates followed from the limit that they set.

- On the full network it refused 74% of 25,000 scores a second, while servers used 0.7 of their 8 cores. Training had raised the latency, and no refusal could lower it.
- On 400 machines it refused 43% of 200,000 scores a second, and overreacted to stalls.
- Its tests had ten expected failures, for single seeds or sets of them.

The benchmark counts a refusal as a miss, so a refusal helps only if it shortens a queue.

## Design

**Measure the queue.** A server reports how long each request waited behind others of its class (`QueueMeter`). A stall delays the reading of a request, so it adds nothing.
The gateway adds its own wait for a pass. The base latency is then a subtraction, which holds whatever other gateways send, so the probes are gone.

**An overload is a queue that grows** (`OverloadDetector`). Counting starts with the first answers that waited, and compares the offered work with the served work.
After a stall that difference is negative from the first answer on, so no capacity needs to be known. Three things are forgiven:

| Forgiven | Because |
|---|---|
| The longest gap between answers | It may be a second stall. |
| A load up to the recent peak throughput, for 2.5 s | A paused server takes capacity away for 2 s. |
| What did not arrive during a gap between requests | A stalled client or gateway delivers it in a burst. |

The limit in an overload, the connections' shares and the refusal of very late requests are as before.

[admission.md](admission.md) had rejected servers' reports, because they miss a saturated link or gateway. `LinkQueueMeter` covers that: a queue there delays even
the fastest of a pass's replies, and noise does not.

## Options and wrong guesses

Figures are failures of `admission_controller_test.cc`, which runs 64 cases of each scenario, unless they name another test.

| Variant | Result |
|---|---|
| A server reports only the wait | Rejected by reasoning. With three passes on three servers nothing waits, and a pass's own service time grows with the limit, which then grows with it. So the service time counts too, times the square of the busy share. |
| An integrator that steers the queue delay to a target | Rejected by reasoning. Gateways have different targets, so the one with the lowest would starve. |
| Every rise of the fastest round trip is a queue | A delay that drifts by a third held the limit down: 6% to 8% of a passing load refused after an overload. The link now counts only from half of the latency target on, and then for the rest of the overload. |
| The link counts only if it has most of the queue delay when the overload starts | On 398 simulated servers, most of it was then in the gateway. The link's queue became base latency, which rose to 350 ms with the limit. |
| A false overload of the link ends when the limit reaches its minimum | One of 4,050 fresh cases entered one, and was refused for 4 s. It now ends when the throughput has halved, and without a queue the limit returns to the peak throughput. |
| An overload ends after 200 ms without a queue | At 5% over the capacity the queue comes and goes: 29 failures, with 5% to 24% late. It takes 1 s. |
| The peak is the maximum of the averaged throughput alone | It lags a starting load: 13 failures on slow hosts. The drain rate counts too, while there is no queue. |
| The totals run from the first queued answer on | Requests of 64 rows always queue a little, so a passing load saved up spare capacity, and hid an overload for 250 ms: 5% to 6% slow in `FirstSecondTest`. They restart while answers are on time. |
| After an overload, any growth resumes it | The first interval of a draining queue can grow by chance: 1 failure. It needs 100 ms. |

**A hidden dependency.** The batcher lengthened its interval when the base latency exceeded the target. The old estimate included queue delay at light loads, and so
made passes larger for a server that was short of time for messages. `HalfPowerLossTest` showed that.

## The HTTP thread

Training bodies were parsed inline without a bound, so an iteration grew with the number of producers, and every score waited for it.
Refusing batches would fail the training gate, and a priority cannot be given before a request is read. So batches beyond 128 KiB in one iteration go to the background parser, which pauses their connection.

`ParseLimiter` took every idle gap for a stall, so a thread with little load refused nothing in the first 8 s of an overload. The grace period now follows the thread's busy share.

Refusing a pipelining producer's batches before parsing, for 100 ms after a refusal, was built and dropped. It also refused batches that the cluster would have taken.
The flood came from `bench`, which now shrinks its window on 429. Together, the two cut the refusals of 60,000 offered rows a second from 13,295 to 3,519, and the scores' p99 from 25 to 11 ms, in one run each.

## Results

[failures.md](../docs/failures.md#overload) has three runs on real processes. The old controller had one run, just before the first of them. The new build also has the other changes of that hour, among them
the [fix for shared inputs](bug-large-values-become-live-class.md), which affects single rows most. The gains were not measured one by one.

| Case | On time, % of the passing rate: before | After |
|---|---|---|
| Single rows | 75 | 147 |
| 64 rows | 147 | 120 |
| 200 rows | 102 | 96 |
| `timeout_ms` of 20 | 77 | 99 |
| Scores that missed beside a flood of batches | 99.8% | 1.1% |

`simulate_load --training-load 0.1`, one seed of 2 or 3 s: at `--load 4` nothing was refused on quiet or noisy hosts. At `--load 24` the gateways' links saturate; 173,000 of 600,000 scores a second were on time, and 91% had
a reply within 100 ms. That run allowed a queue of 0.3 of the base latency, which is now 0.2.

## A stall of the clients ended an overload

The cases that missed 99% of answers within 100 ms had a few bursts of 150 ms, and nothing in between. We suspected the training steps. A log of every update showed a gap of 60 ms in the
arrivals instead. It counted as spare capacity and ended the overload. The requests of that gap then came at once and were all admitted, and as work that a stalled client owed, they delayed the next
detection by 130 ms. Now only the gaps that are too short for a stall count as spare capacity. A gap of over 200 ms still ends the overload, but owes nothing.

The test is `StallOfTheClientsDoesNotEndAnOverload`. Requests of 200 rows have another cause: eight may arrive together by chance, so detection takes about 150 ms.

## Limits

- With saturated links, the base latency is itself near the target, so about half of the admitted scores are late.

- A load that resumes within 2 s of a gap looks like a stalled client. If it is an overload, it is detected only after the missing work has arrived.
- A network whose least delay rises by more than the base latency while the load rises looks like a saturated link.
- Nothing measures a queue in the links of only some servers.
