"""A machine that `neurocut replace` took out of the cluster runs again with its old files."""

import os
import shutil
import subprocess

import pytest
from harness.load import CONNECTION_CODES
from harness.machines import MachineCluster, OldMachines
from harness.processes import wait_until
from harness.workload import PROBE_ROWS, make_batch
from test_controller_recovery import inject_into_calls, wait_for_commits


@pytest.fixture
def old_machines(tmp_path, manage_cluster):
    return manage_cluster(OldMachines(tmp_path / "old"))


@pytest.fixture
def three_hosts(tmp_path, manage_cluster, payment_model):
    """A running cluster whose hosts each have a server, a controller and a gateway."""
    cluster = manage_cluster(MachineCluster(tmp_path / "cluster"))
    roles = ("server", "controller", "gateway")
    hosts = [(index, f"role={role}") for index in range(3) for role in roles]
    cluster.initialize_hosts(payment_model, hosts, partitions=1)
    cluster.start()
    return cluster


def replace_machine(cluster, old_host, new_host, old_machines):
    """Follows docs/operations.md, "A new machine"."""
    names = cluster.list_host_nodes(old_host)
    cluster.kill_nodes(*(name for name in names if name in cluster.processes))
    cluster.detach_host(old_host, old_machines)
    cluster.replace_host(old_host, new_host)
    cluster.copy_cluster_file()
    cluster.start_nodes(*names)


def launch_nodes(machines):
    for name in machines.nodes:
        machines.launch_node(name)


@pytest.mark.parametrize("controllers", [3, 5])
def test_replaced_zone_boots_again(start_scenario, old_machines, controllers):
    """With five controllers, the zone has two."""
    scenario = start_scenario(MachineCluster, controllers=controllers, checkpoint_interval_ms=1000)
    cluster = scenario.cluster
    names = cluster.list_zone("zone-1")
    assert sum(name.startswith("controller") for name in names) == controllers // 2
    cluster.wait_for_checkpoint()
    cluster.kill_nodes(*names)
    for index, name in enumerate(names):
        old_host = cluster.nodes[name]["host"]
        cluster.detach_host(old_host, old_machines)
        cluster.replace_host(old_host, cluster.get_host(80 + index))
    cluster.copy_cluster_file()
    scenario.restart_nodes(*names)
    scenario.start_load()

    launch_nodes(old_machines)
    old_machines.expect_replaced(*names)
    # The new zone is now needed for a majority of the controllers.
    cluster.kill_nodes(*cluster.list_zone("zone-2"))
    if controllers == 5:
        cluster.kill_nodes("controller-0")
    scenario.finish(CONNECTION_CODES)


def test_all_replaced_hosts_boot_before_the_current_ones(three_hosts, old_machines):
    cluster = three_hosts
    for index in range(3):
        cluster.get_gateway().train_batch(make_batch(index))
        replace_machine(cluster, cluster.get_host(index), cluster.get_host(index + 3), old_machines)
        cluster.wait_until_healthy()
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(3))
    logits = gateway.score_rows(PROBE_ROWS)["logits"]
    cluster.stop()

    launch_nodes(old_machines)
    # The last old host knows that the other two were replaced, so they never form a quorum.
    old_machines.expect_replaced(*old_machines.list_host_nodes(cluster.get_host(0)))
    cluster.start()
    old_machines.expect_replaced(*old_machines.processes)
    assert old_machines.count_log_lines("etcd: voting") == 0
    assert gateway.score_rows(PROBE_ROWS)["logits"] == logits
    assert gateway.train_batch(make_batch(3))["duplicate"]

    # No peer is left to repeat the refusal.
    cluster.stop()
    launch_nodes(old_machines)
    old_machines.expect_replaced(*old_machines.nodes)


def test_running_host_is_replaced_before_its_peers_have_the_new_file(three_hosts, old_machines):
    cluster = three_hosts
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(0))
    old_host = cluster.get_host(2)
    names = cluster.list_host_nodes(old_host)
    cluster.detach_host(old_host, old_machines)
    cluster.replace_host(old_host, cluster.get_host(5))
    cluster.start_nodes(*names)
    old_machines.expect_replaced(*names)
    gateway.train_batch(make_batch(1))

    # The peers remember the replacement across a restart, although their files are still old.
    peers = [name for name in cluster.nodes if name not in names]
    for name in peers:
        path = cluster.get_data_directory(name) / "replacements"
        wait_until(path.exists, f"{name} has stored the replacement")
    cluster.stop()
    shutil.rmtree(old_machines.get_host_directory(old_host) / "data")
    cluster.start_nodes(*peers)
    launch_nodes(old_machines)
    old_machines.expect_replaced(*names)

    cluster.copy_cluster_file()
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    assert gateway.get_status()["applied_rows"] == 100


