"""`neurocut archive` while every controller is down, or its log gives transient I/O errors."""

import contextlib
import subprocess

import pytest
from harness.processes import TIMEOUT_SECONDS, build_command, wait_until
from harness.workload import PAYMENT_MODEL, make_batch
from test_controller_recovery import (
    build_read_error_prefix,
    inject_into_calls,
    restart_node,
    wait_for_commits,
    wait_for_text,
)


def start_archived_cluster(create_scenario, archive_directory):
    """The archive lacks a step, which is only in the returned log files."""
    options = {"partitions": 1, "replicas": 1, "checkpoint_interval_ms": 3_600_000}
    cluster = create_scenario(model_text=PAYMENT_MODEL, **options).cluster
    cluster.start()
    cluster.run_client("archive", archive_directory)
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.stop()
    paths = list_log_files(cluster, cluster.list_names("controller"), "log-*")
    cluster.start()  # A restart begins a new log file.
    cluster.get_gateway().train_batch(make_batch(1))
    return cluster, paths


def test_run_waits_for_a_cold_start(create_scenario, tmp_path):
    cluster = create_scenario(model_text=PAYMENT_MODEL, partitions=1, replicas=1).cluster
    cluster.start()
    cluster.run_client("archive", tmp_path / "archive")
    cluster.stop()
    controller_names = cluster.list_names("controller")
    cluster.start_nodes(*(cluster.nodes.keys() - controller_names))
    options = {"url": cluster.list_urls()[0], **cluster.get_client_options("admin")}
    command = build_command("archive", tmp_path / "archive", **options)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert "Retrying" in process.stderr.readline()
            cluster.start_nodes(*controller_names)
            assert process.wait(TIMEOUT_SECONDS) == 0, process.stderr.read()
        finally:
            process.kill()


def test_following_run_outlasts_the_timeout_of_a_cold_start(create_scenario, tmp_path):
    cluster = create_scenario(model_text=PAYMENT_MODEL, partitions=1, replicas=1).cluster
    cluster.start_nodes(*cluster.list_names("gateway"))
    options = {"url": cluster.list_urls()[0], **cluster.get_client_options("admin")}
    command = build_command("archive", tmp_path / "archive", "--follow", **options)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert "Retrying" in process.stderr.readline()
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(65)  # The timeout of other runs is 60 s.
        finally:
            process.kill()


def test_run_fails_if_the_stored_limit_stays_unreadable(create_scenario, tmp_path):
    cluster = create_scenario(model_text=PAYMENT_MODEL, partitions=1, replicas=1).cluster
    cluster.start()
    cluster.stop()
    # As after an upgrade, these files exist although no limit is committed.
    names = cluster.list_names("controller")[:2]
    paths = [cluster.get_data_directory(name) / "log/retention" for name in names]
    for path in paths:
        path.write_bytes(bytes(64))
    cluster.command_prefixes = dict.fromkeys(names, build_read_error_prefix(paths))
    cluster.start()
    options = {"url": cluster.list_urls()[0], **cluster.get_client_options("admin")}
    command = build_command("archive", tmp_path / "archive", **options)
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    assert result.returncode == 1
    assert "retention: Input/output error" in result.stderr


def test_limit_is_lowered_only_after_unreadable_steps_are_copied(create_scenario, tmp_path):
    archive_directory = tmp_path / "archive"
    cluster, paths = start_archived_cluster(create_scenario, archive_directory)
    options = {"url": cluster.list_urls()[0], **cluster.get_client_options("admin")}
    command = build_command("archive", archive_directory, "--follow", retain_mb=1, **options)
    path_options = [f"--trace-path={path}" for path in paths]

    def fetch_limit():
        return cluster.get_gateway().fetch_json("/v1/admin/state")["retain_mb"]

    with contextlib.ExitStack() as stack:
        names = cluster.list_names("controller")
        with inject_into_calls(cluster, names, "pread64:error=EIO", *path_options):
            process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
            stack.enter_context(process)
            stack.callback(process.kill)
            wait_until(
                lambda: list(archive_directory.glob("snapshot-[0-9]*")), "the search has ended"
            )
            assert fetch_limit() == 1000
        wait_until(lambda: fetch_limit() == 1, "the limit is lowered")
        process.terminate()
        assert "Missing versions: none" in process.communicate(timeout=TIMEOUT_SECONDS)[0]


def start_cluster_with_retained_step(create_scenario, archive_directory):
    """The archive lacks a step, which is only in retained files."""
    options = {"partitions": 1, "replicas": 1, "checkpoint_interval_ms": 200}
    cluster = create_scenario(model_text=PAYMENT_MODEL, **options).cluster
    cluster.start()
    cluster.run_client("archive", archive_directory)
    cluster.get_gateway().train_batch(make_batch(0))
    paths = list_log_files(cluster, cluster.list_names("controller"), "log-*")
    wait_until(lambda: not any(path.exists() for path in paths), "the log is trimmed")
    return cluster


def list_log_files(cluster, names, pattern):
    directories = [cluster.get_data_directory(name) / "log" for name in names]
    return [path for directory in directories for path in directory.glob(pattern)]


def fail_retained_reads(cluster, names):
    options = [f"--trace-path={path}" for path in list_log_files(cluster, names, "retained-*")]
    return inject_into_calls(cluster, names, "pread64:error=EIO", *options)


def fetch_health(cluster, name):
    return next(node["health"] for node in cluster.fetch_report()["nodes"] if node["name"] == name)


def test_new_disk_copies_the_retained_log_after_read_errors_of_its_peers(create_scenario, tmp_path):
    cluster = start_cluster_with_retained_step(create_scenario, tmp_path / "archive")
    first_name, *peer_names = cluster.list_names("controller")
    with fail_retained_reads(cluster, peer_names):
        cluster.kill_nodes(first_name)
        cluster.wipe_disk(first_name)
        cluster.start_nodes(first_name)
        wait_for_text(cluster, first_name, "etcd: voting")
        wait_for_commits(cluster, 10)
        wait_until(
            lambda: (
                cluster.count_log_lines("its disk gives I/O errors") == len(peer_names)
                or fetch_health(cluster, first_name) == "healthy"
            ),
            "both peers have been read",
        )
        wait_for_commits(cluster, 10)
        health = fetch_health(cluster, first_name)
    cluster.wait_until_healthy()
    cluster.stop()
    for path in list_log_files(cluster, peer_names, "retained-*"):
        path.unlink()
    cluster.start()
    cluster.run_client("archive", tmp_path / "archive")  # A gap makes it fail.
    assert health == "lagging"

    # The errors of one peer do not keep a complete controller lagging.
    with fail_retained_reads(cluster, peer_names[:1]):
        restart_node(cluster, first_name)
        cluster.wait_until_healthy()
