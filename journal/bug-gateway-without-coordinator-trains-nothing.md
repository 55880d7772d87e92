# A gateway that could not reach the coordinator trained nothing

[election.md](election.md) admitted it, and a model reviewing the journal showed it in simulation.

- **How it showed.** Each of three gateways was cut off from another controller. No batch through the gateway that lacked the coordinator was acknowledged for as long as the cut lasted,
  although it reached a majority. It could score, so it stayed ready, and a proxy kept sending it batches.
- **Cause.** Submissions went to the coordinator only, and no controller reached every gateway.
- **Fix.** Such a gateway submits to the other controllers in turn. One that has heard of the broken link forwards the submissions, and returns the outcomes with its newest record.
  No message changed. Failing the readiness probe instead would have given up the gateway's scores, and nginx has no probes.
- **Test.** `RelayTest.GatewayThatReachesOnlyOtherControllersTrains` in `tests/simulation/election_test.cc`, which inverts the test of the known issue.
- **Cost.** Two more hops for those batches, and a log repair of their segments on the coordinator. A batch that was submitted just before the cut waits 3 s for its resubmission.
  Admin actions and the coordinator's report are not relayed: the former get 504, and the commands move on to another gateway.
