"""Servers and gateways join, leave and are repaired on a secured cluster of machines under load."""

import re
import shutil
import subprocess
import time
import tomllib

from harness.load import CONNECTION_CODES, REFUSAL_CODES
from harness.machines import REPLACED_EXIT_STATUS, MachineCluster
from harness.namespaces import NamespaceCluster
from harness.processes import TIMEOUT_SECONDS, build_command, run_neurocut, wait_until
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch


def add_hosts(cluster, *hosts):
    """Follows docs/reconfiguration.md, "Several machines". Returns the new names."""
    old_names = set(cluster.nodes)
    hosts_file = cluster.directory / "added-hosts.txt"
    lines = (f"{cluster.get_host(i)} zone-{i % 3} cores=1 {words}\n" for i, words in hosts)
    hosts_file.write_text("".join(lines))
    run_neurocut("cluster", "add", cluster.output_directory, hosts=hosts_file)
    del cluster.nodes
    names = [name for name in cluster.nodes if name not in old_names]
    for name in names:
        cluster.copy_host_directory(cluster.nodes[name]["host"])
    return names


def expect_final_exits(cluster, *names):
    for name in names:
        assert cluster.processes[name].wait(TIMEOUT_SECONDS) == REPLACED_EXIT_STATUS
        del cluster.processes[name]


def list_active_groups(cluster):
    groups = [[] for _ in range(cluster.partition_count)]
    for node in cluster.fetch_report()["nodes"]:
        if (node["role"], node["state"], node["health"]) == ("server", "active", "healthy"):
            groups[node["partition"]].append(node["name"])
    return groups


def wait_for_group_sizes(cluster, sizes):
    def has_sizes():
        cluster.get_gateway().check_metrics()
        return [len(group) for group in list_active_groups(cluster)] == sizes

    wait_until(has_sizes, f"the groups have {sizes} healthy servers")


def test_every_server_is_replaced_without_a_refused_score(start_scenario):
    scenario = start_scenario(MachineCluster, partitions=1)
    cluster = scenario.cluster
    old_names = cluster.list_names("server")
    hosts = [(index, "") for index in range(10, 13)] + [(14, "role=gateway")]
    cluster.start_nodes(*add_hosts(cluster, *hosts))
    assert add_hosts(cluster, *hosts) == []
    wait_for_group_sizes(cluster, [6])
    cluster.wait_for_scores()

    run_neurocut("cluster", "remove", *old_names, "gateway-2", deployment=cluster.output_directory)
    expect_final_exits(cluster, *old_names, "gateway-2")
    assert len(cluster.list_urls()) == 2
    assert not (cluster.output_directory / "hosts" / cluster.nodes["server-0"]["host"]).exists()
    # Its cluster file still lists it, and only the cluster can tell it otherwise.
    cluster.wipe_disk("server-0")
    cluster.launch_node("server-0")
    expect_final_exits(cluster, "server-0")
    del cluster.nodes

    cluster.kill_nodes("server-3")
    cluster.replace_host(cluster.nodes["server-3"]["host"], cluster.get_host(20))
    cluster.copy_cluster_file()
    scenario.restart_nodes("server-3")
    scenario.finish()


def test_changes_resume_after_kills(start_scenario):
    scenario = start_scenario(MachineCluster, replicas=2)
    cluster = scenario.cluster
    # The first command ends after its commit, before it has written any file.
    old_deployment = shutil.copytree(cluster.output_directory, cluster.directory / "old-deployment")
    names = add_hosts(cluster, (10, ""), (11, ""))
    shutil.rmtree(cluster.output_directory)
    old_deployment.rename(cluster.output_directory)
    assert add_hosts(cluster, (10, ""), (11, "")) == []
    for name in names:
        cluster.copy_host_directory(cluster.nodes[name]["host"])
    cluster.start_nodes(*names)
    victims = [cluster.get_coordinator(), names[0]]
    cluster.kill_nodes(*victims)
    scenario.restart_nodes(*victims)
    wait_for_group_sizes(cluster, [3, 3])

    command = build_command("cluster", "remove", "server-0", deployment=cluster.output_directory)
    number = cluster.fetch_report()["configuration"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: cluster.fetch_report()["configuration"] > number, "it is committed")
        finally:
            process.kill()
    running_names = list(cluster.processes)
    cluster.stop()
    # The first nodes' cluster files have never listed the added ones, so only the log has them.
    for name in cluster.nodes.keys() - names:
        (cluster.get_data_directory(name) / "configuration").unlink(missing_ok=True)
    for name in running_names:
        cluster.launch_node(name)
    expect_final_exits(cluster, "server-0")
    wait_for_group_sizes(cluster, [2, 3])
    scenario.finish(REFUSAL_CODES + CONNECTION_CODES)


