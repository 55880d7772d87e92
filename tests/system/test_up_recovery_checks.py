"""`up` neither hides lost commits, nor the cause of a failed recovery."""

import shutil
import subprocess

import pytest
from harness.processes import get_error_output
from harness.workload import PAYMENT_MODEL, make_batch


def get_cluster_id(cluster):
    return cluster.get_gateway().get_status()["cluster_id"]


def get_start_error(cluster, **options):
    return get_error_output("up", data_dir=cluster.directory, detach=True, **options)


def read_gateway_logs(cluster):
    return [path.read_text() for path in sorted(cluster.directory.rglob("gateway-*.log"))]


def install_hanging_etcd(tmp_path, monkeypatch):
    (tmp_path / "etcd").write_text(
        f'#!/bin/sh\n[ "$1" = --version ] && exec {shutil.which("etcd")} "$1"\nexec sleep 60\n'
    )
    (tmp_path / "etcd").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")


def test_empty_nodes_directory_is_refused_after_an_unfinished_first_start(tmp_path, monkeypatch):
    (tmp_path / "model.toml").write_text(PAYMENT_MODEL)
    options = {"data_dir": tmp_path / "data", "detach": True, "start_timeout": 3}
    install_hanging_etcd(tmp_path, monkeypatch)
    error = get_error_output("up", model=tmp_path / "model.toml", servers=1, port=0, **options)
    assert "was not ready" in error
    shutil.rmtree(tmp_path / "data/nodes")
    assert "holds no node's data" in get_error_output("up", **options)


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


def test_files_without_commits_are_no_node_data(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(servers=1)
    cluster_id = get_cluster_id(cluster)
    cluster.stop()
    shutil.rmtree(cluster.directory / "nodes")
    (cluster.directory / "nodes/server-0/lost+found").mkdir(parents=True)
    assert "holds no node's data" in get_start_error(cluster)
    with monkeypatch.context() as patch:
        install_hanging_etcd(tmp_path, patch)
        error = get_start_error(cluster, accept_lost_commits=cluster_id, start_timeout=3)
        assert "was not ready" in error
    assert "holds no node's data" in get_start_error(cluster)
    cluster.start(accept_lost_commits=cluster_id)
    assert get_cluster_id(cluster) != cluster_id


def test_resize_that_an_earlier_release_committed_is_finished(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.stop()
    (cluster.directory / "resize.partial/old-cluster").mkdir(parents=True)
    (cluster.directory / "nodes").rename(cluster.directory / "resize.partial/old-nodes")
    cluster.start()


def test_acceptance_with_an_outdated_id_is_refused(start_cluster):
    cluster = start_cluster(servers=1)
    first_id = get_cluster_id(cluster)
    cluster.stop()
    cluster.start(accept_lost_commits=first_id)
    second_id = get_cluster_id(cluster)
    cluster.stop()
    logs = read_gateway_logs(cluster)
    assert f"has the id {second_id}" in get_start_error(cluster, accept_lost_commits=first_id)
    assert read_gateway_logs(cluster) == logs != [], "a gateway was started"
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


def test_acceptance_with_an_unknown_id_starts_no_gateway(start_cluster):
    cluster = start_cluster(servers=1)
    cluster_id = get_cluster_id(cluster)
    cluster.stop()
    logs = read_gateway_logs(cluster)
    error = get_start_error(cluster, accept_lost_commits="1" * len(cluster_id))
    assert f"has the id {cluster_id}" in error
    assert read_gateway_logs(cluster) == logs != [], "a gateway was started"


def test_acceptance_takes_an_id_that_the_logs_have_lost(start_cluster):
    cluster = start_cluster(servers=1)
    first_id = get_cluster_id(cluster)
    cluster.stop()
    cluster.start(accept_lost_commits=first_id)
    second_id = get_cluster_id(cluster)
    cluster.stop()
    for node in cluster.list_node_configs("controller"):
        shutil.rmtree(cluster.directory / "nodes" / node["name"])
    assert f"has the id {second_id}" in get_start_error(cluster, accept_lost_commits=first_id)
    cluster.start(accept_lost_commits=second_id)
    assert get_cluster_id(cluster) not in (first_id, second_id)
