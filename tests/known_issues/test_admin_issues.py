"""Node changes, exports and rollbacks that fail or wait."""

import asyncio
import re
import shutil
import subprocess
import time

import pytest
from harness.machines import MachineCluster
from harness.namespaces import NamespaceCluster
from harness.processes import run_neurocut, wait_until
from harness.workload import PAYMENT_MODEL, make_batch
from known_issue import (
    WIDE_MODEL,
    check_promise,
    create_snapshot,
    is_scoring,
    known_issue,
    make_wide_batch,
    poll_condition,
    start_client,
)
from pipelining import encode_request, open_connection, read_status_code

pytestmark = known_issue


@pytest.fixture
def export_network(start_cluster, tmp_path):
    """Takes a model's text, and returns the directory of its exported network."""

    def export_new_network(model_text=PAYMENT_MODEL):
        cluster = start_cluster(model_text)
        cluster.run_client("export", tmp_path / "network")
        cluster.stop()
        return tmp_path / "network"

    return export_new_network


def list_moved_servers(cluster, partition, state):
    """Returns the names of the servers in `state` that a repair has moved to `partition`."""
    return [
        node["name"]
        for node in cluster.fetch_report()["nodes"]
        if (node["role"], node.get("partition"), node["state"]) == ("server", partition, state)
        and node["name"] not in cluster.list_group(partition)
    ]


@pytest.mark.manual
def test_repair_waits_for_a_server_that_fetches_files(configure_cluster, export_network):
    network = export_network(PAYMENT_MODEL.replace("5_000", "250_000"))
    cluster = configure_cluster(
        NamespaceCluster, model=network, partitions=4, replicas=4, repair_delay_ms=2000
    )
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(1))
    sizes = [path.stat().st_size for path in sorted(cluster.output_directory.glob("model/part-*"))]
    partition = sizes.index(max(sizes))
    for index, node in enumerate(cluster.nodes.values()):
        if node["role"] == "server":
            limit = ["tbf", "rate", "16mbit", "burst", "128kb", "limit", "4mb"]
            subprocess.run(
                ["tc", "qdisc", "add", "dev", f"port{index}", "root", *limit], check=True
            )
    cluster.kill_nodes(*cluster.list_group(partition)[:2])
    wait_until(lambda: list_moved_servers(cluster, partition, "joining"), "a server has moved")
    check_promise(
        not poll_condition(lambda: len(list_moved_servers(cluster, partition, "joining")) > 1, 120),
        f"two servers join partition {partition} at the same time",
    )


def test_replaced_server_that_a_repair_had_moved_gets_its_files(configure_cluster, export_network):
    cluster = configure_cluster(
        MachineCluster,
        model=export_network(),
        partitions=2,
        replicas=3,
        repair_delay_ms=5000,
        checkpoint_interval_ms=500,
    )
    cluster.start()
    gateway = cluster.get_gateway()
    *first_names, third_name = cluster.list_group(0)
    cluster.kill_nodes(*first_names)
    name = wait_until(lambda: list_moved_servers(cluster, 0, "active"), "a server has moved")[0]
    cluster.kill_nodes(third_name)
    for sequence in range(10):
        gateway.train_batch(make_batch(sequence))
        time.sleep(0.3)
    cluster.wait_for_checkpoint()
    cluster.kill_nodes(name)
    wait_until(lambda: not is_scoring(gateway), "scores are refused")
    old_host = cluster.nodes[name]["host"]
    shutil.rmtree(cluster.get_host_directory(old_host))
    cluster.replace_host(old_host, cluster.get_host(30))
    cluster.copy_cluster_file()
    cluster.start_nodes(name)
    check_promise(
        poll_condition(lambda: is_scoring(gateway), 20),
        f"no score 20 s after replacing {name}: {gateway.fetch_json('/v1/status')['detail']}",
    )


