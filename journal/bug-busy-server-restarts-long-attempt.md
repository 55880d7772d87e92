# A busy server was removed in the last pass of a long attempt

Found by a simulation test, after an unrelated change had shifted its timing.

**How it showed.** After 11 s of a replayed step, the last server that was still computing left the view as a straggler, and the step started again.

**Cause.** Reported progress protects a server in a large step from overdue messages, but did not protect it from its late answers to pings.

**Fix.** It does both.

**Test.** `LongBatchTest.PassesOutlastSeveralSegmentLifetimes` failed without the fix on three replicas. That depends on the timing of the protocol.

**Cost.** A large step waits for a slow server that keeps computing.
