"""An archive deletes only what is no longer needed, and prints only scores that it has checked."""

import re
import shutil
import subprocess

import pytest
from harness.admin import send_admin_action
from harness.cluster import Cluster
from harness.processes import (
    TIMEOUT_SECONDS,
    build_command,
    get_error_output,
    run_neurocut,
    wait_until,
)
from harness.stored import extract_stored_files
from harness.workload import PAYMENT_MODEL, PROBE_ROWS
from test_archive import AuditedCluster
from test_network_directories import network  # noqa: F401

WEIGHTED_MODEL = PAYMENT_MODEL.replace(
    "[network]", 'encodings = [{field = "terminal", weight = 1.5}]\n[network]'
)


def replace_text(path, old_text, new_text):
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))


def delete_settings_checksum(path):
    path.write_text(re.sub(r"settings_checksum = .*", "", path.read_text()))


def list_snapshots(archive):
    return sorted(archive.glob("snapshot-*"), key=lambda path: int(path.name.split("-")[1]))


def assert_damage_is_named(audited, path, version):
    assert str(path) in get_error_output("archive", audited.archive, "--check")
    options = {"archive": audited.archive, "at_version": version}
    assert str(path) in get_error_output("score", audited.rows_file, **options)


def test_damaged_settings_of_a_snapshot_give_no_score(start_cluster, tmp_path):
    (tmp_path / "weighted.toml").write_text(WEIGHTED_MODEL)
    audited = AuditedCluster(start_cluster(model=tmp_path / "weighted.toml", servers=1), tmp_path)
    audited.train_and_score()
    audited.update_archive(snapshot_rows=1)
    version = audited.train_and_score()
    audited.update_archive()
    path = list_snapshots(audited.archive)[-1] / "model.toml"
    replace_text(path, "weight = 1.5", "weight = 3.5")
    assert_damage_is_named(audited, path, version)
    delete_settings_checksum(path)
    assert_damage_is_named(audited, path, version)


def test_snapshots_reproduce_scores_in_every_state_of_the_guards(start_cluster, tmp_path):
    guards = '[guards]\nmax_positive_run = 150\nrequired_fields = ["terminal"]\n'
    (tmp_path / "guarded.toml").write_text(WEIGHTED_MODEL + guards)
    audited = AuditedCluster(start_cluster(model=tmp_path / "guarded.toml", servers=1), tmp_path)
    # Each snapshot has the cluster's label run, and also the results of the actions before it.
    for arguments in ["show"], ["set", "--max-positive-run=0"], ["suspend"]:
        audited.cluster.run_client("guards", *arguments)
        audited.train_batch()
        old_snapshots = list_snapshots(audited.archive)
        audited.update_archive(snapshot_rows=1)
        assert list_snapshots(audited.archive) != old_snapshots
        audited.train_and_score()
        audited.update_archive()
        audited.assert_reproduces(audited.replies[-1])
    run_neurocut("archive", audited.archive, "--check")


@pytest.mark.parametrize("name", ["frozen", "unfrozen"])
def test_snapshots_without_a_checksum_are_compared_with_the_manifest(
    manage_cluster, tmp_path, name
):
    extract_stored_files("audit/d6211c7.tar.xz", tmp_path)
    audited = AuditedCluster(None, tmp_path / name)
    snapshot = list_snapshots(audited.archive)[-1]
    if name == "unfrozen":  # Its manifest gets the model in the first run of a later release.
        audited.cluster = manage_cluster(Cluster(tmp_path / name / "cluster"))
        audited.cluster.start()
        audited.update_archive()
    replace_text(snapshot / "model.toml", '"customer"', '"custoler"')
    assert_damage_is_named(audited, snapshot / "model.toml", snapshot.name.split("-")[1])


def test_a_consistent_snapshot_of_other_parameters_gives_no_score(start_cluster, tmp_path):
    audited, other = (AuditedCluster(start_cluster(servers=1), tmp_path) for _ in range(2))
    audited.train_and_score()
    audited.update_archive(snapshot_rows=1)
    audited.update_archive()
    [snapshot] = list_snapshots(audited.archive)
    (snapshot / "applied-batches.bin").unlink()
    assert "applied-batches.bin" in get_error_output("archive", audited.archive, "--check")

    version = snapshot.name.split("-")[1]
    shutil.rmtree(snapshot)
    other.cluster.run_client("export", snapshot)
    path = snapshot / "model.toml"
    path.write_text(
        re.sub(r"version = \d+\ndigest", f"version = {version}\ndigest", path.read_text())
    )
    delete_settings_checksum(path)
    assert_damage_is_named(audited, snapshot, version)


def test_a_written_directory_without_defaults_serves_as_a_snapshot(
    start_cluster,
    network,  # noqa: F811
    tmp_path,
):
    path = network / "model.toml"
    text = path.read_text().partition("[contents]")[0]
    features = '[features]\ncategorical = ["customer", "terminal"]\nnumeric = ["amount"]\n'
    path.write_text(
        features + re.sub(r"\[defaults]\nversion = \d", "[defaults]\nversion = 1", text)
    )
    audited = AuditedCluster(start_cluster(model=network, servers=1), tmp_path)
    audited.update_archive()
    shutil.rmtree(audited.archive / "snapshot-0", ignore_errors=True)
    replace_text(path, "[defaults]\nversion = 1", "")
    shutil.copytree(network, audited.archive / "snapshot-0")
    run_neurocut("archive", audited.archive, "--check")


