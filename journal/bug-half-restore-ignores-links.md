# A rollback handed all scores to a server that no gateway reached

Found by a model testing the admin actions.

**How it showed.** With one broken link and a rollback too large for the first method, no score succeeded for 15 to 21 s.

**Cause.** The halves were chosen from the servers that report to the coordinator, whatever their links.

**Fix.** Only servers that the gateways reach count for either half, up to the moment when the view is replaced. With fewer than two, the
rollback needs `--allow-downtime`.

The changed timing also showed an older defect, in 2 of 60 simulated runs before the change: a score that was in flight when the view was replaced
waited for its timeout, because no server in the new view has the old state. Such a score now starts again.

**Tests.** `RollbackNeverLeavesAGatewayWithoutAServer` and `ScoreInFlightSurvivesTheReplacementOfTheView` in
`tests/simulation/restore_point_test.cc` fail without the fixes.

**Cost.** A group is refused if each gateway reaches another part of it, although some split might serve them all.
