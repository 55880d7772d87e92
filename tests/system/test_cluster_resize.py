"""`neurocut cluster resize` on a running cluster of `neurocut up`."""

import shutil
import subprocess
from pathlib import Path

import pytest
from harness.namespaces import can_create_namespaces, enter_new_namespace
from harness.processes import build_command, get_error_output, run_neurocut, wait_until
from harness.workload import PROBE_ROWS, make_batch


def resize_cluster(cluster, **counts):
    result = run_neurocut("cluster", "resize", data_dir=cluster.directory, **counts)
    for index in range(len(cluster.list_urls())):
        cluster.get_gateway(index).check_metrics()
    return result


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


def test_malformed_changes_are_refused(start_cluster):
    gateway = start_cluster(servers=2, replicas=2).get_gateway()
    node = {"name": "server-2", "host": "127.0.0.1", "port": 1}
    cases = [
        ([], "must be an object"),
        ({"other": 1}, "other"),
        ({"removed_names": ["<b>"]}, "letters, digits"),
        ({"added_nodes": [node | {"port": 70000}]}, "65535"),
        ({"added_nodes": [node | {"partition": 1}]}, "the cluster chooses"),
        ({"added_nodes": [node | {"is_gateway": True}]}, "http_port"),
        ({"added_nodes": [node | {"host": "a.invalid"}]}, "not loopback"),
    ]
    for change, expected_message in cases:
        action = {"action": "change_nodes", "request_id": "a", "seen_version": 0, "change": change}
        response = gateway.send_request("/v1/admin/actions", action)
        assert response.status_code == 400
        assert expected_message in response.body["error"]["message"]
    assert gateway.get_status()["configuration"] == 0


def test_up_changes_counts_without_an_export_if_the_partitions_stay(start_cluster):
    cluster = start_cluster(servers=2, replicas=2)
    cluster.get_gateway().train_batch(make_batch(1))
    cluster.run_client("snapshot", "create")
    state = read_state(cluster)
    for replica_count, gateway_count in [(3, 2), (2, 1)]:
        cluster.stop()
        cluster.start(replicas=replica_count, gateways=gateway_count)
        assert len(list_names(cluster, "server")) == replica_count
        assert len(cluster.list_urls()) == gateway_count
        assert read_state(cluster) == state
    assert cluster.get_gateway().get_status()["snapshots"] == 1


def test_configuration_outlasts_an_accepted_loss_of_its_commit(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, replicas=2)
    directories = [Path(node["data_dir"]) for node in cluster.list_nodes("controller")]
    cluster.stop()
    for directory in directories:
        subprocess.run(["cp", "-a", "--sparse=always", directory, tmp_path], check=True)
    cluster.start(replicas=3)
    cluster.stop()
    for directory in directories:
        shutil.rmtree(directory)
        shutil.move(tmp_path / directory.name, directory)
    cluster.start(accept_lost_commits=cluster.read_config()["cluster_id"])
    gateway = cluster.get_gateway()

    def is_committed():
        return gateway.fetch_json("/v1/admin/state")["configuration"]["number"] == "2"

    wait_until(is_committed, "the configuration is committed again")
    gateway.train_batch(make_batch(1))
    assert len(list_names(cluster, "server")) == 3


def test_port_of_a_removed_gateway_can_be_used_again(start_cluster):
    if not can_create_namespaces():
        pytest.skip("needs root for a network namespace, in which the default port is free")
    with enter_new_namespace():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        cluster = start_cluster(servers=1, gateways=2, port=None)
        urls = cluster.list_urls()
        resize_cluster(cluster, gateways=1)
        resize_cluster(cluster, gateways=2)
        assert cluster.list_urls() == urls
        cluster.stop()
