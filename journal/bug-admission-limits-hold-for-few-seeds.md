# Admission control missed its limits with other seeds

The controller of [queue-delay.md](queue-delay.md) has since fixed the cases below, and their expected failures are regular tests.

Found by a model auditing the tests: several ran one seed, or had an eased limit.

**How it showed.** With seeds 1 to 30 and two idle latencies, 60 cases of `AdmissionControllerTest` failed.

| Failures | Cause | Fix |
|---|---|---|
| 31: a passing load got 429 if 30% of the passes stalled. 3: the same after a rise of the latency. | A quarter of late answers counted as a queue. | Three quarters must be late. |
| 20: a load 5% over the capacity was not refused within 4 s. | The capacity estimate fell only after 2.5 s of late answers. | [A queue that grows steadily](bug-slight-overload-refused-late.md), at no lower throughput, sets it at once. |
| 6: refusals outlasted a slow start or an overload. | Saturation followed from the estimate that it held down, and the limit from a drain rate that showed only the offered load. | Saturation needs refusals, and spare capacity raises the limit. |
| With a mean network delay of 40 ms, 73% of a triple load was refused. | The limit fell below the capacity times the base latency. | In a lasting overload it stays at 90% of that. |

**Tests.** `admission_controller_test.cc` runs 30 seeds at the original limits. `SCENARIO_FIRST_SEED` and `SCENARIO_SEED_COUNT` select others.
The constants were chosen on seeds 1 to 30. Of the 960 cases of seeds 90,001 to 90,030, one of `SlightOverloadIsDetectedWithinSeconds` fails.

**Cost.** Two cases that passed now fail, and are expected failures (`IsKnownIssue`): in one, 1.1% of the admitted scores of an overload are late, and in the other
the limit does not return within 300 ms after 4 s of spare capacity. The change was not measured on many machines.

**Left open then.**

- With a mean delay of 40 ms, each other set of 30 seeds that was tried refuses 0.5% to 2.1% of a passing load, against a limit of 0.3% (`KnownIssueMoreThanTheExcessIsRefused`).
- With an idle latency of 27 ms, about 3% of the seeds have a window of an overload in which 1.0% to 1.4% of the admitted scores are late: 3 of 90 before the rule for a doubled queue, and 2 of 90 with it.
  That rule moved one onto seed 15 of `OverloadKeepsLatencyAndThroughput`, which is now an expected failure.
  A second reader ran seeds 1,001 to 1,200: 10 failed before the fixes above, 8 before that rule, and 5 with it, with up to 2.1% late.
  In two traces, consecutive probes measured a base latency of over 34 ms. The allowed latency then rises by twice the excess over 33 ms, and the jitter reaches the target.
- With that idle latency, 1 of 100 seeds refuses nothing in the first 4 s of a 5% overload, and 2 of 500 still refuse a few scores 2 s after an overload. `KnownIssueSeeds` has one of each.
- With a mean delay of 40 ms, 2 of 5 sets of 30 seeds have a run that refuses 70% to 71.1% of a triple load, against a limit of 70% (`KnownIssueTooMuchOfAnOverloadIsRefused`).
- In an overload's first second, over 1% of the requests of 64 or 65 rows can take 100 ms (`KnownIssueRequestsOfManyRowsAreSlowInTheFirstSecond`).
  The rule for a doubled queue lowered that from 6 of 30 runs to 3 of 60.
- Of 21 fresh seeds of the tests on `LoadedCluster`, one fails: with seed 90,019, 2.6% of the small requests of `LargeRequestsFillAnIdleClusterAndLetSmallOnesPass` take over 300 ms (`KnownIssueLargeRequestsDelaySmallOnes`). The cause is not known.

**Failed attempts.** A late share of one half left 3 failures of the first row. Using the capacity in place of the drain rate, counting only 60% of the spare rate, and a lower late share
during probes each left three failures in place of two.
Starting an overload only if the queue has grown since the first late interval left 0.4% to 1.1% refused at 40 ms.
An allowed latency that is 2.5 ms lower near the target left no late window in 300 seeds. But 9 of 500 seeds, in place of 2, then refused a passing load after an overload, and the noisy network refused more.
A steeper rise from the same threshold did the same.
