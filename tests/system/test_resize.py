"""`neurocut up` with another layout on an existing directory."""

import shutil
import subprocess

import pytest
from harness.processes import build_command, get_error_output, wait_until
from harness.workload import PROBE_ROWS, make_batch


def get_layout(cluster):
    partition_count = len(cluster.read_config()["partitions"])
    return partition_count, len(cluster.list_node_configs("server")) / partition_count


def train_and_stop(cluster, sequence=1):
    """Returns a function that checks that the restarted cluster has the same state."""
    gateway = cluster.get_gateway()
    reply = gateway.train_batch(make_batch(sequence))
    assert not reply["duplicate"]
    state, scores = gateway.get_model_state(), gateway.score_rows(PROBE_ROWS)
    cluster.stop()

    def check_state():
        # `gateway` has the URL and the credentials from before the restart.
        assert gateway.get_model_state() == state
        new_scores = gateway.score_rows(PROBE_ROWS)
        assert new_scores["logits"] == scores["logits"]
        assert new_scores["version"] >= scores["version"]
        for applied_sequence in range(1, sequence + 1):
            assert gateway.train_batch(make_batch(applied_sequence))["duplicate"]
        assert not (cluster.directory / "resize.partial").exists()

    return check_state


def test_resize_keeps_a_pause_and_refuses_to_delete_a_manual_snapshot(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.run_client("training", "pause")
    cluster.run_client("snapshot", "create")
    cluster.stop()
    error = get_error_output("up", data_dir=cluster.directory, servers=2, detach=True)
    assert "neurocut snapshot delete" in error
    cluster.start()
    (snapshot,) = cluster.get_gateway().fetch_json("/v1/admin/state")["snapshots"]
    cluster.run_client("snapshot", "delete", snapshot["version"])
    cluster.stop()
    cluster.start(servers=2)
    assert cluster.get_gateway().fetch_json("/v1/admin/state")["paused"]


def test_resize_keeps_state_ports_and_credentials(start_cluster, payment_model):
    cluster = start_cluster(servers=2, replicas=2, secure=True)
    resizes = [({"servers": 4}, (2, 2)), ({"replicas": 1}, (2, 1)), ({"partitions": 3}, (3, 1))]
    for sequence, (options, expected_layout) in enumerate(resizes, 1):
        check_state = train_and_stop(cluster, sequence)
        cluster.start(model=payment_model, **options)
        assert get_layout(cluster) == expected_layout
        check_state()


def test_refused_or_killed_resize_leaves_the_old_cluster(start_cluster):
    cluster = start_cluster(servers=1)
    check_state = train_and_stop(cluster)
    options = {"data_dir": cluster.directory, "replicas": 2}
    assert "multiple of 2" in get_error_output("up", servers=3, **options)
    with subprocess.Popen(build_command("up", partitions=2, **options)) as process:
        try:
            wait_until((cluster.directory / "resize.partial/nodes.json").exists, "old nodes run")
        finally:
            process.kill()
    cluster.start()
    assert get_layout(cluster) == (1, 1)
    check_state()


@pytest.mark.parametrize("rename_count", range(3))
def test_committed_resize_completes_after_a_crash(start_cluster, tmp_path, rename_count):
    """Builds the directory as it is after the commit point and `rename_count` renames."""
    cluster = start_cluster(servers=1)
    check_state = train_and_stop(cluster)
    root, old_root = cluster.directory, tmp_path / "old"
    shutil.copytree(root, old_root)
    cluster.start(servers=2)
    cluster.stop()
    shutil.rmtree(root / "nodes")
    shutil.rmtree(root / "cluster/started")
    (root / "resize.partial").mkdir()
    (root / "cluster").rename(root / "resize.partial/cluster")
    for index, name in enumerate(["nodes", "cluster"]):
        is_renamed = index < rename_count
        shutil.move(old_root / name, root / (f"resize.partial/old-{name}" if is_renamed else name))
    cluster.start()
    assert get_layout(cluster) == (2, 1)
    check_state()


def test_stopped_cluster_of_hosts_restarts_with_another_layout(create_deployment, tmp_path):
    """Follows the steps in docs/networks.md."""
    old = create_deployment(host_count=4, replicas=2)
    old.start()
    replies = {number: old.get_gateway().train_batch(make_batch(number)) for number in (1, 3)}
    state, scores = old.get_gateway().get_model_state(), old.get_gateway().score_rows(PROBE_ROWS)
    old.stop()

    for right in ("score", "train"):
        for path in old.output_directory.glob(f"hosts/*/credentials/{right}.token"):
            path.write_text("")
    old.start()
    old.run_client("export", tmp_path / "network")
    late_batch = old.get_gateway(right="train").send_until_decided("/v1/train", make_batch(2))
    assert late_batch.status_code == 401
    # The expected result of the next step, which the admin token can still compute.
    old.get_gateway().train_batch(make_batch(2))
    expected_next_state = old.get_gateway().get_model_state()
    old.stop()

    new = create_deployment(host_count=3, model=tmp_path / "network", replicas=1)
    # A host has only its own directory.
    for directory in (tmp_path / "network", new.output_directory / "model"):
        shutil.rmtree(directory)
    new.start()
    gateway = new.get_gateway()
    assert [len(each.read_config()["partitions"]) for each in (old, new)] == [2, 3]
    assert gateway.get_model_state() == state
    new_scores = gateway.score_rows(PROBE_ROWS)
    assert new_scores["logits"] == scores["logits"]
    assert new_scores["version"] >= scores["version"]
    for sequence, reply in replies.items():
        duplicate = gateway.train_batch(make_batch(sequence))
        assert duplicate["duplicate"]
        assert duplicate["applied_version"] == reply["applied_version"]
    assert not gateway.train_batch(make_batch(2))["duplicate"]
    assert gateway.get_model_state() == expected_next_state


def test_server_count_alone_lowers_no_replicas_and_keeps_the_snapshots(start_cluster):
    cluster = start_cluster(partitions=2, replicas=3)
    cluster.get_gateway().train_batch(make_batch(1))
    cluster.run_client("snapshot", "create")
    (snapshot,) = cluster.get_gateway().fetch_json("/v1/admin/state")["snapshots"]
    for server_count in (7, 9, 5):  # The groups of 3 and 4 have no one replica count to keep.
        cluster.stop()
        cluster.start(servers=server_count)
        assert get_layout(cluster) == (2, server_count / 2)
    cluster.run_client("rollback", to_version=snapshot["version"])


def test_too_few_servers_for_the_partitions_keep_their_spares(start_cluster):
    cluster = start_cluster(partitions=3, replicas=2)
    check_state = train_and_stop(cluster)
    cluster.start(servers=5)
    assert get_layout(cluster) == (2, 2.5)
    check_state()
