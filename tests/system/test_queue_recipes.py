"""The consumer with a state file in docs/api.md, "Consuming a queue"."""

import json
import os
import signal
import subprocess
import sys

import pytest
from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from harness.workload import make_transactions

CLIENT_DIRECTORY = SOURCE_DIRECTORY / "clients/python"
ROWS = make_transactions("queue", 1200)


class Queue:
    def __init__(self, directory):
        self.path = directory / "queue.jsonl"
        self.state_file = directory / "state"
        self.row_count = 0

    def append_rows(self, row_count):
        with self.path.open("a") as file:
            for row in ROWS[self.row_count : self.row_count + row_count]:
                file.write(json.dumps(row | {"fraud": 0}) + "\n")
        self.row_count += row_count

    def start_consumer(self, cluster):
        command = [sys.executable, CLIENT_DIRECTORY / "examples/consume_queue.py", self.path]
        command += ["--producer-id=queue", f"--state-file={self.state_file}"]
        variables = {"PYTHONPATH": str(CLIENT_DIRECTORY), "NEUROCUT_URL": cluster.list_urls()[0]}
        return subprocess.Popen(command, env=os.environ | variables)

    def run_consumer(self, cluster, appended_row_count):
        """Returns the exit code and the cluster's applied rows."""
        self.append_rows(appended_row_count)
        exit_code = self.start_consumer(cluster).wait(TIMEOUT_SECONDS)
        return exit_code, cluster.get_gateway().get_status()["applied_rows"]


@pytest.fixture
def queue(tmp_path):
    return Queue(tmp_path)


def test_paused_consumer_cannot_change_its_successors_batches(start_cluster, queue):
    cluster = start_cluster(servers=1)
    cluster.run_client("training", "pause")
    queue.append_rows(150)
    paused_consumer = queue.start_consumer(cluster)
    try:
        wait_until(
            lambda: queue.state_file.exists() and queue.state_file.read_text(),
            "the consumer stores its first batch",
        )
        paused_consumer.send_signal(signal.SIGSTOP)
        cluster.run_client("training", "resume")
        assert queue.run_consumer(cluster, 0) == (0, 150)
        assert queue.run_consumer(cluster, 30) == (0, 180)
        queue.append_rows(220)
        paused_consumer.send_signal(signal.SIGCONT)
        paused_consumer.wait(TIMEOUT_SECONDS)
    finally:
        paused_consumer.kill()
    assert queue.run_consumer(cluster, 50) == (0, 450)


def test_consumer_resends_the_batches_that_a_restored_cluster_lacks(start_cluster, queue, tmp_path):
    cluster = start_cluster(servers=1)
    assert queue.run_consumer(cluster, 130) == (0, 130)
    cluster.run_client("export", tmp_path / "backup")
    assert queue.run_consumer(cluster, 270) == (0, 400)
    cluster.stop()
    assert queue.run_consumer(start_cluster(model=tmp_path / "backup", servers=1), 50) == (0, 450)


def test_consumer_continues_after_a_rollback_and_a_torn_write(start_cluster, queue):
    cluster = start_cluster(servers=1)
    assert queue.run_consumer(cluster, 130) == (0, 130)
    cluster.run_client("rollback", to_version=0)
    with queue.state_file.open("a") as file:
        file.write("\n[2, 130, 1")
    assert queue.run_consumer(cluster, 20) == (0, 150)


def test_state_with_one_batch_is_used_only_if_the_cluster_agrees(start_cluster, queue):
    """That is the state file of the released example."""
    cluster = start_cluster(servers=1)
    assert queue.run_consumer(cluster, 230) == (0, 230)
    for contradicted_state in "", "[1, 100, 100]", "[5, 430, 100]":
        queue.state_file.write_text(contradicted_state)
        assert queue.run_consumer(cluster, 10) == (1, 230)
    queue.state_file.write_text("[2, 200, 30]")
    assert queue.run_consumer(cluster, 0) == (0, 260)
