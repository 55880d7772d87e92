# One restart got another producer's batch refused

Found by a model testing restarts during long batches.

- **How it showed.** With one replica, restarts interrupt a long batch and stop during the control interval. One more restart, during
  another producer's valid batch, got that batch 503 and its producer refused for 10 s.
- **Cause.** Deferring the first batch did not reset its count of stalls, so the next batch inherited it.
- **Fix.** Every deferral resets the count. The interval, which was as long as the failed attempts together, now also has a limit of a minute.
- **Tests.** `FailureClassifierTest.CrashesCountAgainstTheBatches`, which asserted the inherited count, and `ControlIntervalAfterLongAttemptsEndsAfterAMinute` fail without the fix.
  The original case passed twice on real processes.
- **Cost.** A batch that crashes its servers needs six more attempts after the interval, as it already did if another step committed first.
  Restarts over a minute apart that interrupt every attempt at a batch now get it refused.
