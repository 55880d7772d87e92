# Admission and scheduling

## Problem

No client may make others' scores late, and an overload must be refused early, for any request size and timeout. Yet
nothing may be refused at a passing load, even behind a stall of 1.5 s. The first controller (below) counted rows, saw only
small requests, and took half a second to react. With 65 rows in each request, an overload served 0 to 8 rows a second.

## Design

[overload.md](overload.md) records the later changes, which removed the adaptive latency share.

Two questions are kept apart.

- **Would this request be late?** Each answer pairs its latency with the work that was in flight when it arrived. Their
  ratio is the capacity from the first queued answer on, with no lag. The limit is that rate times 0.6 to 0.9 of the target.
- **Is this an overload?** Only if answers are late and the offered work has outrun the estimated capacity. The estimate
  is 1.3 times the throughput, and falls to the throughput while answers are late or refused.

Considered and not built: CoDel alone, which refuses behind every stall; and queue delays reported by servers, which miss a
saturated gateway or network.

## What each change gained

Simulated: `tests/scoring/overload_test.cc`, 3 servers with a capacity of about 11,000 rows a second. Real:
`bench/faults/overload.py`, on shared cores whose capacity varied from 18,000 to 35,000. All are single runs.

| Change | Case | Before | After |
|---|---|---|---|
| Passes shrink to a third of the limit, together with a smooth share for connections | Simulated 3x: p50 of the added load | 45 ms | 29 ms |
| Only timely work leaves the gateway, and the rest is shed when an overload starts | The same: p99 | 211 ms | 66 ms |
| A dominant connection gets half of the limit | Simulated: others' misses over 3.5 s | 5.9% | 1.9%, at half its throughput |
| Servers learn of empty steps, so a large batch is not overdue | Simulated: misses beside batches of 4,000 rows | 10.9% | 0 |
| A long slice counts as several. Those of costly rows took 8 to 40 ms, and 75% of a server | Real: misses beside a costly batch | 61% | 0.43% |
| Bulk passes have their own replica selector | Real: rows a second in large requests | 2,500 and 3,750 | 6,500 |
| The pass interval grows on a cluster that misses the target when idle | Commit gap scenarios | 450 ms, and bulk requests expired | No refusal in 30 seeds |

## Failures and limits

- **A fixed latency share latched.** With an idle latency of 31 ms, noise in the drain rate kept refusing 40% of a passing
  load. The rate is now smoothed, and the share grows while under 0.5% are late.
- **Saved slices for bulk scoring** did not stop its expiry on a slow cluster; too many live passes were the cause.
- **An equal share for overdue training,** instead of four to one, showed no clear gain, and was not kept.
- **A slight overload looks like a failover.** Losing a third of the capacity for 2 s must cause no refusal, so a load within
  1.3 times the capacity may go undetected for 2.5 s. Before that bound existed, three real runs with 64 or 65 rows answered
  only 44% to 61% within 100 ms. Four runs with a bound of 2 s gave 99.7% or more, but may have been detected sooner by chance.
- **A saturated cluster with slow steps misses 99%.** At three times 18,000 scores a second, which does not pass with a paused
  server, runs answered 92.6% to 99.96% within 100 ms. Overdue training is the likely cause.
- **Batches of 10,000 rows** made 4% to 23% of 9,000 scores a second miss, and none of 6,000. Single training slices took
  up to 141 ms, probably to rehash a gradient table, and no empty step commits during preparation.
- **Costly rows are predicted** from their largest input value, relative to the median request's. Others are found when
  their pass has done twice its estimated work, and its rows are then scored again in parts.

## Producers

The training queue is ordered by virtual finish time, and a full queue still takes a producer below an equal share. A
batch that does not fit a step moves the virtual time, or small batches would overtake it for ever. A gateway remembers a
refusal for one step's duration, so that under a tenth of a backfill's refused batches reach the log. Shares are by
`producer_id`, so a backfill with hundreds of ids gets hundreds of shares.

## The first controller

Commit 336c44a has it.

### Problem

At three times a passing load, admitted scores must keep a p99 under 50 ms. Nothing may be refused at a
passing load, even during a failover, and on real machines an idle pass already takes about 30 ms.

### Options

`bench/faults/overload.py 4000 200` on a busy machine, with one core for everything but the servers. Each
row adds to the one above. Rows with one figure are single runs.

