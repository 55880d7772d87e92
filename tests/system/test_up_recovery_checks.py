"""`up` neither hides lost commits, nor the cause of a failed recovery."""

import contextlib
import json
import shutil
import subprocess

import pytest
from harness.cluster import Cluster
from harness.processes import get_error_output, run_neurocut, wait_until
from harness.stored import extract_stored_files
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
    second_id = get_cluster_id(cluster)
    assert second_id != status["cluster_id"]

    started_directory = cluster.directory / "cluster/started"
    wait_until(lambda: list(started_directory.glob(f"*.{second_id}")), "the id is recorded")
    cluster.stop()
    shutil.rmtree(nodes_directory)
    error = get_start_error(cluster, accept_lost_commits=status["cluster_id"])
    assert f"--accept-lost-commits {second_id}" in error
    cluster.start(accept_lost_commits=second_id)
    assert get_cluster_id(cluster) not in (status["cluster_id"], second_id)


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
    shutil.rmtree(cluster.directory / "cluster/started")  # No earlier release wrote it.
    (cluster.directory / "resize.partial/old-cluster").mkdir(parents=True)
    (cluster.directory / "nodes").rename(cluster.directory / "resize.partial/old-nodes")
    cluster.start()


@pytest.fixture
def unstarted_cluster(manage_cluster, tmp_path):
    extract_stored_files("files/d6211c7-resized.tar.xz", tmp_path)
    cluster = manage_cluster(Cluster(tmp_path / "data"))
    # Nothing was trained after this resize, so this is the state just before its nodes started.
    (cluster.directory / "nodes").rename(tmp_path / "stored-nodes")
    return cluster


def test_acceptance_opens_a_resized_cluster_that_never_started(unstarted_cluster, tmp_path):
    cluster = unstarted_cluster
    cluster.start(accept_lost_commits=cluster.read_config()["cluster_id"])
    state = cluster.get_gateway().get_model_state()
    cluster.stop()
    shutil.rmtree(cluster.directory / "nodes")
    (tmp_path / "stored-nodes").rename(cluster.directory / "nodes")
    cluster.start()
    assert cluster.get_gateway().get_model_state() == state


def test_resized_cluster_without_nodes_and_logs_is_refused(unstarted_cluster):
    """It has the same files if it has trained since."""
    assert "holds no node's data" in get_start_error(unstarted_cluster)


@pytest.fixture
def interrupted_cluster(manage_cluster, tmp_path):
    extract_stored_files("files/d6211c7-unstarted.tar.xz", tmp_path)
    return manage_cluster(Cluster(tmp_path / "data"))


def test_resized_cluster_that_an_earlier_release_never_started_opens(interrupted_cluster, tmp_path):
    cluster = interrupted_cluster
    cluster.start()
    assert get_cluster_id(cluster) == cluster.read_config()["cluster_id"]
    expected_state = json.loads((tmp_path / "model_state.json").read_text())
    assert list(cluster.get_gateway().get_model_state()) == expected_state

    cluster.stop()
    shutil.rmtree(cluster.directory / "nodes")
    shutil.rmtree(cluster.directory / "cluster/started")  # No earlier release wrote it.
    assert "holds no node's data" in get_start_error(cluster)
    # So it is in a copy that gives the logs an earlier time than cluster/.
    (cluster.directory / "cluster/original-fingerprint").touch()
    assert "holds no node's data" in get_start_error(cluster)


@pytest.mark.parametrize("evidence", ["mount point", "dangling link", "later log"])
def test_resized_cluster_that_may_have_started_is_refused(interrupted_cluster, evidence):
    directory = interrupted_cluster.directory
    if evidence == "mount point":
        (directory / "nodes").mkdir()
    elif evidence == "dangling link":
        (directory / "nodes").symlink_to("unmounted")
    else:
        (directory / "logs/controller-0.log").touch()
    assert "holds no node's data" in get_start_error(interrupted_cluster)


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


def test_acceptance_with_an_id_that_only_etcd_has_replaced_is_refused(start_cluster, tmp_path):
    """Builds the state after a kill between the acceptance's commit and the first log write."""
    cluster = start_cluster(servers=1)
    first_id = get_cluster_id(cluster)
    cluster.stop()
    nodes_directory = cluster.directory / "nodes"
    shutil.copytree(nodes_directory, tmp_path / "old", ignore=shutil.ignore_patterns("etcd"))
    cluster.start(accept_lost_commits=first_id)
    second_id = get_cluster_id(cluster)
    cluster.stop()
    for path in nodes_directory.glob("*/etcd"):
        path.rename(tmp_path / "old" / path.relative_to(nodes_directory))
    shutil.rmtree(nodes_directory)
    (tmp_path / "old").rename(nodes_directory)
    error = cluster.start(accept_lost_commits=first_id, check=False).stderr
    assert "cannot start" in error
    assert f"has the id {second_id}" in error


