"""The runbooks "Moved or restored data directories" and "To accept the loss"."""

import contextlib
import http.client
import itertools
import re
import shutil
import subprocess

import pytest
from harness.cluster import Cluster
from harness.processes import get_error_output, run_neurocut, wait_until
from harness.workload import PROBE_ROWS, make_batch
from test_lost_commits import (
    LOSS_MESSAGE,
    MAX_LINEAGE_SIZE,
    ROWS_PER_BATCH,
    check_stop,
    get_cluster_id,
    hide_copies,
    restore_controllers,
    start_and_copy_controllers,
    train_batches,
    wait_for_new_id,
)

COPY_MESSAGE = "data directories are copies"


def copy_directory(source, destination):
    subprocess.run(["cp", "-aT", "--sparse=always", source, destination], check=True)


def restore_by_rename(backup, directory):
    shutil.rmtree(directory)
    backup.rename(directory)


def restore_in_place(backup, directory):
    """Overwrites each file, which keeps its inode and its birth time."""
    for path in directory.rglob("*"):
        if path.is_file() and not (backup / path.relative_to(directory)).exists():
            path.unlink()
    copy_directory(backup, directory)


@pytest.mark.parametrize("restore_backup", [restore_by_rename, restore_in_place])
def test_client_without_a_commit_token_notices_a_restored_directory(
    start_cluster, tmp_path, restore_backup
):
    cluster = start_cluster(servers=1)
    old_id = get_cluster_id(cluster)
    cluster.stop()
    copy_directory(cluster.directory, tmp_path / "backup")
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0, ROWS_PER_BATCH))
    cluster.stop()
    restore_backup(tmp_path / "backup", cluster.directory)
    for options in ({}, {"servers": 2}):
        error = cluster.start(check=False, **options).stderr
        assert COPY_MESSAGE in error
        assert f"--accept-lost-commits {old_id}" in error

    cluster.start(accept_lost_commits=old_id)
    new_id = get_cluster_id(cluster)
    assert new_id != old_id
    cluster.stop()
    cluster.start()
    assert get_cluster_id(cluster) == new_id


def test_moved_directory_keeps_its_id(start_cluster, manage_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    cluster.get_gateway().train_batch(make_batch(0, ROWS_PER_BATCH))
    cluster_id = get_cluster_id(cluster)
    assert "in use" in get_error_output("confirm-move", data_dir=cluster.directory)
    assert "not the data directory" in get_error_output("confirm-move", data_dir=tmp_path / "typo")
    cluster.stop()
    # A rename and a change of the permissions need no confirmation.
    cluster = manage_cluster(Cluster(cluster.directory.rename(tmp_path / "renamed")))
    subprocess.run(["chmod", "-R", "g+r", cluster.directory / "nodes"], check=True)
    cluster.start()
    cluster.stop()

    copy_directory(cluster.directory, tmp_path / "copy")
    restore_by_rename(tmp_path / "copy", cluster.directory)
    run_neurocut("confirm-move", data_dir=cluster.directory)
    cluster.start()
    assert get_cluster_id(cluster) == cluster_id
    assert cluster.get_gateway().train_batch(make_batch(0, ROWS_PER_BATCH))["duplicate"]


def test_copies_need_an_operator_only_as_a_majority(create_scenario, tmp_path):
    cluster, copies = start_and_copy_controllers(create_scenario)
    cluster_id = get_cluster_id(cluster)
    train_batches(cluster, 3)
    expected_state = cluster.get_gateway().get_model_state()
    # Each controller has run on a copy by the last round, but has caught up since.
    for name, path in copies.items():
        cluster.stop()
        cluster.restore_disk(name, path)
        cluster.start()

    cluster.stop()
    names = ["controller-0", "controller-1"]
    for name in names:
        copy_directory(cluster.get_data_directory(name), tmp_path / name)
        cluster.restore_disk(name, tmp_path / name)
    for _ in range(2):
        cluster.start_nodes(*cluster.nodes)
        check_stop(cluster, COPY_MESSAGE)
        cluster.stop()
    for name in cluster.nodes:
        run_neurocut("confirm-move", data_dir=cluster.get_data_directory(name))
    cluster.start()
    assert get_cluster_id(cluster) == cluster_id
    assert cluster.get_gateway().get_model_state() == expected_state


def test_archive_refuses_an_unnoticed_restore_after_many_elections(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, checkpoint_interval_ms=200)
    cluster.stop()
    copy_directory(cluster.directory, tmp_path / "backup")
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0, ROWS_PER_BATCH))
    cluster.run_client("archive", tmp_path / "archive")
    lost_version = cluster.get_gateway().get_status()["version"]
    cluster.stop()
    restore_by_rename(tmp_path / "backup", cluster.directory)
    hide_copies(cluster.directory)
    cluster.start()
    gateway = cluster.get_gateway()
    wait_until(lambda: gateway.get_status()["version"] > lost_version, "the version is reused")
    for _ in range(MAX_LINEAGE_SIZE):
        cluster.stop()
        cluster.start()
    # No remaining record's lineage reaches the archive's version.
    paths = list(cluster.directory.glob("nodes/*/log/log-*"))
    cluster.stop()
    cluster.start()
    sequences = itertools.count(1)
    wait_until(
        lambda: (
            cluster.get_gateway().train_batch(make_batch(next(sequences), ROWS_PER_BATCH))
            and not any(path.exists() for path in paths)
        ),
        "the log is trimmed",
    )
    assert "lost commits" in cluster.run_client("archive", tmp_path / "archive", check=False).stderr