@pytest.mark.usefixtures("private_network")
def test_port_of_a_removed_gateway_can_be_used_again(start_cluster):
    cluster = start_cluster(gateways=2, port=None)
    run_neurocut("cluster", "resize", data_dir=cluster.directory, gateways=1)
    result = run_neurocut("cluster", "resize", data_dir=cluster.directory, gateways=2, check=False)
    check_promise("Address already in use" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("command", ["export", "rollback"])
def test_added_server_that_never_started_delays_no_command(
    configure_cluster, resources, tmp_path, command
):
    """The commands wait for that server's scrub for 10 checkpoint intervals, which is 100 s."""
    cluster = configure_cluster(replicas=3)
    cluster.start()
    gateway = cluster.get_gateway()
    hosts_file = tmp_path / "added-hosts.txt"
    hosts_file.write_text(f"{cluster.get_host(80)} zone-0\n")
    run_neurocut("cluster", "add", cluster.output_directory, hosts=hosts_file)
    # A version from before the addition may already have been scrubbed.
    gateway.train_batch(make_batch(0))
    version = create_snapshot(cluster)
    gateway.train_batch(make_batch(1))
    argument = tmp_path / "export" if command == "export" else f"--to-version={version}"
    process = start_client(resources, cluster, command, argument)
    has_exited = poll_condition(lambda: process.poll() is not None, 25)
    check_promise(has_exited, f"{command} still waits after 25 s")
    assert process.returncode == 0


@pytest.mark.usefixtures("private_network")
def test_removed_nodes_do_not_fill_the_configuration(configure_cluster, tmp_path):
    """Servers that never start are added and removed, 100 at a time.

    Zone names of 128 characters reach the limit after 650 servers instead of 1,800.
    """
    cluster = configure_cluster()
    cluster.start()
    hosts_file = tmp_path / "added-hosts.txt"
    for first_index in range(0, 1000, 100):
        hosts_file.write_text(
            "".join(
                f"127.0.{100 + index // 200}.{1 + index % 200} {'abc'[index % 3] * 128}\n"
                for index in range(first_index, first_index + 100)
            )
        )
        arguments = ("cluster", "add", cluster.output_directory)
        result = run_neurocut(*arguments, hosts=hosts_file, check=False)
        is_full = "the configuration would list" in result.stderr
        check_promise(not is_full, f"after {first_index} servers: {result.stderr}")
        assert result.returncode == 0, result.stderr
        names = re.findall(r"^Joining: +(\S+)", result.stdout, re.MULTILINE)
        run_neurocut("cluster", "remove", *names, deployment=cluster.output_directory)


async def send_empty_ranges(gateway, producer_count, first_sequence):
    claim = {"sequence": first_sequence, "last_sequence": first_sequence + 1}
    pending_ids = [f"p{index}" for index in range(producer_count)]
    async with open_connection(gateway) as (reader, writer):
        while pending_ids:
            sent_ids, pending_ids = pending_ids[:2000], pending_ids[2000:]
            bodies = (claim | {"producer_id": producer_id} for producer_id in sent_ids)
            writer.write(b"".join(encode_request("/v1/train", body) for body in bodies))
            for producer_id in sent_ids:
                if (status_code := await read_status_code(reader)) != 200:
                    assert status_code in (429, 503, 504)
                    pending_ids.append(producer_id)


@pytest.mark.manual
def test_idle_producers_do_not_make_a_rollback_uncertain(start_cluster):
    """74,000 producers have a history at each of 15 snapshots, which are then deleted."""
    cluster = start_cluster()
    gateway = cluster.get_gateway()
    versions = []
    for index in range(15):
        asyncio.run(asyncio.wait_for(send_empty_ranges(gateway, 74_000, 2 * index), 240))
        versions.append(create_snapshot(cluster))
    for version in versions:
        cluster.run_client("snapshot", "delete", version)
    versions = []
    for sequence in range(12):
        gateway.train_batch(make_batch(sequence))
        versions.append(create_snapshot(cluster))
    cluster.run_client("rollback", to_version=versions[1])
    reply = gateway.fetch_json("/v1/producers/ledger")
    check_promise(not reply["possibly_rolled_back_ranges"], str(reply))
    assert reply["rolled_back_ranges"] == [{"first": 2, "last": 11}]


@pytest.mark.manual
def test_rollback_counts_only_the_parameters_that_differ(configure_cluster):
    """The snapshot is a chain of files whose overridden values exceed the limit of 26 million."""
    cluster = configure_cluster(model_text=WIDE_MODEL, replicas=1)
    cluster.start()
    gateway = cluster.get_gateway()
    for sequence in range(56):
        gateway.train_batch(make_wide_batch("ledger", sequence, 40, 1000))
    version = create_snapshot(cluster)
    gateway.train_batch(make_wide_batch("bad-feed", 0, 2, 4))
    result = cluster.run_client("rollback", to_version=version, check=False)
    check_promise("differ from the snapshot" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


def test_removal_is_reported_although_the_first_gateway_reaches_no_server(configure_cluster):
    cluster = configure_cluster(NamespaceCluster, replicas=6, gateways=2)
    cluster.start()
    servers = cluster.list_names("server")
    with cluster.drop_packets({"gateway-0": servers} | {name: ["gateway-0"] for name in servers}):
        gateway = cluster.get_gateway(0)
        wait_until(lambda: gateway.fetch_json("/v1/status")["phase"] == "blocked", "it is blocked")
        options = {"deployment": cluster.output_directory, "timeout": 15, "check": False}
        # A command asks the other gateway if one status has the phase `unknown`, as under load.
        for name in servers[2:]:
            result = run_neurocut("cluster", "remove", name, **options)
            wait_until(
                lambda name=name: all(n["name"] != name for n in cluster.fetch_report(1)["nodes"]),
                f"{name} is removed",
            )
            check_promise(result.returncode == 0, result.stderr)


def test_ok_to_stop_refuses_the_only_server_that_the_gateways_reach(configure_cluster):
    cluster = configure_cluster(NamespaceCluster)
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))

    def may_stop():
        return cluster.run_client("cluster", "ok-to-stop", "server-0", check=False).returncode == 0

    # A gateway notices the cut if it is still connecting, or uses that link meanwhile.
    for _ in range(10):
        cluster.wait_until_healthy()
        time.sleep(3)
        with cluster.drop_packets({"server-1": ["gateway-0"], "gateway-0": ["server-1"]}):
            time.sleep(6)
            check_promise(not poll_condition(may_stop, 3), "server-0 may stop")
