"""The runbooks "Restart in turn" and "Replace a node", with no wait after the status."""

import signal

import pytest
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch

SNAPSHOT_COUNT = 3


@pytest.fixture
def idle_cluster(create_scenario):
    """Trained and with snapshots. It does not train, so no step reveals a failed server."""
    options = {"partitions": 1, "replicas": 2, "checkpoint_interval_ms": 200}
    cluster = create_scenario(model_text=PAYMENT_MODEL, **options).cluster
    cluster.start()
    for sequence in range(SNAPSHOT_COUNT):
        cluster.get_gateway().train_batch(make_batch(sequence))
        cluster.run_client("snapshot", "create")
    return cluster


def test_node_that_stops_with_open_sockets_is_not_healthy(idle_cluster):
    cluster = idle_cluster
    for role in ("server", "controller", "gateway"):
        cluster.poll_status_until_healthy()
        coordinator = cluster.get_coordinator()
        name = [name for name in cluster.list_names(role) if name != coordinator][-1]
        with cluster.pause_nodes(name):
            nodes = cluster.get_gateway().fetch_json("/v1/status")["nodes"]
        assert all(node["health"] != "healthy" for node in nodes if node["name"] == name)


@pytest.mark.parametrize("role", ["server", "controller"])
def test_disks_are_replaced_in_turn(idle_cluster, role):
    cluster = idle_cluster
    gateway = cluster.get_gateway()
    expected_logits = gateway.score_rows(PROBE_ROWS)["logits"]
    cluster.poll_status_until_healthy()
    for name in cluster.list_names(role):
        assert cluster.stop_node(name, signal.SIGTERM) == 0
        cluster.wipe_disk(name)
        cluster.launch_node(name)
        cluster.poll_status_until_healthy()
    assert cluster.count_recoveries() == 0
    assert gateway.score_rows(PROBE_ROWS)["logits"] == expected_logits
    snapshots = gateway.fetch_json("/v1/admin/state")["snapshots"]
    assert [snapshot["health"] for snapshot in snapshots] == SNAPSHOT_COUNT * ["replicated"]
