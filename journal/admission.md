# Admission of scores

## Problem

At three times a passing load, admitted scores must keep a p99 under 50 ms. Nothing may be refused at a
passing load, even during a failover, and on real machines an idle pass already takes about 30 ms.

## Options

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

## Lessons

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

## Stalls are not overload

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

## The training queue

The queue held at least 20,000 rows, which is 10 s of work for a cluster that trains 1,900 rows a second. Offered
5,000, with six servers on one core, it let 43 to 86 of the 70 to 86 admitted probe batches time out, in three
runs. Dropping the minimum would refuse a burst from `neurocut train` on an idle cluster, whose step size says
nothing about its capacity. So the minimum now applies for 2 s after the queue was empty. No probe timed out, the
median acknowledgement took 4.1 to 4.8 s, and the throughput was 1,799 to 2,111 rows a second against 1,600 to 1,936.
The queue still holds 8,000 rows there, as the step size never fell below its initial 2,000.
