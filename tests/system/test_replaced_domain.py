"""A replaced server counts in the failure domain of its new host."""

import shutil

import pytest
from harness.machines import MachineCluster
from harness.processes import run_neurocut, wait_until
from harness.workload import make_batch


def initialize_one_zone(cluster, model):
    cluster.directory.mkdir()
    hosts_file = cluster.directory / "hosts.txt"
    roles = ["server"] * 3 + ["controller"] * 3 + ["gateway"]
    lines = (f"{cluster.get_host(i)} east cores=1 role={role}\n" for i, role in enumerate(roles))
    hosts_file.write_text("".join(lines))
    options = {"partitions": 1, "replicas": 3, "memory": "64G", "checkpoint_interval_ms": 200}
    run_neurocut("init", model=model, hosts=hosts_file, output=cluster.output_directory, **options)
    for host in cluster.list_hosts():
        cluster.copy_host_directory(host)


def add_servers(cluster, host):
    hosts_file = cluster.directory / "added-hosts.txt"
    hosts_file.write_text(f"{host} east cores=1 role=server\n" * 3)
    run_neurocut("cluster", "add", cluster.output_directory, hosts=hosts_file)
    del cluster.nodes
    cluster.copy_host_directory(host)
    cluster.start_nodes("server-3", "server-4")
    wait_until(
        lambda: {node["state"] for node in cluster.fetch_report()["nodes"]} == {"active"},
        "all nodes are active",
    )


@pytest.mark.parametrize("is_cluster_file_copied", [True, False])
def test_new_host_may_lose_its_disks(
    tmp_path, manage_cluster, payment_model, is_cluster_file_copied
):
    cluster = manage_cluster(MachineCluster(tmp_path / "cluster"))
    initialize_one_zone(cluster, payment_model)
    cluster.start()
    new_host = cluster.get_host(20)
    cluster.kill_nodes("server-2")
    cluster.replace_host(cluster.nodes["server-2"]["host"], new_host)
    if is_cluster_file_copied:
        cluster.copy_cluster_file()
    cluster.start_nodes("server-2")
    add_servers(cluster, new_host)
    gateway = cluster.get_gateway()
    for sequence in range(1, 6):  # The fallback follows the change too.
        gateway.train_batch(make_batch(sequence))
        cluster.wait_for_checkpoint()
    cluster.poll_status_until_healthy()
    state = gateway.get_model_state()
    holders = filter(cluster.list_checkpoint_files, cluster.list_names("server"))
    assert len({cluster.nodes[name]["host"] for name in holders}) > 1

    cluster.stop()
    shutil.rmtree(cluster.get_host_directory(new_host) / "data")
    cluster.start()
    assert gateway.get_model_state() == state


def test_host_of_a_removed_server_replaces_another(tmp_path, manage_cluster, payment_model):
    cluster = manage_cluster(MachineCluster(tmp_path / "cluster"))
    initialize_one_zone(cluster, payment_model)
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(1))
    old_host, freed_host = (cluster.nodes[name]["host"] for name in ("server-1", "server-2"))
    run_neurocut("cluster", "remove", "server-2", deployment=cluster.output_directory)
    cluster.kill_nodes("server-1", "server-2")
    cluster.replace_host(old_host, freed_host)
    cluster.copy_cluster_file()
    cluster.start_nodes("server-1")
    cluster.poll_status_until_healthy()
