# Open: one costly batch delays other producers by seconds

docs/failures.md admitted it, and a model reviewing the journal showed it in simulation.

- **How it shows.** Behind a batch of 1,000 rows with input values of 1,000, another producer's batch of 20 rows waited 6.4 s.
  The random faults' liveness check, which allows a batch 5 s, fails for the same reason in about 2 of 10,000 seeds. On d0b46ca, a probe waited behind one batch for 12.8 s
  in seed 208835, and behind two for 1.8 and 3.6 s in seed 201847. Both seeds had drawn passes of 16 rows, and no attempt failed for a fault.
- **Cause.** A batch is one step, and steps with batches run one at a time.
- **Why it is open.** No order of steps avoids it. Every row of a batch is computed on the version before its step, so no other step may change the model for as long as that takes.
  A batch that arrives just after the start must wait, or discard the attempt, and a steady producer would then discard every attempt. What remains is to refuse
  batches that the documented limits accept, or to split them, which ends their atomicity.
- **Test.** `KnownIssueTest.CostlyBatchDelaysOtherProducersBySeconds` in `tests/scoring/known_issues_test.cc` asserts the violation.
