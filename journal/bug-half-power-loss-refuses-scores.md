# Scores were refused after half of the servers lost power under heavy training

[many-machines.md](many-machines.md) saw it on 400 servers. A model reviewing the journal showed the same effect in simulation.

- **How it showed.** Of four groups of six, two keep five servers and two keep one. In the next 5 s, 2 of 64 seeds had 113 and 197 refused scores.
- **Cause and fix.** Those bursts went away with [the limit that followed a past latency](bug-stall-beyond-timeout-refuses-scores.md).
- **Test.** `HalfPowerLossTest.RefusesNoBurstOfScores` in `tests/simulation/known_issues_test.cc`. Of the same 64 seeds, none then had over 7 refusals.
  After later changes, 4 of the seeds 1 to 48 had over 20 again (21, 24, 124 and 205), so the bursts are not gone.
- **Cause of most remaining bursts.** They are timeouts, and no refusals by admission control. In an overdue step, `SliceScheduler` gives live scoring one slice for four of training.
  Slow scores made a step overdue from 400 ms on, which slowed them further, although empty steps now keep the version fresh.
- **Fix.** A step is overdue only 1 s after the last commit. `SliceSchedulerTest.TrainingHasPriorityOnlyWhileFreshnessIsAtRisk` has the rule. Before, 6 of the seeds 1 to 96 had over 20 refusals;
  after, 2 and 1 of 100 did, on two commits.
- **Cost.** Noisy runs showed no clear one in the [scoring overload](overload-freshness.md) that the earlier rule was made for. With 6 real servers on one core of a busy machine and 12,000 scores a second, five alternated runs had
  longest commit gaps of 758 to 789 ms before and 755 to 830 ms after, and no stale score or timeout. In three runs each of the heavy case of `test_three_times_the_capacity`, none had a stale score,
  but two with the new rule had 35 and 9 `unavailable` scores. The last loads of those with the old rule had none, and their earlier loads were not recorded.
  With 6,000 instead of 2,400 training rows a second, six runs each had no stale score or timeout; the five that reported a gap had 783 to 1,396 ms before, and 929 to 1,198 ms after.
- **Attempts.** Equal shares in an overdue step left 2 of 96 seeds, and a minimum of 750 ms left 3. No priority at all left none of 200, but nothing then protects a step that gets no empty step.
- **Too many passes.** A group's last server completes 36 passes a second, because each costs a slice of 22 ms whatever its rows. The gateways sent more, of 1 to 3 rows each, and its
  queue grew to 1.7 s. Once the base latency no longer included queue delay, the interval between passes stayed short, and 188 of 200 seeds had a burst.

  | The interval | Seeds with a burst |
  |---|---|
  | Its cap follows the median pass instead of the base latency | 3 of 40 |
  | No reduction for few partitions while the median pass is late | 1 of 60 |
  | At least a quarter of the oldest pass's age, while over two are in flight and it is late | 0 of 100 |
  | The same with the second oldest, so that one pass that waits for a paused server delays no other (chosen) | 1 of 100, and 1 of 160 a commit later |

- **Open.** The one remaining burst that we traced was 76 refusals by admission control, 2 s after the loss. With slower last servers it is common (`KnownIssueLastServersLetScoresTimeOut`).
  On 400 servers, commits stopped for 2.1 s and the scores were refused as stale. That has another cause, which the simulation does not show.
  In 46 runs with 24 to 400 servers, the longest commit gap was 0.76 s, so the gap has no expected failure. They varied the cost model, the scoring load, and a loss at once or over up to 2 s.
