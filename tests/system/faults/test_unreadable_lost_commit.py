"""The only evidence of lost commits gives transient I/O errors."""

from harness.processes import wait_until
from test_controller_recovery import build_read_error_prefix
from test_lost_commits import (
    check_stop,
    restore_controllers,
    start_and_copy_controllers,
    train_batches,
)


def start_after_read_errors(cluster, names, file_name):
    """Starts every node. Those in `names` must first exit, because `file_name` is unreadable."""
    paths = [cluster.get_data_directory(name) / file_name for name in names]
    cluster.command_prefixes = dict.fromkeys(names, build_read_error_prefix(paths))
    for name in cluster.nodes:
        cluster.launch_node(name)
    for name in names:
        assert cluster.processes[name].wait(30) == 1
        assert f"{file_name}: Input/output error" in cluster.get_log_file(name).read_text()
        del cluster.processes[name]
    cluster.command_prefixes = {}
    cluster.start_nodes(*names)


def test_stop_outlasts_read_errors_of_its_files(create_scenario):
    cluster, copies = start_and_copy_controllers(create_scenario)
    train_batches(cluster, 3)
    cluster.kill_nodes(*copies)
    restore_controllers(cluster, copies)
    cluster.start_nodes(*copies)
    paths = [cluster.get_data_directory(name) / "log/lost-commit" for name in copies]
    wait_until(lambda: all(path.exists() for path in paths), "the controllers store the loss")
    cluster.stop()
    for name in cluster.nodes.keys() - copies.keys():
        cluster.wipe_disk(name)

    start_after_read_errors(cluster, copies, "log/lost-commit")
    check_stop(cluster)


def test_loss_is_noticed_after_read_errors_of_every_witness_file(create_scenario):
    cluster, copies = start_and_copy_controllers(create_scenario)
    train_batches(cluster, 3)
    cluster.stop()
    restore_controllers(cluster, copies)
    start_after_read_errors(cluster, cluster.nodes.keys() - copies.keys(), "witness")
    check_stop(cluster)
