# Pauses in turn during a long batch stopped scores, and got the batch refused

Found by a model testing [the fix for alternating failures](bug-alternating-failures-starve-training.md), which caused the first half.

**How it showed.** During one long batch, each of three replicas was paused for 2 s, one at a time. In the third pause no score was answered for 1.0 to 1.2 s.
After seven such pauses the valid batch got 503.

**Cause.** A removed server returned only when the step committed, and only servers in the view scored. And `FailureClassifier` counted a pause of a group's last server like a crash.

**Fix.** The empty steps of an attempt also name the returned servers, so gateways score on them, and they join when the step is prepared. While there is one, empty steps
go on during a stall, and the attempt waits 3 s for its group's last server. If a failed process reports again, the batch has neither crashed nor hung it.
Repeated failures then only move the batch to the end of the queue.

**Tests.** The three cases of `ThreeReplicaLongBatchTest`, which replace two that asserted the violations, and `FailureClassifierTest`.

**Cost.** If the last server has really failed, the next attempt starts after 3 s instead of 1.2 s. A batch that blocks its servers for seconds, but not for ever, is deferred and never refused.

**Not fixed.** Restarts of every replica [still look like a batch that crashes its servers](bug-group-restarts-count-against-a-batch.md).

**The test held for few seeds.** A change of the simulation's schedule made `PausesInTurnStopNeitherScoresNorTheBatch` fail, and it passed for only 3 of 8 seeds.
The peers' reports of silent links outlast a pause, so the awaited server was removed 30 ms after it woke. With a grace period of one link timeout, 10 of 12 passed.
During the pause, those reports also made the returned servers count as disconnected, which ended the wait. With them kept, 24 of 24 passed.
