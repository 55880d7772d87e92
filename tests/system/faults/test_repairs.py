"""A repair moves a server of an imported network, whose host lacks the new partition's files."""

import shutil
import time

import pytest
from harness.machines import MachineCluster
from harness.processes import run_neurocut, wait_until
from harness.workload import PROBE_ROWS, make_batch


@pytest.fixture
def start_imported_cluster(start_cluster, manage_cluster, tmp_path):
    """Takes the options of MachineCluster.configure, and returns the running cluster."""

    def start_new_cluster(**options):
        origin = start_cluster(servers=1)
        origin.run_client("export", tmp_path / "network")
        origin.stop()
        cluster = manage_cluster(MachineCluster(tmp_path / "cluster"))
        cluster.configure(tmp_path / "network", gateways=1, **options)
        cluster.start()
        return cluster

    return start_new_cluster


def list_moved_servers(cluster, state):
    """Returns the report entries of the servers in `state` that have moved to partition 0."""
    return [
        node
        for node in cluster.fetch_report()["nodes"]
        if (node["role"], node.get("partition"), node["state"]) == ("server", 0, state)
        and node["name"] not in cluster.list_group(0)
    ]


def test_repair_waits_for_a_server_that_fetches_files(start_imported_cluster):
    """The fetch lasts as long as the sources' files are hidden."""
    cluster = start_imported_cluster(partitions=3, replicas=4, repair_delay_ms=2000)
    *lost_names, source = cluster.list_group(0)
    host_directory = cluster.get_host_directory(cluster.nodes[source]["host"])
    (part_path,) = host_directory.glob("model/destinations-00000.*")
    hidden_path = part_path.rename(host_directory / "hidden")
    cluster.kill_nodes(*lost_names)
    wait_until(lambda: list_moved_servers(cluster, "joining"), "a server has moved")
    # A joining server that is silent for 10 s and the repair delay counts as lost.
    deadline = time.monotonic() + 18
    while time.monotonic() < deadline:
        assert len(list_moved_servers(cluster, "joining")) <= 1
        time.sleep(0.5)
    (node,) = wait_until(lambda: list_moved_servers(cluster, "joining"), "it is still joining")
    assert node["awaited"] == "it fetches the files of its partition"
    hidden_path.rename(part_path)
    wait_until(lambda: list_moved_servers(cluster, "active"), "it is active")


@pytest.mark.parametrize("is_gateway_down", [False, True])
def test_replaced_server_that_a_repair_had_moved_gets_its_files(
    start_imported_cluster, is_gateway_down
):
    cluster = start_imported_cluster(
        partitions=2, replicas=3, repair_delay_ms=5000, checkpoint_interval_ms=500
    )
    gateway = cluster.get_gateway()
    *first_names, third_name = cluster.list_group(0)
    cluster.kill_nodes(*first_names)
    name = wait_until(lambda: list_moved_servers(cluster, "active"), "it has moved")[0]["name"]
    cluster.kill_nodes(third_name)
    for sequence in range(10):
        gateway.train_batch(make_batch(sequence))
        time.sleep(0.3)
    cluster.wait_for_checkpoint()
    logits = gateway.score_rows(PROBE_ROWS)["logits"]
    cluster.kill_nodes(name)
    old_host, new_host = cluster.nodes[name]["host"], cluster.get_host(30)
    shutil.rmtree(cluster.get_host_directory(old_host))
    if is_gateway_down:
        cluster.kill_nodes("gateway-0")
        options = {"old_host": old_host, "new_host": new_host}
        note = run_neurocut("replace", cluster.output_directory, **options).stderr
        assert f"--old-host {new_host} --new-host {new_host}" in note
        cluster.start_nodes("gateway-0")
        old_host = new_host
    wait_until(lambda: cluster.fetch_report()["phase"] == "blocked", "the cluster is blocked")
    cluster.replace_host(old_host, new_host)
    cluster.copy_cluster_file()
    cluster.start_nodes(name)
    assert gateway.score_rows(PROBE_ROWS)["logits"] == logits
