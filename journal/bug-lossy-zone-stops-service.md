# Open: a zone that loses messages stops commits, and gets valid batches refused

docs/failures.md admitted the stops. A model reviewing the journal showed them in simulation, and found the refused batches.

- **How it shows.** One of three replicas of each of four partitions loses a fifth of its messages to and from the other nodes. Scores were still refused after the first 5 s in 16 of 16 seeds.
  In 7 of them a producer was refused too, as if the servers could not compute its batch. These counts predate d4fcd80, after which the tests still show both.
- **Cause.** Not diagnosed. The refusals name a timeout of the attempt.
- **Limits of the evidence.** The messages vanish, while TCP would delay them. Random link stalls of 0.2 to 1.4 s gave commit gaps of at most 640 ms and no refusal, in 10 runs. It was not run on real processes.
- **Why it is open.** No fix was tried.
- **Tests.** `KnownIssueTest.LossyZoneGetsScoresRefused` and `LossyZoneGetsAValidBatchRefused` in `tests/simulation/known_issues_test.cc` assert the violations.
