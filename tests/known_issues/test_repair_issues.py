"""Repairs that do not finish."""

import pytest
from harness.namespaces import NamespaceCluster
from harness.processes import wait_until
from known_issue import check_promise, known_issue, poll_condition

REPAIR_TIMEOUT_SECONDS = 45


@pytest.mark.manual
@pytest.mark.parametrize("is_link_broken", [False, pytest.param(True, marks=known_issue)])
def test_stalled_fetch_does_not_block_the_repair(
    start_cluster, configure_cluster, tmp_path, is_link_broken
):
    origin = start_cluster()
    origin.run_client("export", tmp_path / "network")
    origin.stop()
    cluster = configure_cluster(
        NamespaceCluster, model=tmp_path / "network", partitions=3, replicas=4, repair_delay_ms=2000
    )
    cluster.start()
    *lost_names, source_name = cluster.list_group(0)

    def list_servers(state):
        nodes = cluster.fetch_report()["nodes"]
        return [node for node in nodes if (node["role"], node["state"]) == ("server", state)]

    def has_moved_server():
        nodes = (node for node in list_servers("active") if node["partition"] == 0)
        return any(node["name"] not in cluster.list_group(0) for node in nodes)

    cluster.kill_nodes(*lost_names)
    moved_name = wait_until(lambda: list_servers("moving"), "a server moves")[0]["name"]
    blocked_senders = {moved_name: [source_name], source_name: [moved_name]}
    with cluster.drop_packets(blocked_senders if is_link_broken else {}):
        check_promise(
            poll_condition(has_moved_server, REPAIR_TIMEOUT_SECONDS),
            f"partition 0 has one running server after {REPAIR_TIMEOUT_SECONDS} s",
        )
