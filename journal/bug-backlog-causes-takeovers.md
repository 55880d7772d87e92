# A backlog of single-row batches caused takeovers

Found by a model testing overload.

- **How it showed.** 64 producers each pipeline 4,096 single-row batches. With the cluster on two busy cores, 8 of 10 bursts had takeovers, and up to 33,744 batches of a burst got 504. On 32 cores, none had.
- **Cause.** The coordinator bounded its backlog by rows, but its own work grows with the batches. One event could handle 50,000 of them, and it sends no heartbeat meanwhile.
- **First attempt.** With 10,000 batches in flight for each gateway instead of 50,000, 2 of 10 bursts had a takeover. That was not kept: the limits of several gateways add up.
- **Fix.** Each event has a bound. A message has at most 512 submissions, and a step 8,192 batches. The backlog has 32,768, in equal shares like its rows.
  Adding a fixed size to each batch was rejected, because sizes also divide a step into passes, and steps grow until they take their target duration anyway.
- **Tests.** `BatchQueueTest.BoundsTheBatchCountOfTheBacklogAndOfAStep` and `BatchWriteTest.SubmissionsAreDividedAmongMessages`.
- **Cost.** A cluster whose steps take 500 ms learns at most 16,000 batches a second.
