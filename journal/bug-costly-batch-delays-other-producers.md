# Open: one costly batch delays other producers by seconds

docs/failures.md admitted it, and a model reviewing the journal showed it in simulation.

- **How it shows.** Behind a batch of 1,000 rows with input values of 1,000, another producer's batch of 20 rows waited 6.4 s.
- **Cause.** A batch is one step, and steps with batches run one at a time.
- **Why it is open.** A batch applies atomically, so another could only pass it by discarding its attempt. No code was tried.
- **Test.** `KnownIssueTest.CostlyBatchDelaysOtherProducersBySeconds` in `tests/scoring/known_issues_test.cc` asserts the violation.
