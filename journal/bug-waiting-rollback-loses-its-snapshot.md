# A new snapshot deleted the target of a waiting rollback

Found by a model testing the core.

- **How it showed.** With a full snapshot budget, a rollback to the oldest snapshot waited for a paused server's scan, and then failed with "no snapshot has version 640".
- **Cause.** Snapshots were deferred only once a rollback had started, which is after its waits. A new one displaces the oldest automatic one.
- **Fix.** Automatic and manual snapshots wait while the coordinator has an uncommitted rollback request.
- **Test.** `WaitingRollbackTest.NoNewSnapshotDisplacesItsTarget`, which includes a takeover during the wait. The original case passes on real processes, also with three takeovers.
- **Cost.** No snapshot is taken during the wait, or for 10 s after the last query of an abandoned rollback.

## After a takeover

Found by a model testing the fix.

- **How it showed.** The coordinator and the command's gateway were paused together. The next coordinator took the deferred snapshot before the command's resend.
- **Cause.** Requests are not stored.
- **Fix.** An automatic snapshot that is due at a takeover, and would displace another, waits for 20 s.
- **Test.** `DeferredSnapshotWaitsForTheResendOfARollback` fails without the fix.
- **Cost.** With a full budget, no automatic snapshot is taken while takeovers are under 20 s apart.
- **Still open.** A snapshot that becomes due, or is requested, between the takeover and the resend: `KnownIssueSnapshotThatBecomesDueBeforeAResendDisplacesTheTarget`.
  A complete fix needs the waiting request in the log, which was not tried.
