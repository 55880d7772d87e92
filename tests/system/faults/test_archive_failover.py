"""`neurocut archive` during network partitions."""

from harness.namespaces import NamespaceCluster
from harness.processes import wait_until


def test_archive_leaves_a_gateway_that_is_cut_off(create_scenario, tmp_path):
    cluster = create_scenario(NamespaceCluster, replicas=1).cluster
    cluster.start()
    with cluster.cut_off_nodes("gateway-0"):
        gateway = cluster.get_gateway()
        wait_until(
            lambda: "coordinator" not in gateway.fetch_json("/v1/status"), "gateway-0 has no report"
        )
        cluster.run_client("archive", tmp_path / "archive")


def test_first_archive_run_ends_if_one_controller_is_unreachable(create_scenario, tmp_path):
    cluster = create_scenario(NamespaceCluster, replicas=1, gateways=1).cluster
    cluster.start()
    follower = min(set(cluster.list_names("controller")) - {cluster.get_coordinator()})
    with cluster.drop_packets({"gateway-0": [follower], follower: ["gateway-0"]}):
        cluster.run_client("archive", tmp_path / "archive")
    assert cluster.get_gateway().fetch_json("/v1/admin/state")["retain_mb"] == 1000
