# Partly fixed: rolling restarts stopped commits and starved other producers

Found by a model testing the operator's tools. It was a regression of the [control interval](bug-group-restarts-count-against-a-batch.md), in which no batch starts.

- **How it showed.** One of three replicas restarts every 2 s during a batch of 6 s. Another producer's batch of 2 rows waited for 24 to 102 s, against 18 to 22 s without the interval.
  In 4 of 7 runs, commits stopped for about 4 s and scores got 503.
- **Causes.** The failures had raised the timeout scale to 16, and it stayed there through the interval. So a stall of the next attempt stopped commits for seconds.
  And the deferral came at the first failure after the interval. By then the long batch's segment could have expired, which put the small batch first, and that one was deferred instead.
- **Fix.** The interval resets the timeout scale. The batches are deferred when it starts, and the stalls are discarded if the group fails during it.
- **Tests.** `FailingServerTest.LostRequestAfterAControlIntervalDoesNotStopCommits` had a commit gap of 5.1 s without the fix. `FailureClassifierTest.CrashesThatContinueWithoutBatchesOnlyDeferThem` checks the deferral.
  In eight runs on real processes, no score was refused. The longest wait was 21 to 24 s in seven, and 32 s in one.
- **Cost.** A cluster that needs scaled timeouts must raise them again after an interval.
- **Rejected.** Without the interval and the counting of restarts, the scenario below got the valid batch refused in 5 of 6 seeds.
- **Open.** Other producers still wait for six failed attempts and the interval (`KnownIssueTest.RollingRestartsDuringALongBatchDelayOtherProducers`). The fix did not shorten the wait in that scenario,
  whose restarts take 30 ms: 28 to 36 s in 9 of 12 seeds, and 58 s or more in the others. In the one of those that was traced, a restarted server stayed in the view, and each lost attempt took about 7 s.
- **Not tried.** Letting other producers go first after each failed attempt. Each of their steps would reset the count of stalls, so a batch that hangs its servers would never be refused.
  The classifier would first have to keep its evidence for each batch.
