# Admission control misses its limits with other seeds (open)

Found by a model auditing the tests: several ran one seed, or had an eased limit. No fix was attempted, since each needs a change
of the controller's estimates that would have to be measured on many machines.

| Violation | Expected-failure test in `tests/scoring` |
|---|---|
| With an idle latency of 27 ms, a passing load gets 429 if 30% of the passes stall, or after a slow start | `KnownIssueLateTailRefusesAPassingLoad`, `KnownIssueSlowStartRefusesAPassingLoad` |
| A load 5% over the capacity is not refused within 4 s | `KnownIssueSlightOverloadIsDetectedLate` |
| With a mean network delay of 40 ms, over 0.3% of a passing load is refused, and over 70% of three times that load | `KnownIssueMoreThanTheExcessIsRefused` |
| In an overload's first second, over 1% of the requests of 64 or 65 rows take 100 ms | `KnownIssueRequestsOfManyRowsAreSlowInTheFirstSecond` |

Each test asserts the violation at the original limit, and so fails once the bug is gone.
