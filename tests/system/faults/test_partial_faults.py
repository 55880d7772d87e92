"""Some links or one disk fail, and the rest of the cluster must serve while the fault lasts."""

import contextlib
import subprocess
import time

import pytest
from harness.load import REFUSAL_CODES
from harness.namespaces import NamespaceCluster
from harness.processes import wait_until

MAX_INTERRUPTION_SECONDS = 5  # docs/failures.md


def test_coordinator_reaches_only_a_replica_that_other_zones_cannot_use(start_scenario):
    scenario = start_scenario(NamespaceCluster, gateways=3)
    cluster = scenario.cluster
    coordinator = cluster.get_coordinator()
    zone = cluster.list_zone(cluster.nodes[coordinator]["zone"])
    (local_server,) = (name for name in cluster.list_group(0) if name in zone)
    remote_servers = [name for name in cluster.list_group(0) if name not in zone]
    remote_gateways = [name for name in cluster.list_names("gateway") if name not in zone]
    cuts = {coordinator: remote_servers, local_server: remote_servers + remote_gateways}
    with cluster.drop_packets(cuts):
        time.sleep(MAX_INTERRUPTION_SECONDS)
        load = scenario.start_load(train_rate=0)
        cluster.wait_for_training()
        load.wait_for_progress()
        scenario.loads.remove(load)
        assert not load.stop()["scoring"]["failures"]
    scenario.wait_for_recovery()
    report = scenario.finish(REFUSAL_CODES)
    assert report["longest_version_gap_ms"] < 1000 * MAX_INTERRUPTION_SECONDS


def test_idle_gateway_that_reaches_no_server_of_a_partition_says_so(create_scenario):
    cluster = create_scenario(NamespaceCluster).cluster
    cluster.start()
    gateway = cluster.get_gateway(1)
    with cluster.drop_packets({"gateway-1": cluster.list_group(1)}):
        wait_until(lambda: "partition 1" in gateway.get_status()["detail"], "the status changes")
        status = gateway.get_status()
        assert (status["phase"], status["is_fresh"]) == ("blocked", False)
        assert gateway.send_request("/v2/health/ready").status_code != 200
        wait_until(lambda: cluster.get_gateway(0).get_status()["is_fresh"], "gateway-0 can score")
    wait_until(lambda: gateway.get_status()["is_fresh"], "gateway-1 can score again")


def mount_disk_image(scenario, name):
    directory = scenario.cluster.get_data_directory(name)
    directory.mkdir(parents=True)
    image = directory.with_suffix(".ext4")
    subprocess.run(["/usr/sbin/mkfs.ext4", "-q", image, "1G"], check=True)
    result = subprocess.run(["mount", "-o", "loop", image, directory], capture_output=True)
    image.unlink()
    if result.returncode != 0:
        pytest.skip("needs root and a loop device")
    scenario.resources.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
    (directory / "lost+found").rmdir()


@contextlib.contextmanager
def freeze_file_system(directory):
    assert directory.is_mount(), f"{directory} is not on a file system of its own"
    subprocess.run(["/usr/sbin/fsfreeze", "--freeze", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["/usr/sbin/fsfreeze", "--unfreeze", directory], check=True)


def test_replay_while_the_disk_of_the_coordinator_hangs(create_scenario):
    scenario = create_scenario(checkpoint_interval_ms=3_600_000)
    cluster = scenario.cluster
    for name in cluster.list_names("controller"):
        mount_disk_image(scenario, name)
    cluster.start()
    scenario.start_load()
    with freeze_file_system(cluster.get_data_directory(cluster.get_coordinator())):
        cluster.wait_for_training()
        cluster.kill_nodes(*cluster.list_group(0))
        cluster.start_nodes(*cluster.list_group(0))
        cluster.wait_for_scores()
        cluster.wait_for_training()
    scenario.wait_for_recovery()
    scenario.finish(REFUSAL_CODES)
