# Scores were refused after half of the servers lost power under heavy training

[many-machines.md](many-machines.md) saw it on 400 servers. A model reviewing the journal showed the same effect in simulation.

- **How it showed.** Of four groups of six, two keep five servers and two keep one. In the next 5 s, 2 of 64 seeds had 113 and 197 refused scores.
- **Cause and fix.** Those bursts went away with [the limit that followed a past latency](bug-stall-beyond-timeout-refuses-scores.md).
- **Test.** `HalfPowerLossTest.RefusesNoBurstOfScores` in `tests/simulation/known_issues_test.cc`. Of the same 64 seeds, none then had over 7 refusals.
  After later changes, 4 of the seeds 1 to 48 had over 20 again (21, 24, 124 and 205), so the bursts are not gone.
- **Still open.** 16 of them have 1 to 7, as [saturated servers](bug-commit-gap-on-other-seeds.md) cause without a fault. On 400 servers, commits stopped for 2.1 s and
  the scores were refused as stale. That has another cause, which the simulation does not show.
