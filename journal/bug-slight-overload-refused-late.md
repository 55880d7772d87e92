# Open: in a slight overload, scores are late instead of refused

[overload.md](overload.md#limits) admitted it, and a model reviewing the journal showed it in simulation.

- **How it shows.** The load rises from 0.9 to 1.25 times the capacity. In the next 3 s, 70% of the added scores took 100 ms or more, and none was refused.
- **Cause.** At first, a slight overload looks like a stall or a failover, which must refuse nothing.
- **Why it is open.** A queue that grows steadily for 1.5 s now starts an overload. The scores until then are still late. A shorter period, without the test for linear growth, refused a passing load whose latency rose in steps.
- **Test.** `KnownIssueTest.SlightOverloadIsLateInsteadOfRefused` in `tests/scoring/known_issues_test.cc` asserts the violation.