def test_machine_is_replaced_at_the_same_address(three_hosts, old_machines):
    """The old machine returns at another address, as it does after its DNS name has moved."""
    cluster = three_hosts
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(0))
    host = cluster.get_host(2)
    replace_machine(cluster, host, host, old_machines)
    cluster.wait_until_healthy()

    old_file = old_machines.get_host_directory(host) / "cluster.toml"
    old_file.write_text(old_file.read_text().replace(f'"{host}"', f'"{cluster.get_host(9)}"'))
    launch_nodes(old_machines)
    old_machines.expect_replaced(*old_machines.nodes)
    cluster.kill_nodes(*cluster.list_host_nodes(cluster.get_host(1)))
    gateway.train_batch(make_batch(1))
    assert gateway.get_status()["applied_rows"] == 100


def test_new_cluster_file_stops_the_old_host(three_hosts, old_machines):
    """A tool that distributes the file may also reach the old machine, running or not."""
    cluster = three_hosts
    old_host = cluster.get_host(2)
    names = cluster.list_host_nodes(old_host)
    cluster.kill_nodes(names[0])
    cluster.detach_host(old_host, old_machines)
    cluster.stop()
    cluster.replace_host(old_host, cluster.get_host(5))
    shutil.copy(cluster.cluster_file, old_machines.get_host_directory(old_host))
    old_machines.launch_node(names[0])
    old_machines.expect_replaced(*names)


def test_replaced_node_with_a_hung_job_stores_its_replacement(three_hosts):
    cluster = three_hosts
    host, directory = cluster.nodes["gateway-2"]["host"], cluster.get_data_directory("gateway-2")
    injection = ("fsync,fdatasync:delay_enter=1000s", f"--trace-path={directory / 'witness'}")
    with inject_into_calls(cluster, ["gateway-2"], *injection):
        wait_for_commits(cluster, 10)
        cluster.replace_host(host, cluster.get_host(5))
        shutil.copy(cluster.cluster_file, cluster.get_host_directory(host))
        cluster.wait_for_log_line("job is still running", "gateway-2")
        assert (directory / "replacements").exists()


def test_unreadable_replacements_file_does_not_count_as_absent(three_hosts):
    cluster = three_hosts
    cluster.kill_nodes("gateway-2")
    path = cluster.get_data_directory("gateway-2") / "replacements"
    path.mkdir()  # Reading it gives EISDIR.
    cluster.launch_node("gateway-2")
    assert cluster.processes["gateway-2"].wait(30) == 1
    del cluster.processes["gateway-2"]
    assert "replacements: Is a directory" in cluster.get_log_file("gateway-2").read_text()


def test_replacement_outlasts_an_exit_during_its_fsync(three_hosts):
    cluster = three_hosts
    host = cluster.nodes["gateway-2"]["host"]
    cluster_file = cluster.get_host_directory(host) / "cluster.toml"
    old_text, command = cluster_file.read_text(), cluster.build_node_command("gateway-2")
    with inject_into_calls(cluster, ["gateway-2"], "fsync,fdatasync:delay_enter=1000s"):
        wait_for_commits(cluster, 10)
        cluster.replace_host(host, cluster.get_host(5))
        shutil.copy(cluster.cluster_file, cluster_file)
        cluster.wait_for_log_line("job is still running", "gateway-2")
    cluster.stop()
    # Only the data directory can now tell the node that it was replaced.
    cluster_file.write_text(old_text)
    assert subprocess.run(command, timeout=10).returncode == os.EX_CONFIG


def test_stopped_cluster_moves_to_other_addresses_with_its_disks(three_hosts):
    cluster = three_hosts
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.stop()
    for index in range(3):
        old_host, new_host = cluster.get_host(index), cluster.get_host(index + 3)
        cluster.get_host_directory(old_host).rename(cluster.get_host_directory(new_host))
        cluster.replace_host(old_host, new_host)
    cluster.copy_cluster_file()
    cluster.start()
    assert cluster.get_gateway().train_batch(make_batch(0))["duplicate"]
