# After an overload, three quarters of a timer's gRPC scores stayed refused

Found by a model running `bench/faults/overload_targets.py --cases grpc-timer-40` on an idle machine.

- **How it showed.** 5,000 gRPC scores a second, sent every 40 ms, passed. At three times that load, only 22% to 34% of the passing rate was on time. Afterwards 75% to 79% of the passing load was still refused, in three of three runs.
- **Cause.** `ParseLimiter` allows 3.5 ms of parsing in each iteration, and assumed that the next iteration follows at once. With a timer, it follows 40 ms later, so the thread was mostly idle while it refused.
  Each refusal extends the limit by 50 ms, so it never ended. JSON is cheap enough that such bursts did not start the limit.
- **Fix.** Idle time pays for scores beyond the limit, up to 20 ms of it at once. A saturated thread has none, so its limit is as before.
- **Test.** `ParseLimiterTest.ClientsOnATimerGetTheIdleTimeAndRecoverFromAnOverload`. Without the fix its model admits 1,450 scores a second, as the real gateway did. [The real runs](bursts.md#on-an-otherwise-idle-machine) are with the other overloads.
