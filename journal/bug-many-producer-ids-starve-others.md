# Open: a backfill with many producer ids gets other producers' batches refused

[admission.md](admission.md) admitted it, and a model reviewing the journal showed it in simulation.

- **How it shows.** Beside a backfill of 40,000 rows a second under 200 ids, 43 of a live producer's 54 batches were refused as overloaded. Under one id, none of 79 was.
- **Cause.** `BatchQueue` gives each `producer_id` an equal share, and a client may use any number of ids.
- **Why it is open.** Shares by client need an identity, such as a token for each, that submissions do not carry. No code was tried.
- **Test.** `KnownIssueTest.BackfillWithManyProducerIdsGetsLiveBatchesRefused` in `tests/scoring/known_issues_test.cc` asserts the violation.
