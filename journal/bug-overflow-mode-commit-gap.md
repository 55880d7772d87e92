# Open: the `overflow` trainer mode has commit gaps over 1 s without a fault

[many-machines.md](many-machines.md) admitted it, and a model reviewing the journal showed it in simulation.

- **How it shows.** With 4 partitions of 6 replicas under heavy training, 6 of 16 seeds had a gap over 1 s within 8 s, up to 1,284 ms. The default mode's longest was 822 ms.
- **Cause.** Probably that steps wait for scorers, which compute training passes behind their scores. This was not confirmed.
- **Why it is open.** The mode is not the default, and no fix was tried.
- **Test.** `KnownIssueTest.OverflowModeHasCommitGapsOverASecondWithoutAFault` in `tests/simulation/known_issues_test.cc` asserts the violation.
