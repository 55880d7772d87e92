# One failing server blocked a rollback, and with it all training

Found by a model testing the core.

- **How it showed.** With one of three replicas in a restart loop, or running for 10 ms in every 200, a large rollback got 504 and every batch 503 for
  the whole minute of the fault. With that server down, it committed in 3 s.
- **Cause.** The rollback waited for every server that kept reporting, without a deadline.
- **Fix.** Once half of the awaited members of a group have finished, the others have until four times that duration, and at least 3 s. They then
  copy the result from a peer. A server that restarts twice while it loads the snapshot is not chosen again by that rollback.
  The finder's script now commits in 5 s and 15 s.
- **Tests.** `AdminTest.RollbackDoesNotWaitForASlowServer` and `RollbackIsRefusedIfTheOnlySpareServerKeepsRestarting`.
- **Failed attempt.** The first version dropped a server after one restart. A model testing it got a rollback refused although both replicas ran
  (`RollbackOutlastsOneQuickRestartOfTheOnlySpareServer`).
- **Cost.** Fewer replicas score until the slow ones have caught up. If a group's only spare server restarts twice, the rollback is refused
  unless downtime is allowed.
- **Open.** A slow server that is the only spare one is still awaited, because no peer's duration gives a deadline: over 44 s instead of 4 s with two replicas
  (`KnownIssueRollbackWaitsForTheOnlySpareServer`).
