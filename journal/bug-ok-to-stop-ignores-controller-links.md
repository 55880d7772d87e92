# `ok-to-stop` ignored the links to controllers

Found by a model testing the operator's tools.

- **How it showed.** The gateways had no link to one controller that did not coordinate. The status counted every node as healthy, and `ok-to-stop` allowed the coordinator's stop. Every score then got 503 until it returned.
  A broken link between the other two controllers did the same in one of three runs.
- **Cause.** The status judged a controller only by the coordinator's own link to it.
- **Fix.** A controller is `lagging` if a gateway has no link to it, if it has none to a controller that the coordinator hears, or if its view policy finds no server of some partition although the coordinator's does.
  All three facts were already in the reports and heartbeats. `ok-to-stop` needs a healthy majority, and is unchanged.
- **Test.** `HealthTest.ControllerWithABrokenLinkIsNotHealthy`.
- **Still open.** Another model blocked only etcd's peer port between the two raft followers, which the nodes' own links do not show: `test_status_shows_a_blocked_etcd_peer_port`. No fix was tried.
  A third cut one server from both other controllers, and was allowed to stop the coordinator with the group's other server: `test_ok_to_stop_keeps_a_server_that_the_other_controllers_reach`. The report has no links between single servers and controllers. No fix was tried.
  A bare TCP probe of that port would probably make etcd log a warning each time. A request to `/version` there, or etcd's gauge of active peers, could tell, and the heartbeat would need a field for the result.
- **Cost.** Both ends of a broken link between controllers lag. So with three controllers, `ok-to-stop` also refuses to stop either end, which would be safe.