def test_acceptance_gives_up_a_register_that_no_log_can_compare(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    old_id = get_cluster_id(cluster)
    cluster.get_gateway().train_batch(make_batch(0, ROWS_PER_BATCH))
    cluster.stop()
    copy_directory(cluster.directory, tmp_path / "backup")
    for sequence in range(1, MAX_LINEAGE_SIZE + 2):
        cluster.start()
        cluster.get_gateway().train_batch(make_batch(sequence, ROWS_PER_BATCH))
        cluster.stop()
    for path in cluster.directory.glob("nodes/*/etcd"):
        restore_by_rename(path, tmp_path / "backup" / path.relative_to(cluster.directory))
    restore_by_rename(tmp_path / "backup", cluster.directory)
    cluster.start(accept_lost_commits=old_id)
    assert "cannot be compared" in (cluster.directory / "logs/controller-0.log").read_text()
    assert get_cluster_id(cluster) != old_id
    assert cluster.get_gateway().train_batch(make_batch(0, ROWS_PER_BATCH))["duplicate"]
    assert not cluster.get_gateway().train_batch(make_batch(1, ROWS_PER_BATCH))["duplicate"]


class ScoreRecorder:
    """A client that sends neither a cluster id nor a commit token."""

    def __init__(self, cluster):
        self.gateways = [cluster.get_gateway(index) for index in range(len(cluster.list_urls()))]
        self.max_versions = {}  # By cluster id.
        self.logits = {}  # By cluster id and version.

    def check_scores(self):
        for gateway in self.gateways:
            with contextlib.suppress(OSError, http.client.HTTPException):
                response = gateway.send_request("/v1/score", {"transactions": PROBE_ROWS})
                if response.status_code == 200:
                    self.check_response(response.cluster_id, response.body)

    def check_response(self, cluster_id, body):
        version = body["version"]
        assert version >= self.max_versions.get(cluster_id, 0)
        self.max_versions[cluster_id] = version
        assert self.logits.setdefault((cluster_id, version), body["logits"]) == body["logits"]

    def check_scores_until(self, condition, description):
        wait_until(lambda: self.check_scores() or condition(), description)


@pytest.mark.parametrize("restores_every_disk", [False, True])
def test_no_client_sees_a_version_reused_during_the_runbook(create_scenario, restores_every_disk):
    cluster, copies = start_and_copy_controllers(create_scenario)
    controllers, old_id = list(copies), get_cluster_id(cluster)
    if restores_every_disk:
        with cluster.pause_nodes(*cluster.nodes):
            copies = {}
            for name in cluster.nodes:
                copies[name] = cluster.directory / f"{name}.backup"
                copy_directory(cluster.get_data_directory(name), copies[name])
    recorder = ScoreRecorder(cluster)
    for sequence in range(1, 20):
        cluster.get_gateway().train_batch(make_batch(sequence, ROWS_PER_BATCH))
        recorder.check_scores()
    lost_version = recorder.max_versions[old_id]
    cluster.kill_nodes(*copies)
    restore_controllers(cluster, copies)
    cluster.start_nodes(*copies)
    message = COPY_MESSAGE if restores_every_disk else LOSS_MESSAGE
    gateway = cluster.get_gateway()
    recorder.check_scores_until(
        lambda: message in gateway.fetch_json("/v1/status")["detail"], "the cluster stops"
    )
    stop_version = recorder.max_versions[old_id]

    output = cluster.run_client("status").stdout
    cluster.kill_nodes(*controllers)
    cluster.controller_options["accept_lost_commits"] = re.search(
        r"--accept-lost-commits (\w+)", output
    )[1]
    cluster.start_nodes(*controllers)
    recorder.check_scores_until(lambda: len(recorder.max_versions) == 2, "scores have a new id")
    wait_for_new_id(cluster, old_id)
    new_id = get_cluster_id(cluster)
    for sequence in range(100, 120):
        gateway.train_batch(make_batch(sequence, ROWS_PER_BATCH))
        recorder.check_scores()
    recorder.check_scores_until(
        lambda: recorder.max_versions[new_id] > lost_version, "the lost versions are passed"
    )
    assert recorder.max_versions[old_id] == stop_version
    first_version = min(version for cluster_id, version in recorder.logits if cluster_id == new_id)
    assert first_version < lost_version, "no version number was used twice"
