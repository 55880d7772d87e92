# Open: one restart gets another producer's batch refused

Found by a model testing restarts during long batches.

- **How it shows.** With one replica, restarts interrupt a long batch and stop during the control interval. One more restart, during
  another producer's valid batch, gets that batch 503 and its producer refused for 10 s.
- **Cause.** From the code: deferring the first batch does not reset its count of stalls, so the next batch inherits it.
- **Why it is open.** Resetting the count at the deferral was not tried, and there is no test.
