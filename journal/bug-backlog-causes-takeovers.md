# A backlog of single-row batches causes takeovers (open)

Found by a model testing overload.

- **How it shows.** 64 producers each pipeline 4,096 single-row batches. With the cluster on two busy cores, 8 of 10 bursts had takeovers, and up to 33,744 batches of a burst got 504. On 32 cores, none had.
- **Cause.** The coordinator bounds its backlog by rows, but its own work grows with the batches. One event can handle 50,000 of them, and it sends no heartbeat meanwhile. The event's duration was not measured.
- **Attempt.** With 10,000 batches in flight for each gateway instead of 50,000, 2 of 10 bursts had a takeover, and no batch got 504.
  That was not kept: takeovers remain, the limits of several gateways add up, and its cost for a sustained load of small batches was not measured.
- **Test.** `BatchQueueTest.KnownIssueOnlyRowsBoundTheBatchCountOfOneEvent` shows the missing bound, and not the takeover itself.
