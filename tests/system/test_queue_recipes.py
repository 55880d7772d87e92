"""The consumer of docs/api.md, "Consuming a queue"."""

import json
import os
import signal
import subprocess
import sys

import pytest
from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from harness.workload import make_batch, make_transactions
from neurocut import Client

CLIENT_DIRECTORY = SOURCE_DIRECTORY / "clients/python"
ROWS = make_transactions("queue", 3000)


class Queue:
    def __init__(self, directory):
        self.path = directory / "queue.jsonl"
        self.path.touch()
        self.row_count = 0
        self.processes = []

    def append_text(self, text):
        with self.path.open("a") as file:
            file.write(text)

    def append_rows(self, row_count):
        rows = ROWS[self.row_count : self.row_count + row_count]
        self.append_text("".join(json.dumps(row | {"fraud": 0}) + "\n" for row in rows))
        self.row_count += row_count

    def start_consumer(self, cluster, *options):
        command = [sys.executable, CLIENT_DIRECTORY / "examples/consume_queue.py", self.path]
        variables = {
            "PYTHONPATH": str(CLIENT_DIRECTORY),
            "NEUROCUT_URL": ",".join(cluster.list_urls()),
        }
        self.processes.append(
            subprocess.Popen(
                [*command, "--producer-id=queue", *options],
                env=os.environ | variables,
                stderr=subprocess.PIPE,
                text=True,
            )
        )
        return self.processes[-1]

    def run_consumer(self, cluster, appended_row_count, *options):
        """Returns the consumer's error output, and the cluster's applied rows."""
        self.append_rows(appended_row_count)
        return wait_for_exit(self.start_consumer(cluster, *options)), count_rows(cluster)


def wait_for_exit(process):
    error_output = process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert (process.returncode == 0) == (error_output == "")
    return error_output


def count_rows(cluster):
    return cluster.get_gateway().get_status()["applied_rows"]


def wait_for_progress(cluster, process):
    target_count = count_rows(cluster) + 10
    wait_until(
        lambda: count_rows(cluster) >= target_count or process.poll() is not None,
        "the consumer makes progress",
    )


def create_snapshot(cluster):
    cluster.run_client("snapshot", "create")
    return cluster.get_gateway().fetch_json("/v1/admin/state")["snapshots"][-1]["version"]


def list_kept_offsets(cluster):
    """The offsets that the model has, each as often as it has them."""
    offsets = []
    with Client(cluster.list_urls()) as client:
        for generation in range(5):
            state = client.get_producer(f"queue/offsets/{generation}")
            assert state.possibly_rolled_back_ranges == []
            offsets += set().union(*state.ranges).difference(*state.rolled_back_ranges)
    return sorted(offsets)


@pytest.fixture
def queue(tmp_path):
    queue = Queue(tmp_path)
    yield queue
    for process in queue.processes:
        process.kill()
        process.wait()


def test_concurrent_consumers_survive_kills_pauses_and_gaps(start_cluster, queue):
    cluster = start_cluster(servers=2, gateways=2)
    for gap_length in 30 * (0, 1, 25):
        queue.append_rows(30)
        queue.append_text(gap_length * "\n")
    paused_consumer = queue.start_consumer(cluster, "--batch-rows=4")
    wait_for_progress(cluster, paused_consumer)
    paused_consumer.send_signal(signal.SIGSTOP)
    kill_count = 0
    for sizes in (7, 3), (5, 11), (2, 6):
        processes = [queue.start_consumer(cluster, f"--batch-rows={size}") for size in sizes]
        for process in processes:
            wait_for_progress(cluster, process)
            process.kill()
            kill_count += process.wait() < 0
    assert kill_count > 0
    successors = [queue.start_consumer(cluster, f"--batch-rows={size}") for size in (40, 55)]
    paused_consumer.send_signal(signal.SIGCONT)
    cluster.kill_node("controller-0")
    assert list(map(wait_for_exit, [paused_consumer, *successors])) == 3 * [""]
    assert count_rows(cluster) == queue.row_count
    assert list_kept_offsets(cluster) == list(range(queue.path.read_text().count("\n")))


def test_paused_consumer_cannot_change_its_successors_batches(start_cluster, queue):
    cluster = start_cluster(servers=1)
    queue.append_rows(1000)
    paused_consumer = queue.start_consumer(cluster, "--batch-rows=3")
    wait_for_progress(cluster, paused_consumer)
    paused_consumer.send_signal(signal.SIGSTOP)
    assert queue.run_consumer(cluster, 0) == ("", 1000)
    assert queue.run_consumer(cluster, 30) == ("", 1030)
    queue.append_rows(20)
    paused_consumer.send_signal(signal.SIGCONT)
    assert wait_for_exit(paused_consumer) == ""
    assert queue.run_consumer(cluster, 50) == ("", 1100)


def test_running_consumer_learns_no_offset_that_another_one_has_skipped(start_cluster, queue):
    cluster = start_cluster(servers=1)
    queue.append_rows(1000)
    consumer = queue.start_consumer(cluster, "--batch-rows=3")
    wait_for_progress(cluster, consumer)
    consumer.send_signal(signal.SIGSTOP)
    # The first of the two batches of --first-offset.
    skip = {"producer_id": "queue/offsets/skipped", "sequence": 900, "last_sequence": 999}
    cluster.get_gateway().train_batch(skip)
    consumer.send_signal(signal.SIGCONT)
    assert wait_for_exit(consumer) == ""
    assert count_rows(cluster) <= 900


