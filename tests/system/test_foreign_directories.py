"""`up` and `down` delete and stop only what is their cluster's, and no longer needed."""

import shutil

from harness.processes import get_error_output, is_running, run_neurocut
from harness.workload import make_batch


def read_tree(directory):
    return {path: path.stat().st_mtime_ns for path in directory.rglob("*") if path.is_file()}


def link_nodes(cluster, volume):
    link = cluster.directory / "nodes"
    if link.is_symlink():
        link.unlink()
    else:
        link.rename(cluster.directory / "volume")
    link.symlink_to(volume)


def start_trained_cluster(start_cluster):
    cluster = start_cluster(partitions=1, servers=4, checkpoint_interval_ms=200)
    cluster.get_gateway().train_batch(make_batch(1))
    return cluster, cluster.get_gateway().get_model_state()


def shrink_cluster(cluster):
    """Returns the names of the removed servers."""
    run_neurocut("cluster", "resize", data_dir=cluster.directory, servers=2)
    nodes = cluster.read_config()["nodes"]
    return [node["name"] for node in nodes if node.get("state") == "removed"]


def test_start_with_the_volume_of_another_cluster_changes_nothing(start_cluster):
    shrunk, shrunk_state = start_trained_cluster(start_cluster)
    shrink_cluster(shrunk)
    shrunk.stop()
    other, other_state = start_trained_cluster(start_cluster)
    other.stop()
    for cluster in (shrunk, other):
        link_nodes(cluster, cluster.directory / "volume")
    for mistaken, owner in ((shrunk, other), (other, shrunk)):
        link_nodes(mistaken, owner.directory / "volume")
        directories = [mistaken.directory / "cluster", owner.directory / "volume"]
        files = list(map(read_tree, directories))
        for command, options in (("up", {"detach": True}), ("confirm-move", {})):
            error = get_error_output(command, data_dir=mistaken.directory, **options)
            assert "does not hold this cluster's nodes" in error
        assert list(map(read_tree, directories)) == files
        link_nodes(mistaken, mistaken.directory / "volume")
    for cluster, state in ((shrunk, shrunk_state), (other, other_state)):
        cluster.start()
        assert cluster.get_gateway().get_model_state() == state


def test_down_ends_no_node_of_another_cluster(start_cluster):
    mistaken = start_cluster(servers=1)
    mistaken.stop()
    other = start_cluster(servers=1)
    nodes = other.list_nodes()
    link_nodes(mistaken, other.directory / "nodes")
    mistaken.stop()
    assert all(is_running(node["pid"]) for node in nodes)


def test_foreign_directories_are_neither_read_nor_deleted(start_cluster):
    shrunk, _ = start_trained_cluster(start_cluster)
    removed_name = shrink_cluster(shrunk)[0]
    shrunk.stop()
    other, state = start_trained_cluster(start_cluster)
    other.stop()
    removed_directory = shrunk.directory / "nodes" / removed_name
    shutil.copytree(other.directory / "nodes" / removed_name, removed_directory)
    shrunk.start()
    shrunk.stop()
    assert (removed_directory / "identity").exists()

    (other.directory / "nodes/controller-0").rename(other.directory / "controller-0")
    (shrunk.directory / "nodes/controller-0").rename(other.directory / "nodes/controller-0")
    get_error_output("up", data_dir=other.directory, detach=True, start_timeout=1)
    assert "configuration" not in other.read_config()
    shutil.rmtree(other.directory / "nodes/controller-0")
    other.start()
    assert other.get_gateway().get_model_state() == state


def test_one_damaged_identity_stops_a_resize_but_no_start(start_cluster):
    cluster, state = start_trained_cluster(start_cluster)
    cluster.stop()
    identity = cluster.directory / "nodes/server-3/identity"
    identity.write_text(identity.read_text().replace("cluster_id", "cluster_ie"))
    error = get_error_output("up", data_dir=cluster.directory, partitions=2, detach=True)
    assert str(identity) in error
    cluster.start()
    assert cluster.get_gateway().get_model_state() == state


def test_removed_directory_stays_until_the_cluster_has_recovered(start_cluster, tmp_path):
    cluster, _ = start_trained_cluster(start_cluster)
    cluster.stop()
    nodes_directory = cluster.directory / "nodes"
    shutil.copytree(nodes_directory, tmp_path / "backup", ignore=shutil.ignore_patterns("etcd"))
    cluster.start()
    name = shrink_cluster(cluster)[0]
    cluster.stop()
    (tmp_path / "backup" / name).rename(nodes_directory / name)
    for index in range(2):
        (nodes_directory / f"controller-{index}").rename(tmp_path / f"controller-{index}")
    options = {"data_dir": cluster.directory, "detach": True, "start_timeout": 5}
    assert "was not ready" in get_error_output("up", **options)
    assert (nodes_directory / name / "identity").exists()

    for index in range(2):
        shutil.rmtree(nodes_directory / f"controller-{index}", ignore_errors=True)
        (tmp_path / f"controller-{index}").rename(nodes_directory / f"controller-{index}")
    cluster.start()
    cluster.stop()
    assert not (nodes_directory / name).exists()
