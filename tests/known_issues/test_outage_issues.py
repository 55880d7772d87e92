"""Faults after which service, checkpoints or exports stop."""

import os
import signal
import subprocess
import time

import pytest
from harness.namespaces import NamespaceCluster
from harness.processes import wait_until
from harness.workload import make_batch
from known_issue import (
    check_promise,
    is_scoring,
    known_issue,
    poll_condition,
)

pytestmark = known_issue


def test_restarted_controller_restores_service_without_the_receiver_of_its_handover(
    configure_cluster,
):
    cluster = configure_cluster()
    cluster.start()
    gateway = cluster.get_gateway()
    with cluster.pause_nodes("controller-2"):
        cluster.stop_node("controller-1", signal.SIGTERM)
    gateway.train_batch(make_batch(0))
    cluster.kill_nodes("controller-0")
    wait_until(lambda: not is_scoring(gateway), "scores are refused")
    cluster.start_nodes("controller-1")
    check_promise(
        poll_condition(lambda: is_scoring(gateway), 10),
        "a majority of the controllers has run for 10 s with intact disks, and no score is served",
    )


@pytest.mark.parametrize(
    ("controller_count", "signal_number"), [(3, signal.SIGKILL), (5, signal.SIGTERM)]
)
def test_restarted_controller_of_a_bare_majority_restores_service(
    configure_cluster, controller_count, signal_number
):
    cluster = configure_cluster(controllers=controller_count)
    cluster.start()
    gateway = cluster.get_gateway()
    cluster.kill_nodes(*cluster.list_names("controller")[controller_count // 2 + 1 :])
    gateway.train_batch(make_batch(0))
    cluster.stop_node("controller-1", signal_number)
    wait_until(lambda: not is_scoring(gateway), "scores are refused")
    cluster.start_nodes("controller-1")
    check_promise(
        poll_condition(lambda: is_scoring(gateway), 20),
        "a majority of the controllers has run for 20 s with intact disks, and no score is served",
    )


@pytest.mark.manual
def test_commits_go_on_when_every_fsync_takes_seconds(configure_cluster, resources):
    """A batch needs about six fsyncs in a row."""
    cluster = configure_cluster()
    cluster.start()
    gateway = cluster.get_gateway()
    pids = cluster.list_pids(*cluster.list_names("controller"))
    command = ["strace", "-fqq", "-o", os.devnull, "--trace=fsync,fdatasync"]
    command += ["--inject=fsync,fdatasync:delay_enter=3s", *(f"--attach={pid}" for pid in pids)]
    resources.callback(resources.enter_context(subprocess.Popen(command)).kill)
    for sequence in range(4):
        batch = make_batch(sequence)
        check_promise(
            poll_condition(
                lambda b=batch: gateway.send_request("/v1/train", b).status_code == 200, 45
            ),
            "no batch was acknowledged for 45 s",
        )


def test_ok_to_stop_keeps_a_server_that_the_other_controllers_reach(configure_cluster):
    cluster = configure_cluster(NamespaceCluster)
    cluster.start()
    cluster.wait_until_healthy()
    coordinator = cluster.get_coordinator()
    others = [name for name in cluster.list_names("controller") if name != coordinator]
    with cluster.drop_packets(dict.fromkeys(others, ("server-1",)) | {"server-1": others}):
        time.sleep(8)

        def is_stop_allowed():
            arguments = "cluster", "ok-to-stop", coordinator, "server-0"
            return cluster.run_client(*arguments, check=False).returncode == 0

        check_promise(not poll_condition(is_stop_allowed, 20), "the stop was allowed")


def test_status_shows_a_blocked_etcd_peer_port(configure_cluster):
    """One of these pairs has both raft followers, which need each other once the leader stops."""
    cluster = configure_cluster(NamespaceCluster)
    cluster.start()

    def is_healthy():
        nodes = cluster.get_gateway().get_status()["nodes"]
        return {node["health"] for node in nodes} == {"healthy"}

    for indices in (1, 2), (0, 2), (0, 1):
        cluster.wait_until_healthy()
        names = [f"controller-{index}" for index in indices]
        for receiver, sender in names, names[::-1]:
            host, port = cluster.nodes[sender]["host"], cluster.nodes[receiver]["etcd_port"] + 1
            rule = f"type filter hook input priority 0; ip saddr {host} tcp dport {port} drop;"
            cluster.run_nft(receiver, f"table ip ports {{ chain input {{ {rule} }}; }}")
        time.sleep(8)
        check_promise(not poll_condition(is_healthy, 3), f"{names} count as healthy")
        for name in names:
            cluster.run_nft(name, "delete table ip ports")
