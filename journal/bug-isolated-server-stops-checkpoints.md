# A view of one isolated server completes no checkpoint (open)

Found by a model testing the core.

- **How it shows.** One of three replicas loses its links to the other two. The coordinator may remove those two. Training goes on, but no checkpoint or snapshot completes until the links work.
- **Cause.** From the code: `StallDetector::FindReportedServer` blames the peer of a broken link on a tie, once in each attempt. `ChooseView` then keeps the present view, because it serves every gateway.
- **Possible fix.** `ChooseView` could prefer a view in two failure domains, at the cost of a replay from the checkpoint. No fix was attempted.
- **Test.** `KnownIssueTest.ViewOfOneIsolatedServerCompletesNoCheckpoint`.
