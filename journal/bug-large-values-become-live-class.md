# The client with the most requests decided which rows are costly

Found by a model testing the cluster under stress.

**How it showed.** Beside one connection with 64 requests of values of 1,000, up to half of another client's scores missed 50 ms.

**Cause.** Rows are bulk from twice the usual largest value, and that was a median over requests, refused ones included.

**Fix.** `UsualValue` also keeps a median for each connection of the last minute, and stays at or below the median of those. It rises only
with most requests and most connections. Readiness probes do not count.

At first a connection counted from its first request. A model testing that found that two single requests with a sparse row made a service's ordinary scores
bulk for a minute (`two-small-requests-demote-live-scores`). A connection now counts from its 16th request.

A row's value was at first its largest. But two fields that hash to one input give it the value 2, so ordinary rows were bulk, with all that was pipelined behind them.
A trace of admission on real processes showed that: with `examples/small.toml`, the bulk class got a few percent of a passing load of single rows, and up to half of an overload. The value is now the row's root mean square.

**Tests.** `CostlyRowsTest.FieldsThatShareAnInputLeaveARowLive` and `CostlyRowsTest.LargeValuesOfOneConnectionStayBulk` in `tests/scoring/overload_test.cc`, and `usual_value_test.cc`.

**Measured work decides.** If half of the counted connections sent rows with half the values of the others, as health checks with sparse rows may, the others' scores were still bulk.
Large values are now only a suspicion. `RowWorkTable` keeps the visits of a row for each quarter octave of magnitude. Once eight such rows have been scored, they stay bulk only if each costs
over eight standard rows and twice the usual row. The others are live, and count with their measured size in their connection's share.
`CostlyRowsTest.OnlyMeasuredWorkMakesLargeValuesBulk` replaces the expected failure, and two tests named `LargeValuesOfModerateWork...` check that such rows delay nobody.

**Cost.** One more pass over each scored row's inputs on its gateway, which was not measured. A connection's id is its address in memory, so successive short connections can count as one.

**Limits.** A client that has most connections and most requests still sets the usual value. So does a gateway's only client, until 0.1 s after
another connection's 16th request.
