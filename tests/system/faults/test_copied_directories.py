"""The runbooks "Moved or restored data directories" and "To accept the loss"."""

import contextlib
import http.client
import itertools
import os
import re
import shutil
import signal
import subprocess
import tarfile

import pytest
from harness.cluster import Cluster, reserve_subnet
from harness.machines import MachineCluster, OldMachines
from harness.processes import build_command, get_error_output, is_stopped, run_neurocut, wait_until
from harness.stored import STORED_DIRECTORY
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch
from test_lost_commits import (
    LOSS_MESSAGE,
    MAX_LINEAGE_SIZE,
    ROWS_PER_BATCH,
    RunbookCluster,
    accept_loss,
    check_stop,
    get_cluster_id,
    hide_copies,
    restore_controllers,
    start_and_copy_controllers,
    train_batches,
    wait_for_loss_message,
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


def test_restore_in_place_of_a_new_backup_of_a_running_cluster_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    backup = tmp_path / "backup"
    pids = cluster.list_pids()
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: all(map(is_stopped, pids)), "every thread has stopped")
        copy_directory(cluster.directory / "nodes", backup)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    cluster.get_gateway().train_batch(make_batch(0, ROWS_PER_BATCH))
    cluster.stop()
    restore_in_place(backup, cluster.directory / "nodes")
    assert COPY_MESSAGE in cluster.start(check=False).stderr


def test_restore_in_place_after_sigterm_is_refused(create_scenario):
    cluster, _ = start_and_copy_controllers(create_scenario)
    # The controllers come last, so that no other node's copy has a later commit.
    names = sorted(cluster.nodes, key=lambda name: name.startswith("controller"))
    copies = {name: cluster.copy_disk(name) for name in names}
    train_batches(cluster, 1)
    for name in cluster.list_names("controller"):
        cluster.stop_node(name, signal.SIGTERM)
    cluster.stop()
    for name, backup in copies.items():
        restore_in_place(backup, cluster.get_data_directory(name))
    cluster.start_nodes(*cluster.nodes)
    check_stop(cluster, COPY_MESSAGE)


def restore_changed_files(backup, directory):
    """Like rsync --inplace, it skips a file with the backup's size and modification second."""

    def get_attributes(path):
        return path.exists() and (path.stat().st_size, int(path.stat().st_mtime))

    for path in directory.rglob("*"):
        if path.is_file() and not (backup / path.relative_to(directory)).exists():
            path.unlink()
    for source in backup.rglob("*"):
        path = directory / source.relative_to(backup)
        if source.is_file() and get_attributes(source) != get_attributes(path):
            path.parent.mkdir(parents=True, exist_ok=True)
            copy_directory(source, path)


@pytest.mark.parametrize("restore_backup", [restore_in_place, restore_changed_files])
def test_restore_in_place_after_a_crash_is_refused(create_scenario, tmp_path, restore_backup):
    cluster, _ = start_and_copy_controllers(create_scenario)
    data_directory, backup = cluster.directory / "data", tmp_path / "backup"
    pids = cluster.list_pids(*cluster.nodes)
    with cluster.pause_processes(pids):
        wait_until(lambda: all(map(is_stopped, pids)), "every thread has stopped")
        copy_directory(data_directory, backup)
    train_batches(cluster, 1)
    cluster.stop()
    # A periodic write of log/origin since the backup would reveal the restore by itself.
    for path in data_directory.glob("*/*/log/origin"):
        copy_directory(path, backup / path.relative_to(data_directory))
    restore_backup(backup, data_directory)
    cluster.start_nodes(*cluster.nodes)
    check_stop(cluster, COPY_MESSAGE)


def extract_backup_of_e6a0ecc(directory):
    with tarfile.open(STORED_DIRECTORY / "e6a0ecc.tar.xz") as archive:
        archive.extractall(directory)
    return directory / "generated"


@pytest.mark.parametrize("restored_count", [0, 1])
def test_directory_of_e6a0ecc_upgrades_without_a_statement(
    manage_cluster, tmp_path, restored_count
):
    cluster = manage_cluster(Cluster(extract_backup_of_e6a0ecc(tmp_path)))
    # An original was written after its birth.
    for directory in sorted(cluster.directory.glob("nodes/*/log"))[restored_count:]:
        max(directory.glob("log-*")).touch()
    cluster.start()
    assert get_cluster_id(cluster) == cluster.read_config()["cluster_id"]


def test_restored_backup_of_e6a0ecc_reuses_no_version(manage_cluster, tmp_path, request):
    cluster = manage_cluster(Cluster(extract_backup_of_e6a0ecc(tmp_path)))
    # Concurrent tests start the same backup, and unlike `up`, `node` cannot choose other ports.
    subnet, reservation = reserve_subnet()
    request.addfinalizer(reservation.close)
    stored_host = cluster.list_node_configs("controller")[0]["host"]
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace(f'"{stored_host}"', f'"{subnet}.1"'))
    assert COPY_MESSAGE in cluster.start(check=False).stderr

    # A controller that has started may append to its log, and must remember the copy.
    for directory in cluster.directory.glob("nodes/controller-*"):
        options = {"cluster": cluster.directory / "cluster/cluster.toml", "data_dir": directory}
        with subprocess.Popen(build_command("node", name=directory.name, **options)) as process:
            try:
                wait_until((directory / "log/origin").exists, "the controller has started")
            finally:
                process.kill()
        max(directory.glob("log/log-*")).touch()
    assert COPY_MESSAGE in cluster.start(check=False).stderr

    old_id = cluster.read_config()["cluster_id"]
    cluster.start(accept_lost_commits=old_id)
    assert get_cluster_id(cluster) != old_id


