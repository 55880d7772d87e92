# The backlog's limit lagged behind the capacity, in both directions

Found by models testing the limits. The limit is a few steps of the size that has lately fitted the target duration.

| | Too low | Too high |
|---|---|---|
| How it showed | The first seconds of 40,000 rows a second on 400 new servers got hundreds of 429s. | After a backlog of cheap rows, later batches got 504. Seen once. |
| Cause | Steps start at 2,000 rows and double. The allowance for a burst was 20,000 rows for 2 s, whatever the cluster's size. | Costlier rows are admitted before any step has measured them. |
| Fix | The allowance is at least 400 rows for each server, and lasts until 2 s after the limit has last grown by half. | A batch that a step leaves behind after 7.5 s gets 429, before its gateway's timeout. |
| Test | `NewClusterTest.RefusesNoBatchWhileTheStepsGrowToTheLoad` | `BatchQueueTest.RefusesBatchesThatWouldTimeOutExceptEachProducersFirst` |
| Cost | A burst on a large cluster can wait for some seconds instead of being refused. | Such a batch loses its position in the queue. |

Admitting batches while the oldest one is young was rejected by reasoning: a small cluster would admit its whole allowance again after each drain.
A producer's first batch, and batches with `max_step_rows`, are never refused for their age. They can still get 504, and their resends keep their position.
