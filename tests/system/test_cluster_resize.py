"""`neurocut cluster resize` on a running cluster of `neurocut up`."""

import subprocess

from harness.processes import build_command, get_error_output, run_neurocut, wait_until
from harness.workload import PROBE_ROWS, make_batch


def resize_cluster(cluster, **counts):
    return run_neurocut("cluster", "resize", data_dir=cluster.directory, **counts)


def list_names(cluster, role):
    return [node["name"] for node in cluster.list_nodes(role)]


def read_state(cluster):
    gateway = cluster.get_gateway(-1)
    return gateway.get_model_state(), gateway.score_rows(PROBE_ROWS)["logits"]


def test_growth_and_shrink_keep_the_model_and_its_snapshots(start_cluster):
    cluster = start_cluster(servers=4, replicas=2, secure=True)
    cluster.get_gateway().train_batch(make_batch(1))
    snapshot_state = read_state(cluster)
    cluster.run_client("snapshot", "create")
    cluster.get_gateway().train_batch(make_batch(2))
    state = read_state(cluster)

    assert "partitions 2 x replicas 4" in resize_cluster(cluster, servers=8, gateways=2).stdout
    assert list_names(cluster, "gateway") == ["gateway-0", "gateway-1"]
    assert read_state(cluster) == state
    first_servers = [f"server-{index}" for index in range(4)]
    cluster.run_client("cluster", "remove", *first_servers, "gateway-0")
    resize_cluster(cluster)
    assert list_names(cluster, "server") == [f"server-{index}" for index in range(4, 8)]
    assert not any((cluster.directory / "nodes" / name).exists() for name in first_servers)

    cluster.kill_all_processes()
    cluster.start()
    assert read_state(cluster) == state
    gateway = cluster.get_gateway()
    assert gateway.train_batch(make_batch(2))["duplicate"]
    (snapshot,) = gateway.fetch_json("/v1/admin/state")["snapshots"]
    cluster.run_client("rollback", to_version=snapshot["version"])
    assert read_state(cluster)[1] == snapshot_state[1]
    assert list_names(cluster, "gateway") == ["gateway-1"]

    # A change of the partitions starts again from a first configuration.
    cluster.run_client("snapshot", "delete", snapshot["version"])
    cluster.stop()
    cluster.start(partitions=1)
    assert list_names(cluster, "server") == ["server-0", "server-1"]
    assert read_state(cluster)[1] == snapshot_state[1]


def test_unsafe_changes_are_refused_and_a_drain_can_be_cancelled(start_cluster):
    cluster = start_cluster(servers=3)
    gateway = cluster.get_gateway()

    def get_refusal(*arguments):
        result = cluster.run_client("cluster", *arguments, check=False)
        assert result.returncode == 1
        return result.stderr

    assert "needs 2; add a server" in get_error_output(
        "cluster", "resize", data_dir=cluster.directory, servers=1
    )
    assert "no active gateway" in get_refusal("remove", "gateway-0")
    assert "is a controller" in get_refusal("drain", "controller-0")
    assert "no node named 'server-9'" in get_refusal("remove", "server-9")
    assert gateway.get_status()["configuration"] == 0

    cluster.run_client("cluster", "drain", "server-1")
    assert "server-1 draining: done" in cluster.run_client("status").stdout
    assert 'neurocut_changing_nodes{state="draining"} 1' in gateway.send_request("/metrics").text
    assert "needs 2" in get_refusal("drain", "server-2")
    cluster.run_client("cluster", "restore", "server-1")
    assert {node["state"] for node in gateway.get_status()["nodes"]} == {"active"}


def test_committed_change_completes_after_the_command_and_the_cluster_are_killed(start_cluster):
    cluster = start_cluster(servers=2, replicas=2)
    cluster.get_gateway().train_batch(make_batch(1))
    state = read_state(cluster)
    for server_count in (4, 2):
        gateway = cluster.get_gateway()
        number = gateway.get_status()["configuration"]
        command = build_command("cluster", "resize", data_dir=cluster.directory)
        with subprocess.Popen([*command, f"--servers={server_count}"]) as process:
            try:
                wait_until(
                    lambda g=gateway, n=number: g.get_status()["configuration"] > n,
                    "the change is committed",
                )
            finally:
                process.kill()
        cluster.kill_all_processes()
        cluster.start()
        resize_cluster(cluster)
        assert len(list_names(cluster, "server")) == server_count
        assert read_state(cluster) == state
