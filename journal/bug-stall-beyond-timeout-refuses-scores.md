# A stall that outlasted the timeout got later scores refused

Found by CI on a busy machine, where `test_repeated_stalls[all_nodes]` got 79 `overloaded` replies at 200 scores a second.

- **How it showed.** With 8 busy loops on the test's 4 cores, 1 of 4 runs got an `overloaded` reply. A trace of the admission controller showed refusals
  although no overload had started. In simulation, a stall of 1.95 s at 30% of the capacity got 25 to 93 scores refused in each of 6 seeds.
- **Cause.** If the last interval's mean latency exceeded a request's timeout, the limit was the drain rate times that timeout, even without an overload.
  After a stall, both figures describe the stall: the trace had a latency of 2.8 s and a drain rate of 3 rows a second.
- **Fix.** That rule is gone. The limit of an overload already follows a short timeout.
- **Test.** `PassingLoadTest.StallThatOutlastsTheTimeoutCausesNoRefusal`. With 10 busy loops, 8 of 8 real runs passed, and their traces have no refusal.
  The run in CI left no trace, so it is not certain that it had this cause.
- **Cost.** Outside an overload, a request whose timeout is below the present latency gets 503 at its timeout, and no longer 429 at once.
- **Wrong guess.** Rows with a hash collision are bulk, and so is what is pipelined behind them, up to a quarter of the test's scores. That class detects an overload sooner, but started none in any trace.
