# Partly fixed: repeated restarts of a whole group got a valid batch refused

Found by a model that fixed [the same for pauses](bug-last-view-member-pause-stops-scores.md).

- **How it showed.** A timer restarts a group every 1 to 2 s during one long batch. In 12 of 24 simulated runs the batch got 503, and so did its producer for 10 s.
- **Causes.** A batch that crashes its servers sends no error, so the coordinator inferred it from the crashes alone. And a server that restarts quickly
  answers every ping, so the lost attempt counted as a batch that hangs its passes, even if only one replica had restarted.
- **Fix.** A restart during an attempt counts as a failure of that server. Before a group's failures count against a batch, it moves to the end of the queue, and no batch starts for as long as the failed attempts
  took together, within 10 to 60 s. If the group fails twice meanwhile, its failures do not count. Otherwise the batch is refused if the group fails with it [as often again](bug-one-restart-refuses-another-batch.md).
- **Tests.** `FailingBatchesTest.RestartLoopOfAGroupRefusesNoBatch` passed 40 of 40 runs, and so did `BatchThatCrashesItsServersIsRefused`. `FailureClassifierTest` has each rule.
- **Failed attempt.** With the interval alone, a crashing batch was never refused: the restarted process, which now survived, was taken for a paused one.
- **Cost.** A batch that crashes its servers is refused after 31 s (one seed) instead of 11 s in that test, and crashes them about twice as often. Scores are served in the interval, but other batches wait.
- **Restarts by a signal.** A server that gets SIGTERM or SIGINT says so in a last status, and the failures of that series then count against no batch. A file that records the exit was rejected on paper, since
  a hung disk would delay the exit. `RequestedRestartsAtEveryAttemptRefuseNoBatch` fails without the flag, and `test_server_announces_a_requested_exit` has the signal. SIGKILL cannot be excused: the kernel sends it when a batch exhausts the memory.
- **Open.** Kills that hit every attempt, stop for the interval and then resume still get a valid batch refused (`KnownIssueTest.RepeatedRestartsOfAGroupGetAValidBatchRefused`).
  The coordinator then receives the same messages as from a crashing batch. To accept this batch, it would have to retry that one for ever, which stops all scores.
