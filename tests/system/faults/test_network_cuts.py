"""Nodes are cut off in both directions, then inbound only, then outbound only.

`verify` checks that every score is fresh. A request without any reply would fail as `timeout`.
"""

import contextlib

from harness.load import REFUSAL_CODES
from harness.namespaces import NamespaceCluster
from harness.processes import wait_until
from harness.proxy import ProxiedCluster
from harness.workload import BENCH_SCORE_REQUEST

DIRECTIONS = ("both", "inbound", "outbound")


def run_cuts(scenario, list_names, check_service):
    """Calls check_service(names) during each cut, which then lasts 2 more seconds."""
    for direction in DIRECTIONS:
        names = list_names()
        with scenario.cluster.cut_off_nodes(*names, direction=direction):
            check_service(names)
            scenario.loads[0].wait_for_progress(line_count=2)
        scenario.wait_for_recovery()


def check_gateway_serves(cluster, gateway_index):
    cluster.wait_for_training(gateway_index)
    response = cluster.get_gateway(gateway_index).send_request("/v1/score", BENCH_SCORE_REQUEST)
    assert response.status_code == 200, response


def test_cut_off_gateway(start_scenario):
    scenario = start_scenario(NamespaceCluster)

    def check_service(_):
        scenario.cluster.wait_for_refusal(gateway_index=1)
        check_gateway_serves(scenario.cluster, gateway_index=0)

    run_cuts(scenario, lambda: ["gateway-1"], check_service)
    scenario.finish(REFUSAL_CODES)


def test_cut_off_coordinator(start_scenario):
    scenario = start_scenario(NamespaceCluster)
    cluster = scenario.cluster
    run_cuts(scenario, lambda: [cluster.get_coordinator()], lambda _: cluster.wait_for_training())
    scenario.finish()


def test_cut_off_all_servers_but_one_model_replica(start_scenario):
    scenario = start_scenario(NamespaceCluster)
    cluster = scenario.cluster
    groups = map(cluster.list_group, range(cluster.partition_count))
    names = [name for group in groups for name in group[1:]]
    run_cuts(scenario, lambda: names, lambda _: cluster.wait_for_training())
    scenario.finish()


def test_cut_off_zone_of_the_coordinator(start_scenario):
    """The minority has a gateway, the coordinator and a whole model replica, and must refuse."""
    scenario = start_scenario(NamespaceCluster, gateways=3)
    cluster = scenario.cluster

    def check_service(names):
        for index, gateway in enumerate(cluster.list_names("gateway")):
            if gateway in names:
                cluster.wait_for_refusal(index)
            else:
                check_gateway_serves(cluster, index)

    run_cuts(
        scenario,
        lambda: cluster.list_zone(cluster.nodes[cluster.get_coordinator()]["zone"]),
        check_service,
    )
    scenario.finish(REFUSAL_CODES)


def test_cut_off_majority_of_controllers(start_scenario):
    scenario = start_scenario(NamespaceCluster)
    cluster = scenario.cluster
    names = cluster.list_names("controller")[1:]
    run_cuts(scenario, lambda: names, lambda _: cluster.wait_for_refusal())
    scenario.finish(REFUSAL_CODES)


def test_cut_off_replica_group(start_scenario):
    scenario = start_scenario(NamespaceCluster)
    cluster = scenario.cluster
    run_cuts(scenario, lambda: cluster.list_group(1), lambda _: cluster.wait_for_refusal())
    assert cluster.count_recoveries() == 0
    scenario.finish(REFUSAL_CODES)


def test_coordinator_that_can_only_send_commits_no_step_in_its_own_zone(start_scenario):
    """The cut starts once a step's segments are stored. Such a commit would force a recovery."""
    scenario = start_scenario(ProxiedCluster)
    cluster, proxy = scenario.cluster, scenario.cluster.proxy
    coordinator = cluster.get_coordinator()
    zone = cluster.list_zone(cluster.nodes[coordinator]["zone"])

    def enters_zone(message):
        return message.receiver in zone and message.sender not in zone

    with contextlib.ExitStack() as cut:
        writes = cut.enter_context(proxy.watch_messages("etcd_write"))
        reports = cut.enter_context(proxy.drop_messages("prepared", enters_zone))
        for kind in ("heartbeat", "ping_reply", "server_status"):
            cut.enter_context(proxy.drop_messages(kind, lambda m: reports and enters_zone(m)))
        wait_until(lambda: reports, "a step is prepared")
        wait_until(lambda: {m.sender for m in writes} - {coordinator}, "a successor takes over")
    views = {m.body.record.view for m in writes if m.sender == coordinator}
    assert all(int.from_bytes(view).bit_count() > cluster.partition_count for view in views)
    scenario.wait_for_recovery()
    assert cluster.count_recoveries() == 0
    scenario.finish(REFUSAL_CODES)
