# Sizing steps by their marginal cost

## Problem

`StepSizer` scaled its limit down after every step over 400 ms, and repeated a failed step with an eighth of its rows. On [noisy hosts](noisy-hosts.md) most of a step is
fixed time and stalls, which fewer rows do not shorten. Those two reactions halved the training rate.

## Design

The model is `duration = fixed time + size * time per row + stalls`. Stalls only add time, so `StepCostHistory` uses the fastest attempts.

- The limit falls only if **every** attempt of the last 2.8 s was too long, and then to the size that the best of them allows.
- The fixed time is the intercept of a line through the shortest attempt and the best recent one of at least 1.5 times its size. Rows get the rest of the 400 ms, and at least 200 ms.
- A saturated cluster's steps have one size, which separates nothing. So about two of 32 have half the size.
- The backlog was four steps. It is now fewer when steps are longer than the target, so that an admitted batch waits no longer than before.
- A failed step is repeated whole. An empty step commits 400 ms after the last commit if the repetition makes progress. Each further failure in a row halves the next attempt.
- A timeout or an exceeded memory budget still restarts from an eighth, so rows that become 2.5 times as costly are handled in one second. A new coordinator's first step also keeps its eighth.

## Wrong guesses

Property tests with random costs found the first four.

| Guess | Result |
|---|---|
| Shrinking yields the different sizes by itself | With a fixed time just over the target, the limit falls 5% in each window, so no two sizes of the history differ enough. Rows got 3 ms of a step. |
| Smaller steps are needed only after a step that is too long | With 334 ms of fixed time, steps stayed at the target with 66 ms of rows. |
| One smaller step is enough | A stall in it looks fixed: steps grew by up to 44%. Two are required now. If three steps in four stall, that still happens, and a step without a stall may then take 600 ms until the history has turned over. |
| The window may include the attempt that overflows it | One attempt of 3.7 s then set the limit for seven more steps. |
| The traces' waits for single nodes can be subtracted | Not built. A partition with more work than its peers is such a wait, and grows with the rows. |

## Measurements

The simulated baseline of [noisy-hosts.md](noisy-hosts.md), seeds 1 to 3. The load is open, so acknowledgements are late whenever the rate is under the offered 80,000.

| Noisy hosts | Rows a second | Step, ms | Longest commit gap, ms | Acknowledgement p99, s | Score p99, ms | Misses, % |
|---|---|---|---|---|---|---|
| Before | 28,000, 35,000, 44,000 | 447 | 934 | 14.8, 14.2, 13.9 | 67 | 2.9, 5.9, 6.1 |
| Fastest attempts, chosen | 54,000, 75,000, 75,000 | 543 | 707 | 10.1, 2.6, 1.5 | 64 | 6.8, 11.2, 5.6 |
| Its first version, without smaller steps | 62,000, 75,000, 78,000 | 529 | 687 | 8.2, 3.0, 2.1 | 59 | 3.3, 5.9, 4.2 |
| Least squares over 32 steps for the fixed time; any long step shrinks | 58,000, 72,000, 77,000 | 520 | 755 | 14.6, 9.6, 13.0 | 68 | 3.9, 9.2, 14.3 |

The estimators' rates do not differ beyond the seeds' spread, but least squares has a far worse acknowledgement tail. An earlier build of the chosen one had 4.2% to 7.6% misses, so three seeds do not show whether misses rose.
Quiet hosts are as before: all 80,000 rows, steps of 197 to 224 ms, acknowledgement p99 of 0.5 s, and scores of 14 / 33 ms. Deleting the eighth was not measured alone here.

24 saturated server processes on four cores of a busy machine, 64 producers, three alternating runs with 10 s of each fault. The old program was 3d22d95f. No score failed.

| | Before | After |
|---|---|---|
| No fault, rows a second in nine phases | 3,800 to 6,900 | 3,300 to 8,900 |
| No fault, score p99, ms | 82 to 150 | 85 to 115 |
| One server runs a tenth of the time, share of the rate | 0.37, 0.32, 0.31 | 0.39, 0.58, 0.55 |
| Its longest gap between acknowledgements, ms | 891, 701, 771 | 992, 1,027, 990 |
| Pauses of 300 ms twice a second, share of the rate | 0.18, 0.35, 0.22 | 0.21, 0.26, 0.23 |
| Their longest gap between acknowledgements, ms | 695, 670, 651 | **1,467, 1,501, 1,412** |

**Frequent pauses gain nothing, and double the gap between acknowledgements**: a whole step rarely fits between two of them, and each pause discards the attempt. That needs attempts that keep their finished work.
Acknowledgement p99 is over 2 s under both faults, before and after. With one paused trainer, one simulated seed had a commit gap of 569 ms.

## Longer steps on large clusters

With [the commit quorum](commit-quorum.md), 398 noisy servers still trained only half of 160,000 rows a second, while the median server was 7% busy. A step's time that
does not depend on its rows was over half of the 400 ms. So from 200 servers on, a step may take 600 ms. Only a backlog makes it that large.

Simulated, with `--row-scale 25`, and few scores:

| | Offered | Thousand rows a second, before | After | Step, ms | Longest commit gap, ms |
|---|---|---|---|---|---|
| Noisy, seeds 1 to 3, 5 + 6 s | 160,000 | 99, 78, 76 | 152, 102, 104 | 502 to 671 | 730 to 755 |
| Quiet, seed 1, 4 + 3 s | 240,000 | 147 | 200 | 427 to 592 | 430 to 506 |

The noisy runs after the change happened to have no eviction, where two of the three before had, so a part of that gain may be chance. They also precede the next change.

A coordinator that fails late in such a step would leave a gap of over a second, so an empty step now commits after 500 ms instead of 750.
With the coordinator paused at 160,000 rows a second, the longest gap was 506 ms and the acknowledgement p99 1.3 s, in one quiet run.

We first gave the rows twice the estimated fixed time, up to 600 ms, which needs no server count. That triples the estimate's error: in 9 of 25 seeds
of the property test, stalls then shrank steps or made them up to 700 ms long.