| Controller | Admitted a second | p99, ms |
|---|---|---|
| Hold the mean at 27 ms; start when the fastest pass is slow for 0.5 s | 7,653 to 8,481 | 135, 868, 2,163 |
| Steer by the share of late requests; lift the limit on trial when over half is admitted (at 3,000 scores and 4,800 rows) | 4,924 | 1,409 |
| Start when most requests miss; allow one such trial | 8,404 | 86 |
| Start by the mean; grow only while a decaying peak of the latency is low | 5,557 | 590, from one trial |
| That trial only after a slow start (chosen) | 7,797 to 8,519 | 61, 61, 66 |

With three cores for the other processes, the first gave 164 ms in one run, and the last 46, 48 and 48 ms.

### Lessons

- **The fastest request is no signal.** Hedged passes overtake the queue, so some scores took 1 ms while the
  mean was 400 ms, and the limit started seconds late.
- **A trial is costly.** 0.2 s without a limit left a backlog that took a second to clear. Trials remain, with
  exponential backoff, for loads that were carried before: stalls that have nothing to do with load would
  otherwise hold the limit down at a passing load.
- **A pipelined connection multiplies lateness**, as replies keep their order. The target is therefore 0.3%.
- **The idle latency is unknown if the overload begins with the first request.** The limit starts low, so that
  it is measured without a queue. A threshold of 1.5 times that latency missed in the queue model of the unit
  tests at an idle 31 ms; 1.375 holds.

The case of a 30 ms idle latency has been tested only in that model.

### Stalls are not overload

On a busy host, fault tests at 200 scores a second got a few refusals. Four slow intervals had started the
limit, which fell to its minimum of 32 requests, and the next stall of 0.3 s filled those. Five pauses of all
servers for 0.25 s and then a longer one reproduce it (`test_stalls.py`). Pauses with a served score between
them do not.

| Evidence | Verdict |
|---|---|
| A larger minimum of requests in flight | Not built. It moves the failure to a higher rate, and a cluster with costly rows needs the small one. |
| The backlog reaches a new maximum in four intervals that have answers | Chosen. A stall causes one maximum, however long it is. |
| The offered rate is 1.5 times the carried rate | Chosen for the fast rules. It is a ratio of moving averages, so a stalled client's burst cancels against its silence. |
| 32 requests in flight would be late anyway, as they are under 700 a second | Chosen. There the limit only bounds the queue, and waits for a mean of 500 ms. |

`bench/faults/overload.py RATE 200 --seconds 20` on 6 cores of a busy machine, alternately, with builds that
differ only in the controller:

| Rate | Start rule | 1x with a pause: refused | 1x: p99, ms | 3x: admitted a second | 3x: their p99, ms |
|---|---|---|---|---|---|
| 8,000 | Latency alone | 0 | 86, 41, 38 | 4,223, 15,872, 13,842 | 111, 45, 47 |
| | Chosen | 0 | 125, 184, 19 | 9,246, 13,755, 17,441 | 50, 48, 42 |
| 11,000 | Latency alone | 2,758, 0, 4,312 | 246, 109, 336 | 15,323, 16,761, 15,169 | 44, 46, 48 |
| | Chosen | 0 | 475, 127, 434 | 14,282, 15,423, 12,868 | 45, 44, 49 |

Two intermediate versions failed:

- Counting every maximum of a slow period started the limit on a cluster that was only slow, because a long
  series of random values has several. An interval without a maximum now cancels one.
- With 3x just above the capacity, the p99 was 90 to 172 ms. The likely cause is that a calm second lifted the
  limit, which now returns later. After a rise of the load it now takes 10 calm seconds. The queue model confirms
  this; the later runs were too far above the capacity to show it.

The costs: when capacity is lost at a constant load, scores reach 500 ms before any is refused, and not 80 ms.
And the queue after a stall is served and not shed: at 12,000 scores a second, which the cluster carried, one run
of three had a p99 of 262 ms.

### The training queue

The queue held at least 20,000 rows, which is 10 s of work for a cluster that trains 1,900 rows a second. Offered
5,000, with six servers on one core, it let 43 to 86 of the 70 to 86 admitted probe batches time out, in three
runs. Dropping the minimum would refuse a burst from `neurocut train` on an idle cluster, whose step size says
nothing about its capacity. So the minimum now applies for 2 s after the queue was empty. No probe timed out, the
median acknowledgement took 4.1 to 4.8 s, and the throughput was 1,799 to 2,111 rows a second against 1,600 to 1,936.
The queue still holds 8,000 rows there, as the step size never fell below its initial 2,000.
