# Frequent takeovers kept checkpoints from completing

Found by a model testing the limits, which paused the coordinator for 0.4 s every 4 s while training saturated the cluster.

**How it showed.** No checkpoint completed in a minute, so the log was never trimmed.

**Cause.** Each coordinator started a checkpoint of its own, and ignored the one that the servers were writing.

**Fix.** Records already name the newest started checkpoint. A new coordinator resumes it, unless it is complete. One that nobody writes is replaced as before.

**Test.** `CheckpointsThatOutlastEachCoordinatorComplete`, which replaces an expected failure that depended on the machine's speed. The tester's case then completed seven checkpoints in a minute, through 15 takeovers.

**Cost.** After such a takeover, the next checkpoint starts an interval later instead of within seconds.
