"""An older history that is served under the same cluster id, without acknowledged batches."""

import operator
import re
import shutil
import subprocess
import time

from harness.cluster import Cluster
from harness.fault_cluster import FaultCluster
from harness.machines import MachineCluster, OldMachines
from harness.processes import is_stopped, run_neurocut, wait_until
from harness.stored import extract_stored_files
from harness.workload import make_batch
from known_issue import check_promise, is_scoring, known_issue, poll_condition

pytestmark = known_issue

# A fixed cluster refuses to serve, and the tests then wait this long.
START_TIMEOUT_SECONDS = 120


def copy_directory(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", f"{source}/.", target], check=True)


def check_batch_is_kept(gateway, batch, cluster_id):
    """The cluster must refuse to serve, have another id, or have `batch`."""
    if poll_condition(lambda: is_scoring(gateway), START_TIMEOUT_SECONDS):
        sequence = batch["sequence"]
        ranges = gateway.fetch_json(f"/v1/producers/{batch['producer_id']}")["ranges"]
        check_promise(
            gateway.get_status()["cluster_id"] != cluster_id
            or any(item["first"] <= sequence <= item["last"] for item in ranges),
            f"sequence {sequence} was acknowledged, but cluster {cluster_id} has {ranges}",
        )


class BareMajorityCluster(FaultCluster):
    accepts_bare_majority = False

    def get_node_options(self, name):
        is_accepted = self.accepts_bare_majority and name.startswith("controller")
        return super().get_node_options(name) | {"accept_bare_majority": is_accepted}


def test_leftover_bare_majority_option_loses_no_commit(configure_cluster):
    """After a power failure, zone 0 is the only one with the last commit, and boots late."""
    cluster = configure_cluster(BareMajorityCluster, replicas=3, gateways=3)
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.stop()
    cluster.accepts_bare_majority = True
    cluster.start()
    cluster.wait_for_checkpoint()
    cluster_id = cluster.get_gateway().get_status()["cluster_id"]
    cluster.kill_nodes(*cluster.list_zone("zone-2"))
    cluster.get_gateway().train_batch(make_batch(1))
    cluster.stop()
    for name in cluster.list_zone("zone-1"):
        cluster.wipe_disk(name)
    cluster.start_nodes(*cluster.list_zone("zone-1"), *cluster.list_zone("zone-2"))
    check_batch_is_kept(cluster.get_gateway(2), make_batch(1), cluster_id)


class AcceptingCluster(FaultCluster):
    accepted_cluster_id = None

    def get_node_options(self, name):
        cluster_id = self.accepted_cluster_id if name.startswith("controller") else None
        return super().get_node_options(name) | {"accept_lost_commits": cluster_id}


def test_leftover_acceptance_does_not_start_empty_directories(configure_cluster):
    cluster = configure_cluster(AcceptingCluster)
    gateway = cluster.get_gateway()
    cluster.start()
    cluster.accepted_cluster_id = gateway.get_status()["cluster_id"]
    cluster.stop()
    cluster.start_nodes(*cluster.nodes)
    wait_until(
        lambda: gateway.get_status()["cluster_id"] != cluster.accepted_cluster_id,
        "the cluster has a new id",
    )
    wait_until(lambda: gateway.train_batch(make_batch(0)), "a batch is acknowledged")
    cluster.stop()
    (cluster.directory / "data").rename(cluster.directory / "unmounted-data")
    cluster.start_nodes(*cluster.nodes)

    def is_serving():
        try:
            return is_scoring(gateway)
        except OSError:  # A gateway closes its connections when the cluster id changes.
            return False

    check_promise(
        not poll_condition(is_serving, START_TIMEOUT_SECONDS), "the untrained model is served"
    )


def test_backup_that_is_restored_in_place_reuses_no_version(configure_cluster, tmp_path):
    """Only a periodic write of log/origin after the backup, every 10 s, reveals the restore."""
    cluster = configure_cluster()
    data_directory, backup_directory = cluster.directory / "data", tmp_path / "backup"
    gateway = cluster.get_gateway()

    def read_origin_files():
        return [path.read_bytes() for path in sorted(data_directory.glob("*/*/log/origin"))]

    def wait_for_origin_write():
        contents = read_origin_files()
        poll_condition(lambda: all(map(operator.ne, read_origin_files(), contents)), 12)

    for sequence in range(10):
        cluster.start()
        cluster_id = gateway.get_status()["cluster_id"]
        shutil.rmtree(backup_directory, ignore_errors=True)
        time.sleep(2)
        wait_for_origin_write()
        pids = cluster.list_pids(*cluster.nodes)
        with cluster.pause_processes(pids):
            wait_until(lambda pids=pids: all(map(is_stopped, pids)), "every thread has stopped")
            copy_directory(data_directory, backup_directory)
            origin_files = read_origin_files()
        gateway.train_batch(make_batch(sequence))
        cluster.stop()
        if read_origin_files() == origin_files:
            break
    for path in sorted(data_directory.rglob("*"), reverse=True):
        if not (backup_directory / path.relative_to(data_directory)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    copy_directory(backup_directory, data_directory)
    cluster.start_nodes(*cluster.nodes)
    check_batch_is_kept(gateway, make_batch(sequence), cluster_id)


def test_restored_backup_of_e6a0ecc_reuses_no_version(resources, tmp_path):
    directory = tmp_path / "stored"
    cluster = Cluster(directory / "generated")
    resources.callback(cluster.stop)
    extract_stored_files("e6a0ecc.tar.xz", directory)
    cluster.start()
    batch = {"producer_id": "after-upgrade", "sequence": 0, "last_sequence": 1}
    cluster.get_gateway().train_batch(batch)
    cluster_id = cluster.get_gateway().get_status()["cluster_id"]
    cluster.stop()
    shutil.rmtree(directory)
    extract_stored_files("e6a0ecc.tar.xz", directory)
    cluster.start()
    check_batch_is_kept(cluster.get_gateway(), batch, cluster_id)


def add_node(cluster, host_index, role):
    """Returns the node's name."""
    hosts_file = cluster.directory / "added-hosts.txt"
    hosts_file.write_text(f"{cluster.get_host(host_index)} zone-0 role={role} cores=1\n")
    result = run_neurocut("cluster", "add", cluster.output_directory, hosts=hosts_file)
    vars(cluster).pop("nodes", None)
    cluster.copy_host_directory(cluster.get_host(host_index))
    return re.search(r"Joining: +(\S+)", result.stdout)[1]


def test_node_whose_id_was_reused_still_reports_lost_commits(
    configure_cluster, resources, tmp_path
):
    """All disks but those of an added gateway return to snapshots, and a server gets its id.

    The cluster runs on a confirmed copy, so the renamed originals act as the snapshots.
    """
    cluster = configure_cluster(MachineCluster)
    old_machines = OldMachines(tmp_path / "old")
    resources.callback(old_machines.stop)
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.stop()
    paths = [cluster.directory / "machines", cluster.output_directory]
    for path in paths:
        copy_directory(path.rename(path.with_suffix(".snapshot")), path)
    for name in cluster.list_names("controller"):
        run_neurocut("confirm-move", data_dir=cluster.get_data_directory(name))
    cluster.start()
    gateway_name = add_node(cluster, 80, "gateway")
    cluster.start_nodes(gateway_name)
    cluster.wait_until_healthy()
    for sequence in range(1, 11):
        cluster.get_gateway(1).train_batch(make_batch(sequence))
    time.sleep(1)
    cluster.stop()
    cluster.detach_host(cluster.get_host(80), old_machines)
    for path in paths:
        shutil.rmtree(path)
        path.with_suffix(".snapshot").rename(path)
    vars(cluster).pop("nodes", None)
    cluster.start()
    add_node(cluster, 81, "server")
    old_machines.launch_node(gateway_name)
    gateway = cluster.get_gateway()
    check_promise(
        poll_condition(lambda: "lost commits" in gateway.send_request("/v1/status").text, 15),
        f"{gateway_name} has seen 10 lost batches and has run for 15 s, but the cluster serves",
    )


def test_replaced_machines_acknowledge_no_batch(configure_cluster, resources, tmp_path):
    """Every host of a stopped deployment is replaced, and the old machines then boot again."""
    cluster = configure_cluster(MachineCluster)
    old_machines = OldMachines(tmp_path / "old")
    resources.callback(old_machines.stop)
    cluster.start()
    old_gateway = cluster.get_gateway()
    old_gateway.train_batch(make_batch(0))
    cluster.stop()
    for index, old_host in enumerate(cluster.list_hosts()):
        [name] = cluster.list_host_nodes(old_host)
        cluster.detach_host(old_host, old_machines)
        cluster.replace_host(old_host, cluster.get_host(100 + index))
        shutil.copytree(old_machines.get_data_directory(name), cluster.get_data_directory(name))
        if name.startswith("controller"):
            run_neurocut("confirm-move", data_dir=cluster.get_data_directory(name))
    cluster.copy_cluster_file()
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(1))
    old_machines.start_nodes(*old_machines.nodes)
    if poll_condition(lambda: is_scoring(old_gateway), START_TIMEOUT_SECONDS):
        old_gateway.train_batch(batch := make_batch(2))
        check_batch_is_kept(cluster.get_gateway(), batch, old_gateway.get_status()["cluster_id"])