def test_an_export_is_edited_as_documented_but_not_by_damage(start_cluster, tmp_path):
    start_cluster(servers=1).run_client("export", tmp_path / "export")
    path = tmp_path / "export/model.toml"
    replace_text(path, "max_active = ", "max_active = 7 # ")
    assert "delete that key if you edited them" in get_error_output("inspect", path.parent)
    delete_settings_checksum(path)
    start_cluster(model=path.parent, servers=1).get_gateway().score_rows(PROBE_ROWS)


def test_follow_ends_at_a_resize(start_cluster, tmp_path):
    audited = AuditedCluster(start_cluster(servers=1), tmp_path)
    cluster = audited.cluster
    audited.train_and_score()
    command = build_command("archive", audited.archive, url=cluster.list_urls()[0], follow=True)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as follower:
        try:
            wait_until((audited.archive / "incomplete-steps").exists, "the follower copies")
            gateway = cluster.get_gateway()
            wait_until(lambda: gateway.fetch_json("/v1/admin/state")["retain_mb"], "it retains")
            action = {"action": "set_retention", "retain_mb": 0, "request_id": "end-retention"}
            assert send_admin_action(gateway, action).status_code == 200
            cluster.stop()
            cluster.start(servers=2)
            assert "use a new directory" in follower.communicate(timeout=TIMEOUT_SECONDS)[1]
        finally:
            follower.kill()
    assert follower.returncode == 1
    assert not list_snapshots(audited.archive)


def test_resize_completes_the_archive_and_keeps_the_retention(start_cluster, tmp_path):
    audited = AuditedCluster(start_cluster(servers=1), tmp_path)
    cluster = audited.cluster
    audited.update_archive(retain_mb=7)
    for _ in range(2):
        audited.train_and_score()
    cluster.stop()
    options = {"data_dir": cluster.directory, "partitions": 2, "detach": True}
    assert "Add --archive DIR" in get_error_output("up", **options)
    assert "mistyped" in get_error_output("up", archive=tmp_path / "mistyped", **options)
    assert len(cluster.read_config()["partitions"]) == 1

    cluster.start(partitions=2, archive=audited.archive)
    assert cluster.get_gateway().fetch_json("/v1/admin/state")["retain_mb"] == 7
    audited.train_and_score()
    for reply in audited.replies[:-1]:
        audited.assert_reproduces(reply)


def test_pruning_keeps_what_a_later_rollback_needs(start_cluster, tmp_path):
    audited = AuditedCluster(start_cluster(servers=1), tmp_path)
    cluster, archive = audited.cluster, audited.archive
    audited.update_archive()
    restored_version = audited.train_and_score()
    cluster.run_client("snapshot", "create")
    audited.update_archive()
    undone_version = audited.train_and_score()
    audited.update_archive()
    audited.train_and_score()
    audited.update_archive(snapshot_rows=1)
    first_version = audited.train_and_score()
    cluster.run_client("rollback", to_version=restored_version)
    audited.train_and_score()
    audited.update_archive()

    names = sorted(archive.iterdir())
    assert "cannot reproduce" in get_error_output("archive", archive, prune_before=10**9)
    part = next(list_snapshots(archive)[0].glob("part-*"))
    content = part.read_bytes()
    part.write_bytes(content[:-1])
    assert part.name in get_error_output("archive", archive, prune_before=first_version)
    assert sorted(archive.iterdir()) == names
    part.write_bytes(content)

    run_neurocut("archive", archive, prune_before=first_version)
    for reply in audited.replies[-2:]:
        audited.assert_reproduces(reply)

    audited.train_and_score()
    audited.update_archive(snapshot_rows=1)
    last_version = audited.train_and_score()
    audited.update_archive()
    run_neurocut("archive", archive, prune_before=last_version)
    assert len(list_snapshots(archive)) == 1
    audited.update_archive()
    audited.assert_reproduces(audited.replies[-1])
    options = {"archive": archive, "at_version": undone_version}
    assert "cannot reproduce" in get_error_output("score", audited.rows_file, **options)


def test_steps_that_pruning_kept_are_copied_again(start_cluster, tmp_path):
    audited = AuditedCluster(start_cluster(servers=1), tmp_path)
    audited.update_archive()
    audited.train_and_score()
    audited.update_archive(snapshot_rows=1)
    audited.train_and_score()
    audited.update_archive()
    first_version = audited.train_and_score()
    audited.update_archive()
    run_neurocut("archive", audited.archive, prune_before=first_version)
    for path in list(audited.archive.glob("steps-*")):
        path.unlink()
    audited.update_archive()
    audited.assert_reproduces(audited.replies[-1])


def test_the_root_of_a_new_volume_becomes_an_archive(start_cluster, tmp_path):
    (tmp_path / "volume/lost+found").mkdir(parents=True)
    start_cluster(servers=1).run_client("archive", tmp_path / "volume")