def add_node(cluster, host_index, role):
    """Returns the node's name."""
    hosts_file = cluster.directory / "added-hosts.txt"
    hosts_file.write_text(f"{cluster.get_host(host_index)} zone-0 role={role} cores=1\n")
    result = run_neurocut("cluster", "add", cluster.output_directory, hosts=hosts_file)
    vars(cluster).pop("nodes", None)
    cluster.copy_host_directory(cluster.get_host(host_index))
    return re.search(r"Joining: +(\S+)", result.stdout)[1]


class RunbookMachineCluster(RunbookCluster, MachineCluster):
    pass


def test_node_whose_id_was_reused_still_reports_lost_commits(create_scenario, tmp_path):
    """All disks but those of an added gateway return to snapshots, and a server gets its id.

    The cluster runs on a confirmed copy, so the renamed originals act as the snapshots.
    """
    scenario = create_scenario(
        RunbookMachineCluster, model_text=PAYMENT_MODEL, partitions=1, replicas=2, gateways=1
    )
    cluster, old_machines = scenario.cluster, OldMachines(tmp_path / "old")
    scenario.resources.callback(old_machines.stop)
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.stop()
    paths = [cluster.directory / "machines", cluster.output_directory]
    for path in paths:
        copy_directory(path.rename(path.with_suffix(".snapshot")), path)
    hide_copies(*map(cluster.get_data_directory, cluster.list_names("controller")))
    cluster.start()
    gateway_name = add_node(cluster, 80, "gateway")
    cluster.start_nodes(gateway_name)
    cluster.wait_until_healthy()
    cluster.get_gateway(1).train_batch(make_batch(1))
    wait_until((cluster.get_data_directory(gateway_name) / "witness").exists, "it has evidence")
    cluster.stop()
    cluster.detach_host(cluster.get_host(80), old_machines)
    for path in paths:
        restore_by_rename(path.with_suffix(".snapshot"), path)
    vars(cluster).pop("nodes", None)
    cluster.start()
    server_name = add_node(cluster, 81, "server")
    old_machines.launch_node(gateway_name)
    assert f"{gateway_name} has seen version" in wait_for_loss_message(cluster)

    # The old gateway goes on dialling, and stops the cluster no more.
    accept_loss(cluster)
    cluster.start_nodes(server_name)
    cluster.wait_until_healthy()
    conflict = "and another node in that one"
    conflict_count = cluster.count_log_lines(conflict)
    wait_until(lambda: cluster.count_log_lines(conflict) > conflict_count + 3, "it is refused")
    cluster.get_gateway().train_batch(make_batch(2))


@pytest.fixture
def directory_without_birth_times(tmp_path):
    """The mount point of an ext4 file system whose inodes are too small for a birth time."""
    image, directory = tmp_path / "image", tmp_path / "mount"
    directory.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-I", "128", image, "2G"], check=True, capture_output=True)
    if subprocess.run(["mount", "-o", "loop", image, directory], check=False).returncode != 0:
        pytest.skip("needs the permission to mount a loop device")
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)
    image.unlink()


def test_restore_is_refused_without_birth_times(directory_without_birth_times, start_cluster):
    cluster = start_cluster(servers=1)
    cluster.stop()
    directory = directory_without_birth_times / "cluster"
    backup = directory_without_birth_times / "backup"
    copy_directory(cluster.directory, directory)
    assert subprocess.check_output(["stat", "-c", "%W", directory], text=True) == "0\n"
    run_neurocut("confirm-move", data_dir=directory)
    cluster = Cluster(directory)
    try:
        cluster.start()
        cluster.stop()
        copy_directory(directory, backup)
        cluster.start()
        cluster.stop()
        restore_by_rename(backup, directory)
        assert COPY_MESSAGE in cluster.start(check=False).stderr
    finally:
        cluster.stop()


def test_controllers_of_a_history_with_more_acceptances_do_not_replace_the_present_one(
    create_scenario, tmp_path
):
    cluster, copies = start_and_copy_controllers(create_scenario)
    controllers = list(copies)

    def accept_present_id(present_id):
        cluster.controller_options = {"accept_lost_commits": present_id}
        cluster.start_nodes(*cluster.nodes)
        wait_for_new_id(cluster, present_id)
        cluster.controller_options = {}
        cluster.wait_until_healthy()
        return get_cluster_id(cluster)

    first_id = get_cluster_id(cluster)
    cluster.stop()
    for name in cluster.nodes:
        copy_directory(cluster.get_data_directory(name), tmp_path / f"{name}.backup")
    second_id = accept_present_id(first_id)
    cluster.stop()
    accept_present_id(second_id)
    cluster.stop()
    for name in cluster.nodes:
        cluster.get_data_directory(name).rename(tmp_path / f"{name}.lost")
        (tmp_path / f"{name}.backup").rename(cluster.get_data_directory(name))
    present_id = accept_present_id(first_id)
    train_batches(cluster, 3)
    expected_state = cluster.get_gateway().get_model_state()

    cluster.kill_nodes(*controllers)
    for name in controllers:
        cluster.get_data_directory(name).rename(tmp_path / name)
        (tmp_path / f"{name}.lost").rename(cluster.get_data_directory(name))
    cluster.start_nodes(*controllers)
    check_stop(cluster, f"History {present_id}")

    cluster.kill_nodes(*controllers)
    restore_controllers(cluster, {name: tmp_path / name for name in controllers})
    cluster.start_nodes(*controllers)
    cluster.wait_until_healthy()
    assert get_cluster_id(cluster) == present_id
    assert cluster.get_gateway().get_model_state() == expected_state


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
