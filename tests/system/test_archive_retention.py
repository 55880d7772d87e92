"""The limit on the log that the controllers retain for an archive."""

import itertools
import shutil

from harness.cluster import Cluster
from harness.processes import wait_until
from harness.stored import extract_stored_files
from harness.workload import make_batch
from test_archive import AuditedCluster


def list_retained_files(cluster, name="controller-*"):
    return list(cluster.directory.glob(f"nodes/{name}/*/retained-*"))


def read_stored_limits(cluster):
    """Each controller's file ends with its limit in bytes."""
    paths = cluster.directory.glob("nodes/controller-*/*/retention")
    return {int.from_bytes(path.read_bytes()[-8:], "little") // 10**6 for path in paths}


def restart_controller(cluster, name):
    """Returns once the controller's next process is healthy."""
    log_file = cluster.directory / f"logs/{name}.log"
    offset = log_file.stat().st_size
    cluster.kill_node(name)
    wait_until(lambda: b"etcd: voting" in log_file.read_bytes()[offset:], f"{name} votes")
    cluster.get_gateway().wait_until_healthy()


def test_a_lower_limit_deletes_only_what_the_run_has_copied(start_cluster, tmp_path):
    audited = AuditedCluster(start_cluster(servers=2, checkpoint_interval_ms=200), tmp_path)
    audited.update_archive()
    audited.train_and_score()
    audited.train_until_log_is_trimmed()
    audited.update_archive(retain_mb=0)
    audited.assert_reproduces(audited.replies[0])
    wait_until(
        lambda: audited.train_batch() and not list_retained_files(audited.cluster),
        "the retained files are deleted",
    )


def test_steps_after_a_backfill_above_the_limit_are_retained(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, checkpoint_interval_ms=5000)
    audited = AuditedCluster(cluster, tmp_path)
    log_directory = cluster.directory / "nodes/controller-0/log"
    sequences = itertools.count()
    while sum(path.stat().st_size for path in log_directory.glob("log-*")) < 1_500_000:
        cluster.get_gateway().train_batch(make_batch(next(sequences), 4000, "backfill"))
    audited.update_archive(retain_mb=1)
    audited.train_and_score()
    paths = list(cluster.directory.glob("nodes/controller-*/log/log-*"))
    wait_until(lambda: not any(path.exists() for path in paths), "the log is trimmed")
    audited.update_archive()
    audited.assert_reproduces(audited.replies[0])


def test_an_omitted_option_keeps_the_limit(start_cluster, tmp_path):
    audited = AuditedCluster(start_cluster(servers=2, checkpoint_interval_ms=200), tmp_path)
    audited.update_archive(retain_mb=5000)
    audited.update_archive()
    audited.train_until_log_is_trimmed()
    assert read_stored_limits(audited.cluster) == {5000}


def test_an_omitted_option_keeps_the_limit_of_an_earlier_release(manage_cluster, tmp_path):
    extract_stored_files("audit/d6211c7.tar.xz", tmp_path)
    cluster = manage_cluster(Cluster(tmp_path / "frozen/cluster"))
    cluster.start()
    AuditedCluster(cluster, tmp_path / "frozen").update_archive()
    assert read_stored_limits(cluster) == {5000}
    assert cluster.get_gateway().fetch_json("/v1/admin/state")["retain_mb"] == 5000


def test_steps_are_copied_while_nothing_commits(start_cluster, tmp_path):
    audited = AuditedCluster(start_cluster(servers=1), tmp_path)
    audited.update_archive()
    audited.train_and_score()
    with audited.cluster.pause_node("server-0"):
        gateway = audited.cluster.get_gateway()
        wait_until(lambda: gateway.get_status()["version_age_ms"] > 3000, "commits have stopped")
        audited.update_archive()
    audited.assert_reproduces(audited.replies[0])


def test_a_read_that_would_set_the_limit_is_refused(start_cluster):
    """The command of d6211c7 sends action 4, and relies on the limit in it."""
    response = start_cluster(servers=1).get_gateway().send_request("/v1/export", b"\x08\x04")
    assert response.status_code == 400


def test_a_controller_with_a_new_disk_retains_its_log(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, checkpoint_interval_ms=200)
    audited = AuditedCluster(cluster, tmp_path)
    audited.update_archive()
    audited.train_until_log_is_trimmed()
    cluster.get_gateway().wait_until_healthy()
    cluster.stop()
    shutil.rmtree(cluster.directory / "nodes/controller-0")
    cluster.start()
    cluster.get_gateway().wait_until_healthy()
    audited.train_until_log_is_trimmed()
    assert list_retained_files(cluster, "controller-0")


def test_replacing_every_disk_in_turn_keeps_the_retained_log(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, checkpoint_interval_ms=200)
    audited = AuditedCluster(cluster, tmp_path)
    audited.update_archive()
    with cluster.pause_node("controller-1"):
        audited.train_and_score()
        audited.train_until_log_is_trimmed("controller-[02]")
        # Its next process has an old disk, which lacks those steps.
        restart_controller(cluster, "controller-1")
    for name in "controller-0", "controller-2", "controller-1":
        with cluster.pause_node(name):
            (cluster.directory / "nodes" / name).rename(tmp_path / name)
            restart_controller(cluster, name)
    audited.update_archive()
    audited.assert_reproduces(audited.replies[0])