def test_consumer_resends_the_batches_that_a_restored_cluster_lacks(start_cluster, queue, tmp_path):
    cluster = start_cluster(servers=1)
    assert queue.run_consumer(cluster, 130) == ("", 130)
    cluster.run_client("export", tmp_path / "backup")
    assert queue.run_consumer(cluster, 270) == ("", 400)
    cluster.stop()
    assert queue.run_consumer(start_cluster(model=tmp_path / "backup", servers=1), 50) == ("", 450)


def test_consumer_stops_after_each_rollback_and_replays_exactly_the_undone_rows(
    start_cluster, queue
):
    cluster = start_cluster(servers=1)
    queue.run_consumer(cluster, 130)
    first_version = create_snapshot(cluster)
    queue.run_consumer(cluster, 70)
    second_version = create_snapshot(cluster)
    queue.run_consumer(cluster, 50)
    # applied_rows also counts the rows that are undone.
    applied_count = 250
    for version, undone_count, listing in [
        (first_version, 120, "130-249;"),
        (first_version, 130, "250-259, 130-249;"),
        (second_version, 70, "260-269, 250-259, 200-249;"),
    ]:
        cluster.run_client("rollback", to_version=version)
        error_output, row_count = queue.run_consumer(cluster, 10)
        assert f"has undone the offsets {listing}" in error_output
        assert row_count == applied_count
        processes = [
            queue.start_consumer(cluster, "--undone=replay", f"--batch-rows={size}")
            for size in (9, 20)
        ]
        assert list(map(wait_for_exit, processes)) == ["", ""]
        applied_count += undone_count + 10
        assert count_rows(cluster) == applied_count
        assert list_kept_offsets(cluster) == list(range(queue.row_count))
    cluster.run_client("rollback", to_version=0)
    assert queue.run_consumer(cluster, 5, "--undone=skip") == ("", applied_count + 5)
    assert queue.run_consumer(cluster, 5) == ("", applied_count + 10)


def test_paused_replay_does_not_repeat_rows_that_a_later_rollback_restores(start_cluster, queue):
    cluster = start_cluster(servers=1)
    queue.run_consumer(cluster, 1000)
    version = create_snapshot(cluster)
    cluster.run_client("rollback", to_version=0)
    consumer = queue.start_consumer(cluster, "--undone=replay", "--batch-rows=2")
    wait_for_progress(cluster, consumer)
    consumer.send_signal(signal.SIGSTOP)
    cluster.run_client("rollback", to_version=version)
    expected = cluster.get_gateway().get_model_state()
    consumer.send_signal(signal.SIGCONT)
    assert wait_for_exit(consumer) == ""
    assert cluster.get_gateway().get_model_state() == expected
    assert list_kept_offsets(cluster) == list(range(1000))


def test_consumer_refuses_to_guess_its_position(start_cluster, queue):
    cluster = start_cluster(servers=1)
    # The released example numbered its batches.
    cluster.get_gateway().train_batch(make_batch(0, 100, "queue"))
    assert "give --first-offset" in queue.run_consumer(cluster, 130)[0]
    assert queue.run_consumer(cluster, 0, "--first-offset=100") == ("", 130)
    queue.append_text('{"amount": 1')
    assert queue.run_consumer(cluster, 0) == ("", 130)
    queue.append_text('5, "fraud": 1}\n')
    assert queue.run_consumer(cluster, 0) == ("", 131)
    queue.path.write_text("")
    assert "was it recreated?" in queue.run_consumer(cluster, 20)[0]


@pytest.mark.parametrize("replay_options", [(), ("--first-offset=100",)])
def test_replay_leaves_out_the_offsets_before_the_first_offset(
    start_cluster, queue, replay_options
):
    cluster = start_cluster(servers=1)
    cluster.get_gateway().train_batch(make_batch(0, 100, "queue"))
    version = create_snapshot(cluster)
    assert queue.run_consumer(cluster, 130, "--first-offset=100") == ("", 130)
    cluster.run_client("rollback", to_version=version)
    assert "has undone the offsets 100-129;" in queue.run_consumer(cluster, 0)[0]
    # applied_rows also counts the rows that are undone.
    assert queue.run_consumer(cluster, 0, "--undone=replay", *replay_options) == ("", 160)
    assert queue.run_consumer(cluster, 5) == ("", 165)


def test_first_offset_covers_an_undone_claim_of_the_released_consumer(start_cluster, queue):
    cluster = start_cluster(servers=1)
    with Client(cluster.list_urls()) as client:
        client.train_batch("queue/offsets/0", 0, [], [], last_sequence=99)
    assert queue.run_consumer(cluster, 130) == ("", 30)
    cluster.run_client("rollback", to_version=0)
    assert queue.run_consumer(cluster, 0, "--undone=replay", "--first-offset=100") == ("", 60)
    assert queue.run_consumer(cluster, 5) == ("", 65)


def test_consumer_keeps_the_spelling_of_versions(start_cluster, queue, tmp_path):
    model = tmp_path / "model.toml"
    features = (
        'categorical = ["app", "os"]\nversions = ["app"]\nverbatim = ["os"]\nnumeric = ["sum"]'
    )
    model.write_text(f"[features]\n{features}\n[network]\nneurons = 2000\n")
    cluster = start_cluster(model=model, servers=1)
    queue.append_text('{"app": 2.10, "os": 2.0, "sum": 1.50, "fraud": 1.0}\n')
    assert queue.run_consumer(cluster, 0) == ("", 1)
    with Client(cluster.list_urls()) as client:
        row = {"app": "2.10", "os": "2.0", "sum": 1.5}
        assert client.train_batch("queue/offsets/0", 0, [row], [1], last_sequence=0).is_duplicate
