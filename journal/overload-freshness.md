# Freshness under scoring overload

## Problem

Scoring overload caused commit gaps of over 2 s, and scores were refused as `stale_version`
([fault-tests.md](fault-tests.md)).

All runs below have 6 servers on one core, 5,000 neurons with fan-out 1,000, and the other processes on
2 cores of a busy machine. That cluster serves about 1,600 scores a second. The load starts at once on a
new cluster and lasts 5 to 10 s, with 1,200 training rows a second (800 at 1,600 scores).

## Where the time went

- **Not in the accounting of the share**, which was the first guess. While both kinds of work waited,
  training had 27% of a server's CPU time, scoring 63% and everything else 10%. Counting time instead of
  slices would have given training less.
- **The share itself.** A step of one batch took 0.2 s without scoring, and up to 1.2 s beside it. No step
  size helps with that.
- **Step sizes.** After 100 rows had taken 1.2 s, the next step had 2,000: the limit follows an average,
  and the slow step had left a backlog. It was discarded after a second, and so was its retry of 300 rows.
- **The scoring queue.** A score's age is the version's age when its pass starts, plus the pass. The limit
  on scores started after 0.8 to 0.9 s, and the admitted ones took up to 1.8 s. So scores were stale even
  with gaps of 0.8 s.
- **Duplicate passes.** 33% to 40% of the rows of completed passes were no longer needed: hedges, passes
  wrongly declared lost, and expired requests. The hedge budget counts passes, and passes grow under overload.

## Options

Three runs each, alternated within a group of rows.

| Scores a second | Change | Longest gap, ms | Stale scores |
|---|---|---|---|
| 4,800 | None | 2,441, 1,735, 1,894 | 2,731, 37, 0 |
| | B: a slow step limits the next one | 1,728, 1,343, 1,059 | 242, 0, 0 |
| | Training has priority 700 ms after a server first sees the step | 1,762, 1,899, 1,725 | 152, 282, 199 |
| | Both | 1,370, 1,505, 1,231 | 269, 440, 0 |
| 4,800 | B, and A: priority by the coordinator's version age and the scoring delay | 693, 1,249, 706 | 0, 287, 0 |
| | A, B, and servers discard a pass at its requests' deadline | 809, 659, 1,044 | 850, 0, 0 |
| 6,000 | A, B | 941, 1,129, 1,743 | 0, 688, 505 |
| | A, B, and C: a pass is not lost while older ones on its lineup complete | 973, 1,374, 1,049 | 503, 121, 69 |
| | A, B, C, and no hedges at all | 992, 721, 1,000 | 0, 0, 0 |
| | A, B, and D: a queue of a second starts the score limit after 2 slow intervals, not 4 | 807, 1,004, 946 | 0, 0, 0 |
| 6,000 | A, B, C, and E: no hedges after two passes of over 80 ms | 794, 860, 863 | 600, 345, 0 |
| | A to E | 976, 754, 1,684 | 0, 0, 0 |
| 1,600 | None | 1,600, 1,525, 1,580 | 0, 0, 0 |
| | **Chosen**: A to E | 1,412, 865, 968 | 0, 0, 0 |
| 4,800 | **Chosen** | 918, 856, 989 | 0, 0, 0 |

A server's own timer failed because a step of one batch reaches most servers only with its `Prepare`,
so they started a second 700 ms. Discarding at the deadline gains nothing, since the default timeout of
1.9 s is close to the 2 s at which servers discard a pass anyway. C cut the unneeded rows from 3,200 to
6,200 a run to 2,400 to 2,900. E showed no gain of its own (2,100 to 4,300), probably because most hedges
start before two slow passes complete; A to E left 800 to 1,900. A paused server needs hedges, so they stay.

The gap of 1,684 ms followed a step of 235 ms, just under B's first threshold of 250 ms. It is now 100 ms.
B does not apply to dedicated trainers. Its cost on a large cluster without them was not measured.

At 4,800 scores a second, admitted scores rose from 920 to 1,300 a second to 1,480 to 1,650.

## Preempted slices

`test_three_times_the_capacity[heavy]` failed beside one busy process on each core: 83 batches were unacknowledged 60 s after the load. The load lasts until three steps have committed, and each of its seconds
leaves 4.5 s of training. Steps of one batch took 3 s, so it lasted 13 s instead of 9. Training had 2% of the servers' time and not 20%: a preempted slice was charged like a costly row, and those of live scoring were not.
Empty steps kept the version fresh, so no step became overdue.

| Steps in 13 s of overload, on busy cores | Runs |
|---|---|
| Before | 7, 6, 5 |
| No charge for long slices, which lets a costly batch make scores late | 7, 10 |
| Charge only the second long slice in a row; a lone costly slice would be free | 6, 6 |
| **Long slices of live scoring, which can only be preemption, offset the charges** | 8, 7 |

The thread's CPU time would be exact, but a state machine has only the environment's clock. Giving an old step priority was rejected by reasoning: it would follow every pause of a server, when scores are behind too.

## Open

The first second of an overload still admits a queue of about a second. A much larger jump in load may
therefore make some scores stale.
