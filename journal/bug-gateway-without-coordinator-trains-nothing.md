# Open: a gateway that cannot reach the coordinator trains nothing

[election.md](election.md) admitted it, and a model reviewing the journal showed it in simulation.

- **How it shows.** Each of three gateways is cut off from another controller. No batch through the gateway that lacks the coordinator is acknowledged for as long as the cut lasts,
  although it reaches a majority. The other gateways train.
- **Cause.** Submissions go to the coordinator only, and no controller reaches every gateway.
- **Why it is open.** Other controllers would have to relay submissions and outcomes. No code was tried.
- **Test.** `KnownIssueTest.GatewayThatReachesOnlyOtherControllersTrainsNothing` in `tests/simulation/known_issues_test.cc` asserts the violation.
