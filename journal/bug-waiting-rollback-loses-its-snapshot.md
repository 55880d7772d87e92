# A new snapshot deleted the target of a waiting rollback

Found by a model testing the core.

- **How it showed.** With a full snapshot budget, a rollback to the oldest snapshot waited for a paused server's scan, and then failed with "no snapshot has version 640".
- **Cause.** Snapshots were deferred only once a rollback had started, which is after its waits. A new one displaces the oldest automatic one.
- **Fix.** Automatic and manual snapshots wait while the coordinator has an uncommitted rollback request.
- **Test.** `WaitingRollbackTest.NoNewSnapshotDisplacesItsTarget`, which includes a takeover during the wait. The original case passes on real processes, also with three takeovers.
- **Cost.** No snapshot is taken during the wait, or for 10 s after the last query of an abandoned rollback.
- **Limit.** Requests are not stored, so a new coordinator protects the target only once the request reaches it again.
