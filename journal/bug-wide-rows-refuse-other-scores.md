# One connection's wide rows got other clients' scores refused

Found by a model testing the cluster under stress.

**How it showed.** Beside one connection with 32 requests of one row of 65,536 inputs, up to 7% of another client's scores got 429.

**Cause.** A request of one row was never bulk by its size, because every row of some models is large.

**Fix.** A request is bulk if its rows are at least twice as long as the [usual row](bug-large-values-become-live-class.md), and may be large.

The first attempt used the plain estimate of a row's size. It passed on real processes, but in the simulation up to 48% of the other
scores still missed: dense inputs take about one bit each in the encoding, so a row of 9,600 inputs was estimated at 14 standard rows, where 48 inputs were 0.8.
The test for wide rows therefore multiplies the estimate by 8.

**Test.** `CostlyRowsTest.SingleWideRowsAreBulk` in `tests/scoring/overload_test.cc`. Without the fix, 34% and 42% of the other scores miss.

**Cost.** If a model's ordinary row is over 8 standard rows, a new gateway scores its first few hundred requests as bulk.
