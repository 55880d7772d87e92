"""`neurocut archive` and transient I/O errors of every controller's log."""

import contextlib
import subprocess

from harness.processes import TIMEOUT_SECONDS, build_command, wait_until
from harness.workload import PAYMENT_MODEL, make_batch
from test_controller_recovery import inject_into_calls


def start_archived_cluster(create_scenario, archive_directory):
    """The archive lacks a step, which is only in the returned log files."""
    options = {"partitions": 1, "replicas": 1, "checkpoint_interval_ms": 3_600_000}
    cluster = create_scenario(model_text=PAYMENT_MODEL, **options).cluster
    cluster.start()
    cluster.run_client("archive", archive_directory)
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.stop()
    directories = map(cluster.get_data_directory, cluster.list_names("controller"))
    paths = [path for directory in directories for path in directory.glob("log/log-*")]
    cluster.start()  # A restart begins a new log file.
    cluster.get_gateway().train_batch(make_batch(1))
    return cluster, paths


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
