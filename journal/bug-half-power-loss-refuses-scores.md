# Scores were refused after half of the servers lost power under heavy training

[many-machines.md](many-machines.md) saw it on 400 servers. A model reviewing the journal showed the same effect in simulation.

- **How it showed.** Of four groups of six, two keep five servers and two keep one. In the next 5 s, 2 of 64 seeds had 113 and 197 refused scores.
- **Cause and fix.** Those bursts went away with [the limit that followed a past latency](bug-stall-beyond-timeout-refuses-scores.md).
- **Test.** `HalfPowerLossTest.RefusesNoBurstOfScores` in `tests/simulation/known_issues_test.cc`. Of the same 64 seeds, none then had over 7 refusals.
  After later changes, 4 of the seeds 1 to 48 had over 20 again (21, 24, 124 and 205), so the bursts are not gone.
- **Cause of the remaining bursts (open).** They are timeouts, and no refusals by admission control. On a group's last server a step takes over 1 s. Once it is overdue, `SliceScheduler`
  gives live scoring one slice of 22 ms for four of training, and slow scores make a step overdue sooner. `KnownIssueOverdueStepsLetScoresTimeOut` expects a burst.
- **Attempts.** Of the seeds 1 to 96, 6 have over 20 refusals. Equal shares in an overdue step left 2, and a minimum of 750 ms before a step is overdue left 3.
  With no priority for overdue steps none did, and the simulated tests of overloads, commit gaps and long batches passed. That was not kept: on real processes this priority is what
  [ended stale scores in a scoring overload](overload-freshness.md), and that measurement was not repeated without it.
- **Also open.** 16 of the 64 seeds had 1 to 7, as [saturated servers](bug-commit-gap-on-other-seeds.md) cause without a fault. On 400 servers, commits stopped for 2.1 s and
  the scores were refused as stale. That has another cause, which the simulation does not show.
