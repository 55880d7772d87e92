# The training log grew without bound while one of two domains was down

Found by the model that fixed [the checkpoints of such an outage](bug-checkpoints-fill-disk.md).

- **How it showed.** With one of two replicas down, training went on, and a controller's disk grew by 0.49 MB in each 30 s of a simulation. Full disks needed an operator.
- **Cause.** A checkpoint completes only with copies in two domains, and controllers keep the log since the fallback, because a recovery needs it.
- **Fix.** Each controller compares its log with the log plus the disk's free space, and reports the level in its heartbeats. Once no running majority is under 70%, records say so,
  the status names it, and gateways refuse batches before they write them. Empty steps also take space, so at 85% only checkpoints and admin actions commit.
  Completing a checkpoint in one domain was rejected: its loss would lose acknowledged training.
- **Failed attempt.** With 75% and 95% of a disk of 800 kB, the rest could not hold the applied batch table, which a trim writes first. A table over 15% of the space would still do that.
- **Tests.** `LongFaultsTest.FullLogStopsBatchesButNotScores` and `LogStopsGrowingWhileTheOtherDomainIsDown`.
- **Cost.** One directory listing a second on each controller. Training can use only 70% of the space.
- **Not changed.** Controllers hold the log's records and batch headers in memory, which only this limit bounds. In a real run of 15 minutes, the log grew by 51 MB and the memory by 14 MB.
