# Open: the training log grows without bound while one of two domains is down

Found by the model that fixed [the checkpoints of such an outage](bug-checkpoints-fill-disk.md).

- **How it shows.** With one of two replicas down, training goes on, and a controller's disk grew by 0.49 MB in each 30 s of a two-minute simulation. A long outage fills it.
- **Cause.** A checkpoint completes only with copies in two domains, and controllers keep the log since the fallback, because a recovery needs it.
- **Why it is open.** A bound needs either a refusal of batches, or a checkpoint in one domain, whose loss would lose acknowledged training. No code was tried.
- **Test.** `KnownIssueTest.LogGrowsWhileOneOfTwoDomainsIsDown` in `tests/simulation/known_issues_test.cc` asserts the violation.