def test_acceptance_with_the_id_of_another_restore_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    first_id = get_cluster_id(cluster)
    cluster.stop()
    nodes_directory = cluster.directory / "nodes"
    nodes_directory.rename(tmp_path / "backup")
    witness = nodes_directory / "gateway-0/witness"
    restored_ids = []
    for name in ("first", "second"):
        subprocess.run(["cp", "-a", tmp_path / "backup", nodes_directory], check=True)
        cluster.start(accept_lost_commits=first_id)
        restored_ids.append(get_cluster_id(cluster))
        wait_until(lambda: restored_ids[-1].encode() in witness.read_bytes(), "the id is stored")
        cluster.stop()
        nodes_directory.rename(tmp_path / name)
    (tmp_path / "first").rename(nodes_directory)
    shutil.rmtree(nodes_directory / "gateway-0")
    (tmp_path / "second/gateway-0").rename(nodes_directory / "gateway-0")
    error = get_start_error(cluster, accept_lost_commits=restored_ids[1], start_timeout=60)
    assert "cannot start" in error
    assert f"--accept-lost-commits {restored_ids[0]} --keep-history ID" in error
    assert all(f"History {cluster_id}" in error for cluster_id in restored_ids)
    cluster.start(accept_lost_commits=restored_ids[0], keep_history=restored_ids[0])


def test_acceptance_is_refused_while_a_witness_is_unreadable(start_cluster):
    cluster = start_cluster(servers=1)
    cluster_id = get_cluster_id(cluster)
    cluster.stop()
    witness = cluster.directory / "nodes/gateway-0/witness"
    witness.unlink()
    witness.symlink_to(witness.name)  # Every access fails, also for root.
    logs = read_gateway_logs(cluster)
    assert "witness" in get_start_error(cluster, accept_lost_commits=cluster_id)
    assert read_gateway_logs(cluster) == logs != [], "a gateway was started"


@contextlib.contextmanager
def move_nodes_to_small_disk(cluster, tmp_path, megabytes):
    cluster.stop()
    nodes_directory = cluster.directory / "nodes"
    nodes_directory.rename(tmp_path / "volume")
    nodes_directory.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", nodes_directory]
    if subprocess.run(command, capture_output=True).returncode != 0:
        pytest.skip("needs root to mount a tmpfs")
    try:
        command = ["cp", "-aT", "--sparse=always", tmp_path / "volume", nodes_directory]
        subprocess.run(command, check=True)
        run_neurocut("confirm-move", data_dir=cluster.directory)
        yield nodes_directory
    finally:
        cluster.stop()
        subprocess.run(["umount", "--lazy", nodes_directory], check=True)


def test_start_on_a_full_disk_names_the_cause(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    with move_nodes_to_small_disk(cluster, tmp_path, 60) as directory:
        assert "MB of free space" in get_start_error(cluster, start_timeout=2)
        subprocess.run(["mount", "-o", "remount,size=450m", directory], check=True)
        cluster.start()


def test_restart_reuses_the_disk_space_of_the_old_etcd_members(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    with move_nodes_to_small_disk(cluster, tmp_path, 450) as directory:
        cluster.start()
        cluster.get_gateway().train_batch(make_batch(0))
        cluster.kill_all_processes()
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - 20_000_000))
        cluster.start()
        assert cluster.get_gateway().train_batch(make_batch(0))["duplicate"]


def test_acceptance_with_an_unknown_id_starts_no_gateway(start_cluster):
    cluster = start_cluster(servers=1)
    cluster_id = get_cluster_id(cluster)
    cluster.stop()
    logs = read_gateway_logs(cluster)
    error = get_start_error(cluster, accept_lost_commits="1" * len(cluster_id))
    assert f"has the id {cluster_id}" in error
    assert read_gateway_logs(cluster) == logs != [], "a gateway was started"


def test_acceptance_with_an_empty_id_is_refused(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.stop()
    options = {"data_dir": cluster.directory, "detach": True}
    assert "id is empty" in get_error_output("up", "--accept-lost-commits", "", **options)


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
