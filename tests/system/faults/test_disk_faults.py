"""Disks fill up, and files are damaged."""

import contextlib
import errno
import os
import struct
import subprocess

import pytest
from harness.load import CONNECTION_CODES, REFUSAL_CODES
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.proxy import parse_message

OUTAGE_CODES = REFUSAL_CODES + CONNECTION_CODES
# The headers of a block file and of its first block. The one field is the block's size.
BLOCK_FILE_PREFIX = struct.Struct("<16xI20x")


def mount_small_disk(scenario, name, megabytes):
    directory = scenario.cluster.get_data_directory(name)
    directory.mkdir(parents=True)
    command = ["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", directory]
    if subprocess.run(command, capture_output=True).returncode != 0:
        pytest.skip("needs root to mount a tmpfs")
    scenario.resources.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
    return directory


@contextlib.contextmanager
def fill_disk(directory):
    """Yields a function that also takes the space that the node has freed since."""
    path = directory / "filler"

    def take_free_space():
        try:
            with path.open("ab", buffering=0) as filler:
                while True:
                    filler.write(bytes(1 << 20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise

    take_free_space()
    yield take_free_space
    path.unlink()


def test_full_server_disk(create_scenario):
    scenario = create_scenario(checkpoint_interval_ms=500)
    cluster = scenario.cluster
    directory = mount_small_disk(scenario, "server-0", 32)
    cluster.start()
    scenario.start_load()
    cluster.wait_for_checkpoint()
    with fill_disk(directory) as take_free_space:

        def has_failed_write():
            take_free_space()
            return cluster.count_log_lines("No space left on device", "server-0")

        wait_until(has_failed_write, "a checkpoint write fails")
        cluster.wait_for_checkpoint()
    scenario.wait_for_recovery()
    cluster.wait_for_checkpoint()
    scenario.check_load()

    # The disk that was full is now the only source of its partition.
    scenario.start_load()
    cluster.kill_nodes(*cluster.list_group(0))
    for name in cluster.list_group(0)[1:]:
        cluster.wipe_disk(name)
    scenario.restart_nodes(*cluster.list_group(0))
    scenario.finish(REFUSAL_CODES)


def test_full_controller_disk(create_scenario):
    scenario = create_scenario()
    cluster = scenario.cluster
    directory = mount_small_disk(scenario, "controller-0", 400)
    cluster.start()
    scenario.start_load()
    with fill_disk(directory) as take_free_space:
        process = cluster.processes["controller-0"]
        wait_until(lambda: take_free_space() or process.poll() is not None, "the controller stops")
        assert cluster.processes.pop("controller-0").wait(TIMEOUT_SECONDS) > 0
        assert cluster.count_log_lines("No space left on device", "controller-0")
        cluster.wait_for_training()
    scenario.restart_nodes("controller-0")
    cluster.kill_nodes("controller-1")
    scenario.finish()


def invert_byte(path, offset):
    with path.open("r+b") as file:
        value = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([value ^ 0xFF]), offset)


def test_corrupted_log_segments(start_scenario):
    """Replay needs the whole log. Every controller lacks another part, so each must repair it."""
    scenario = start_scenario(checkpoint_interval_ms=3_600_000)
    cluster = scenario.cluster
    cluster.wait_for_training(step_count=40)
    cluster.kill_nodes(*cluster.nodes)
    for index, name in enumerate(cluster.list_names("controller")):
        paths = cluster.get_data_directory(name).glob("log/log-*")
        path = max(paths, key=lambda path: path.stat().st_size)
        invert_byte(path, path.stat().st_size * (index + 3) // 6)
    scenario.restart_nodes(*cluster.nodes)
    for name in cluster.list_names("controller"):
        assert cluster.count_log_lines("peers will supply whatever is missing", name)
    scenario.finish(OUTAGE_CODES)


def list_several_checkpoint_files(cluster, name):
    paths = cluster.list_checkpoint_files(name)
    assert len(paths) >= 2
    return paths


def is_increment(path):
    with path.open("rb") as file:
        [header_size] = BLOCK_FILE_PREFIX.unpack(file.read(BLOCK_FILE_PREFIX.size))
        return parse_message("CheckpointHeader", file.read(header_size)).HasField("parent")


def kill_all_after_three_increments(cluster, name):
    """The last two checkpoints of `name` then both need the increment that precedes them."""

    def has_three_increments():
        with contextlib.suppress(FileNotFoundError):
            return sum(map(is_increment, cluster.list_checkpoint_files(name)[-3:])) == 3
        return False

    def try_to_kill_all():
        if has_three_increments():
            with cluster.pause_nodes(name):
                if has_three_increments():
                    cluster.kill_nodes(*cluster.nodes)
        return not cluster.processes

    wait_until(try_to_kill_all, f"the last three files of {name} are increments")


def corrupt_files(paths):
    for path in paths:
        invert_byte(path, path.stat().st_size // 2)


def truncate_files(paths):
    for path in paths:
        os.truncate(path, path.stat().st_size // 2)


def remove_all_but_newest_file(paths):
    for path in paths[:-1]:
        path.unlink()


def remove_one_increment(paths):
    paths[-3:][0].unlink()


def reverse_file_order(paths):
    contents = [path.read_bytes() for path in paths]
    for path, content in zip(paths, reversed(contents), strict=True):
        path.write_bytes(content)


@pytest.mark.parametrize(
    "damage_files",
    [
        corrupt_files,
        truncate_files,
        remove_all_but_newest_file,
        remove_one_increment,
        reverse_file_order,
    ],
)
def test_damaged_checkpoints(start_scenario, damage_files):
    """Two of a partition's three checkpoint replicas are damaged, and must load the third."""
    scenario = start_scenario(checkpoint_interval_ms=500)
    cluster = scenario.cluster
    for _ in range(3):
        cluster.wait_for_checkpoint()
    kill_all_after_three_increments(cluster, "server-0")
    for name in cluster.list_group(0)[:2]:
        damage_files(list_several_checkpoint_files(cluster, name))
    scenario.restart_nodes(*cluster.nodes)
    scenario.check_server_state("server-0")
    scenario.finish(OUTAGE_CODES)


def test_every_copy_of_the_checkpoints_is_corrupted(start_scenario):
    """The cluster refuses and names the cause, until an operator brings back one good copy."""
    scenario = start_scenario(checkpoint_interval_ms=500)
    cluster = scenario.cluster
    for _ in range(3):
        cluster.wait_for_checkpoint()
    cluster.kill_nodes(*cluster.nodes)
    backup = {path: path.read_bytes() for path in cluster.list_checkpoint_files("server-0")}
    for name in cluster.list_group(0):
        corrupt_files(cluster.list_checkpoint_files(name))
    cluster.start_nodes(*cluster.nodes)
    for name in cluster.list_group(0):
        cluster.wait_for_log_line("damaged or incomplete block", name)
    expected_detail = "no running server has a checkpoint of partition 0"
    wait_until(lambda: expected_detail in cluster.fetch_report()["detail"], "the cause is named")
    cluster.wait_for_refusal()
    cluster.kill_nodes("server-0")
    for path, content in backup.items():
        path.write_bytes(content)
    scenario.restart_nodes("server-0")
    scenario.finish(OUTAGE_CODES)
