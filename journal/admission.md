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
