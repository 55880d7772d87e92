"""`up` neither hides lost commits, nor the cause of a failed recovery."""

import shutil
import subprocess

import pytest
from harness.processes import get_error_output
from harness.workload import make_batch


def get_cluster_id(cluster):
    return cluster.get_gateway().get_status()["cluster_id"]


def get_start_error(cluster, **options):
    return get_error_output("up", data_dir=cluster.directory, detach=True, **options)


@pytest.mark.parametrize("server_count", [1, 2])
def test_empty_nodes_directory_is_refused(start_cluster, tmp_path, server_count):
    cluster = start_cluster(servers=1)
    cluster.get_gateway().train_batch(make_batch(0))
    status = cluster.get_gateway().get_status()
    cluster.stop()
    nodes_directory = cluster.directory / "nodes"
    nodes_directory.rename(tmp_path / "volume")
    nodes_directory.mkdir()
    for _ in range(2):
        assert "holds no node's data" in get_start_error(cluster, servers=server_count)

    (tmp_path / "volume").rename(nodes_directory)
    cluster.start(servers=server_count)
    assert cluster.get_gateway().get_status()["applied_rows"] > 0
    cluster.stop()
    shutil.rmtree(nodes_directory)
    assert f"--accept-lost-commits {status['cluster_id']}" in get_start_error(cluster)
    cluster.start(accept_lost_commits=status["cluster_id"])
    assert get_cluster_id(cluster) != status["cluster_id"]


def test_acceptance_with_an_outdated_id_is_refused(start_cluster):
    cluster = start_cluster(servers=1)
    first_id = get_cluster_id(cluster)
    cluster.stop()
    cluster.start(accept_lost_commits=first_id)
    second_id = get_cluster_id(cluster)
    cluster.stop()
    assert f"has the id {second_id}" in get_start_error(cluster, accept_lost_commits=first_id)
    cluster.stop()
    cluster.start(accept_lost_commits=second_id, servers=2)
    assert get_cluster_id(cluster) not in (first_id, second_id)


def test_start_on_a_full_disk_names_the_cause(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    cluster.stop()
    nodes_directory = cluster.directory / "nodes"
    nodes_directory.rename(tmp_path / "volume")
    nodes_directory.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", nodes_directory]
    if subprocess.run(command, capture_output=True).returncode != 0:
        pytest.skip("needs root to mount a tmpfs")
    try:
        command = ["cp", "-aT", "--sparse=always", tmp_path / "volume", nodes_directory]
        subprocess.run(command, check=True)
        assert "MB of free space" in get_start_error(cluster, start_timeout=2)
    finally:
        cluster.stop()
        subprocess.run(["umount", "--lazy", nodes_directory], check=True)
