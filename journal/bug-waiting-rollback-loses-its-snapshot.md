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

## A pin replaces the timer

Every record carries the pinned snapshot versions, each with an expiry in the cluster's running time. A coordinator renews a pin in every record while the
request waits, and the rollback's own record drops it. A new snapshot displaces the oldest automatic one without a pin. The 20 s timer is deleted.

| Option | Why not |
|---|---|
| An admin action that pins, and one that unpins | Two more commits and list entries for each rollback, and the unpin still needs a timeout |
| Block all snapshots while a pin exists | An abandoned request would block them, so the expiry would have to be short, and a slow resend would lose the target again |
| Drop the pin when the coordinator abandons the request | That happens after 10 s, which one dead gateway costs a command |

The expiry is 15 minutes, the commands' default for resending. Running time does not pass while the cluster is down.

- **Tests.** `SnapshotThatBecomesDueBeforeAResendKeepsTheTarget` was the expected failure, and `DeferredSnapshotKeepsTheTargetUntilTheResendOfARollback` tested the timer. `RollbackPinsTest` covers the expiry.
- **Cost.** If the budget holds only the pinned and the manual snapshots, a new one is refused until the pin ends. A request that no record has followed has no pin, like one that has not arrived.
