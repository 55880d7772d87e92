"""Copy tools do not sync, so copied files are synced before they count as durable."""

import re
import shutil
import subprocess
from pathlib import Path

from harness.fault_cluster import FaultCluster
from harness.processes import build_command
from harness.workload import make_batch


def build_trace_prefix(trace_file):
    return ["strace", "-D", "-f", "-qq", "-y", "--trace=fsync", "-o", str(trace_file)]


def list_synced_paths(trace_file):
    return [Path(path) for path in re.findall(r"fsync\(\d+<(.*?)>", trace_file.read_text())]


def move_by_copy(directory):
    """Returns the directory, its parent and everything in it."""
    original = directory.with_name("original")
    directory.rename(original)
    subprocess.run(["cp", "-a", "--sparse=always", original, directory], check=True)
    shutil.rmtree(original)
    return {path.resolve() for path in (directory.parent, directory, *directory.rglob("*"))}


def test_confirm_move_syncs_every_file_before_it_confirms(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, checkpoint_interval_ms=200)
    gateway = cluster.get_gateway()
    gateway.wait_for_checkpoint(gateway.train_batch(make_batch(1))["version"])
    cluster.stop()
    (cluster.directory / "nodes").rename(tmp_path / "volume")
    (cluster.directory / "nodes").symlink_to(tmp_path / "volume")
    paths = move_by_copy(cluster.directory) | move_by_copy(tmp_path / "volume")

    trace_file = tmp_path / "trace"
    command = build_command("confirm-move", data_dir=cluster.directory)
    subprocess.run([*build_trace_prefix(trace_file), *command], check=True, capture_output=True)
    synced_paths = list_synced_paths(trace_file)
    first_origin_index = [path.name for path in synced_paths].index("origin.partial")
    assert paths <= set(synced_paths[:first_origin_index])


def test_server_syncs_a_copied_directory_once(tmp_path, manage_cluster, payment_model):
    cluster = manage_cluster(FaultCluster(tmp_path / "cluster"))
    cluster.configure(payment_model, partitions=1, replicas=1, gateways=1)
    cluster.start_nodes("server-0")
    cluster.stop()
    directory = cluster.get_data_directory("server-0")
    copied_file = directory / "checkpoints/copied"
    copied_file.write_text("content")
    move_by_copy(directory)

    for start_index, expected_count in enumerate((1, 0)):
        trace_file = tmp_path / f"trace-{start_index}"
        cluster.command_prefixes["server-0"] = build_trace_prefix(trace_file)
        cluster.start_nodes("server-0")
        cluster.stop()
        assert list_synced_paths(trace_file).count(copied_file) == expected_count
