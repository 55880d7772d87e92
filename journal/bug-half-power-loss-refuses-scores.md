# Open: scores are refused after half of the servers lose power under heavy training

[many-machines.md](many-machines.md) saw it on 400 servers. A model reviewing the journal showed the same effect in simulation.

- **How it shows.** Of four groups of six, two keep five servers and two keep one. In the next 5 s, 3 of 40 seeds had 50 to 197 refused scores, and 9 more had up to 6.
  Without the fault, 2 of 40 had up to 4. These counts predate d4fcd80, after which the test still shows the refusals.
- **Cause.** Not diagnosed. In the traced seeds, no scoring pass completed within the timeout, probably because one server had all scores and all training of its partition.
  On 400 servers the scores were refused as stale, so that cause may differ.
- **Why it is open.** No fix was tried.
- **Test.** `KnownIssueTest.PowerLossOnHalfOfTheServersGetsScoresRefused` in `tests/simulation/known_issues_test.cc` asserts the violation.