def test_repair_of_an_imported_network_and_return_of_a_lost_server(
    start_cluster, manage_cluster, tmp_path
):
    origin = start_cluster(servers=1)
    origin.get_gateway().train_batch(make_batch(1))
    origin.run_client("export", tmp_path / "network")
    origin.stop()
    cluster = manage_cluster(MachineCluster(tmp_path / "cluster"))
    cluster.configure(tmp_path / "network", replicas=4, gateways=1, repair_delay_ms=2000)
    cluster.start()
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(2))
    logits = gateway.score_rows(PROBE_ROWS)["logits"]

    *lost_names, survivor = cluster.list_group(0)
    cluster.kill_nodes(*lost_names[:2])
    shutil.rmtree(cluster.get_data_directory(lost_names[0]))
    wait_for_group_sizes(cluster, [3, 3])
    (moved_name,) = set(list_active_groups(cluster)[0]) - {survivor, *lost_names}
    assert cluster.count_log_lines("fetching the files of partition 0", moved_name) > 0
    assert f"lost {lost_names[0]}, {lost_names[1]}" in cluster.run_client("status").stdout

    # Every score now needs the moved server, which also restarts with its first cluster file.
    cluster.kill_nodes(lost_names[2], survivor, moved_name)
    cluster.start_nodes(moved_name)
    assert gateway.score_rows(PROBE_ROWS)["logits"] == logits
    cluster.start_nodes(*lost_names, survivor)
    gateway.wait_until_healthy()
    assert not gateway.train_batch(make_batch(3))["duplicate"]
    assert sum(map(len, list_active_groups(cluster))) == 8


def test_removed_nodes_do_not_fill_the_configuration(create_scenario):
    """Zone names of 128 characters fill it with the entries of 650 servers."""
    cluster = create_scenario(
        MachineCluster, PAYMENT_MODEL, partitions=1, replicas=2, gateways=1
    ).cluster
    cluster.start()
    (old_name,) = add_hosts(cluster, (10, ""))
    old_host = cluster.nodes[old_name]["host"]
    run_neurocut("cluster", "remove", old_name, deployment=cluster.output_directory)
    old_deployment = shutil.copytree(cluster.output_directory, cluster.directory / "old-deployment")
    hosts_file = cluster.directory / "added-hosts.txt"
    # These servers never start. They share the host of the removed one.
    hosts_file.write_text(f"{old_host} {'z' * 128}\n" * 250)
    for _ in range(3):
        output = run_neurocut("cluster", "add", cluster.output_directory, hosts=hosts_file).stdout
        names = re.findall(r"^Joining: +(\S+)", output, re.MULTILINE)
        run_neurocut("cluster", "remove", *names, deployment=cluster.output_directory)
    entries = cluster.get_gateway().fetch_json("/v1/admin/state")["configuration"]["nodes"]
    assert (len(entries), any(entry.get("host") for entry in entries)) == (751, False)

    # Its cluster file lists it as joining, so only its peers can tell it.
    cluster.launch_node(old_name)
    expect_final_exits(cluster, old_name)
    nodes = tomllib.loads(cluster.cluster_file.read_text())["nodes"]
    assert all(node["replaced_certificates"] for node in nodes if node.get("state") == "removed")

    # Neither this directory nor any first node's cluster file has the addresses.
    host_directories = sorted((old_deployment / "hosts").iterdir())
    run_neurocut("cluster", "remove", old_name, deployment=old_deployment)
    assert sorted((old_deployment / "hosts").iterdir()) == host_directories
    first_names = list(cluster.processes)
    cluster.kill_nodes(*first_names)
    cluster.start_nodes(*first_names)
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.start_nodes(*add_hosts(cluster, (11, "")))
    wait_for_group_sizes(cluster, [3])


def test_removal_is_reported_although_the_first_gateway_reaches_no_server(create_scenario):
    cluster = create_scenario(NamespaceCluster, partitions=1, replicas=6, gateways=2).cluster
    cluster.start()
    servers = cluster.list_names("server")
    with cluster.drop_packets({"gateway-0": servers} | {name: ["gateway-0"] for name in servers}):
        gateway = cluster.get_gateway(0)
        wait_until(lambda: gateway.fetch_json("/v1/status")["phase"] == "blocked", "it is blocked")
        # A command asks the other gateway if one status has the phase `unknown`, as under load.
        for name in servers[2:]:
            run_neurocut("cluster", "remove", name, deployment=cluster.output_directory, timeout=15)
            assert all(node["name"] != name for node in cluster.fetch_report(1)["nodes"])


def test_ok_to_stop_refuses_the_only_server_that_the_gateways_reach(create_scenario):
    cluster = create_scenario(
        NamespaceCluster, PAYMENT_MODEL, partitions=1, replicas=2, gateways=1
    ).cluster
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))
    # An idle gateway sends its requests to only one of the two.
    for cut_name, other_name in (("server-1", "server-0"), ("server-0", "server-1")):
        cluster.wait_until_healthy()
        time.sleep(3)  # A gateway that is still connecting uses every link.
        with cluster.drop_packets({cut_name: ["gateway-0"], "gateway-0": [cut_name]}):
            result = cluster.run_client("cluster", "ok-to-stop", other_name, check=False)
            assert result.returncode != 0, f"{other_name} may stop"
