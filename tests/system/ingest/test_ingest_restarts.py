"""What a run of `neurocut ingest` inherits from earlier runs of its stream."""

import contextlib
import re
import signal
import time

import pytest
from harness.cluster import Cluster
from harness.ingest import ROW_TRACKING_MODEL, Stream
from harness.kafka_broker import ScriptedBroker
from harness.kafka_cluster import REQUEST_KEYS
from harness.late_labels import DAY, START, append_heartbeat, append_payments, create_labels_topic
from harness.processes import BINARY, wait_until
from harness.tables import write_table

RELEASED_BINARY = BINARY.parents[1] / "releases/622ba7d2/neurocut"


def roll_back_and_replay(stream):
    stream.cluster.run_client("rollback", to_version=0)
    output = stream.run_ingest(exit_status=1)
    stream.run_ingest(replay_undone=re.search(r"--replay-undone (\d+)", output)[1])


def count_responses(stream):
    text = stream.cluster.get_gateway().send_request("/metrics").text
    counts = re.findall(r"^neurocut_http_responses_total\S* (\S+)$", text, re.MULTILINE)
    return sum(map(float, counts))


def test_query_count_of_a_start_after_a_replay_is_linear_in_the_partitions(stream):
    partition_count = 48
    for partition in stream.broker.create_topic("payments", partition_count):
        partition.append_values(stream.rows.create_rows(1))
    stream.run_ingest()
    roll_back_and_replay(stream)
    api_version, handle_metadata = stream.broker.handlers[REQUEST_KEYS["Metadata"]]

    def delay_metadata(request):
        """All feeds then wait for the broker at once."""
        time.sleep(0.01)
        return handle_metadata(request)

    stream.broker.handlers[REQUEST_KEYS["Metadata"]] = api_version, delay_metadata
    earlier_count = count_responses(stream)
    stream.run_ingest()
    query_count = count_responses(stream) - earlier_count
    # The plan of a replayed partition takes four queries.
    assert partition_count < query_count < 2 * partition_count**2
    stream.check_model()


def test_stored_start_time_skips_no_message_without_a_timestamp(stream):
    (partition,) = stream.broker.create_topic("payments")
    stream.run_ingest(start_time=START)
    partition.append_values(stream.rows.create_rows(3), timestamp=-0.001)
    assert "has no Kafka timestamp" in stream.run_ingest(exit_status=1)
    assert stream.fetch_ranges() == []


def test_replay_learns_the_rows_from_before_a_later_start_time(stream):
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(10), START)
    stream.run_ingest()
    partition.append_values(stream.rows.create_rows(10, is_expected=False), START + DAY)
    partition.append_values(stream.rows.create_rows(10), START + 2 * DAY)
    stream.run_ingest(start_time=START + 2 * DAY)
    stream.cluster.run_client("rollback", to_version=0)
    version = re.search(r"--replay-undone (\d+)", stream.run_ingest(exit_status=1))[1]
    output = stream.run_ingest(replay_undone=version, exit_status=1)
    start_time = re.search(r"To learn them, give --start-time (\S+),", output)[1]
    stream.run_ingest(replay_undone=version, start_time=start_time, skip_offsets="payments:0:10-19")
    stream.check_model()


def test_replay_learns_the_offsets_of_a_skip_that_was_never_applied(stream):
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(10))
    stream.cluster.run_client("training", "pause", producer="kafka:payments:0")
    ingest = stream.start_ingest(skip_offsets="payments:0:0-4")
    ingest.wait_for_output("Retrying: .*paused")
    ingest.stop()
    stream.cluster.run_client("training", "resume", producer="kafka:payments:0")
    stream.run_ingest()
    roll_back_and_replay(stream)
    stream.check_model()


def start_suspended_ingest(stream, **options):
    """Returns a process that has its plan and its first batch, and that SIGSTOP has suspended."""
    stream.cluster.run_client("training", "pause", producer="kafka:payments:0")
    ingest = stream.start_ingest(until_end=True, step_rows=5, **options)
    ingest.wait_for_output("Retrying: .*paused")
    ingest.process.send_signal(signal.SIGSTOP)
    stream.cluster.run_client("training", "resume", producer="kafka:payments:0")
    return ingest


def test_skip_is_not_recorded_for_offsets_that_another_process_has_learned(stream):
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(20))
    ingest = start_suspended_ingest(stream, skip_offsets="payments:0:15-19")
    stream.run_ingest(step_rows=5)
    ingest.process.send_signal(signal.SIGCONT)
    ingest.wait_for_exit(0)
    roll_back_and_replay(stream)
    stream.check_model()


def test_running_process_learns_no_offset_whose_skip_another_one_has_recorded(stream):
    (partition,) = stream.broker.create_topic("payments")
    rows = stream.rows.create_rows(20)
    partition.append_values(rows)
    ingest = start_suspended_ingest(stream)
    skip = {"producer_id": "kafka:payments:0:skipped", "sequence": 3, "last_sequence": 7}
    stream.cluster.get_gateway().train_batch(skip)
    ingest.process.send_signal(signal.SIGCONT)
    ingest.wait_for_exit(0)
    stream.rows.exclude_rows(rows[3:8])
    stream.check_model()


@pytest.fixture
def released_stream(manage_cluster, tmp_path):
    """Its cluster runs release 622ba7d2."""
    if not RELEASED_BINARY.exists():
        pytest.skip("needs `scripts/build-release 622ba7d2`")
    model = tmp_path / "model.toml"
    model.write_text(ROW_TRACKING_MODEL)
    cluster = manage_cluster(Cluster(tmp_path / "data", RELEASED_BINARY))
    cluster.start(model=model, servers=1, port=0)
    with contextlib.ExitStack() as resources:
        yield Stream(cluster, resources.enter_context(ScriptedBroker()), tmp_path, resources)


def install_new_release(cluster):
    cluster.stop()
    cluster.binary = BINARY
    cluster.start()


def test_stream_continues_in_each_phase_of_an_upgrade(released_stream):
    """Before the finalization, the gateways refuse the conditions of a batch."""
    stream = released_stream
    (partition,) = stream.broker.create_topic("payments")

    def learn_rows(skipped_index):
        offset, rows = partition.end_offset + skipped_index, stream.rows.create_rows(30)
        partition.append_values(rows)
        stream.run_ingest(step_rows=5, skip_offsets=f"payments:0:{offset}")
        stream.rows.exclude_rows([rows[skipped_index]])
        stream.check_model()

    learn_rows(skipped_index=0)
    install_new_release(stream.cluster)
    learn_rows(skipped_index=12)
    stream.cluster.run_client("cluster", "finalize-upgrade")
    learn_rows(skipped_index=12)


class OmittedRowsError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=OmittedRowsError, reason="see docs/known-issues.md")
def test_skip_before_the_finalization_is_not_recorded_for_learned_offsets(released_stream):
    stream = released_stream
    install_new_release(stream.cluster)
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(20))
    ingest = start_suspended_ingest(stream, skip_offsets="payments:0:0-4")
    stream.run_ingest(step_rows=5)
    stream.check_model()
    ingest.process.send_signal(signal.SIGCONT)
    ingest.wait_for_exit(0)
    roll_back_and_replay(stream)
    if stream.cluster.get_gateway().get_model_state()[1] != 20:
        raise OmittedRowsError


@pytest.mark.parametrize("time_field", [None, "time"])
def test_start_time_skips_older_messages_that_lack_the_label(stream, time_field):
    (partition,) = stream.broker.create_topic("payments")
    stream.options |= {"time_field": time_field}

    def append_rows(rows, unix_time):
        timestamp = None if time_field else unix_time
        partition.append_values((row | {"time": unix_time} for row in rows), timestamp)

    older_rows = stream.rows.create_rows(100, is_expected=False)
    append_rows(({"key": row["key"]} for row in older_rows), START - 60)
    # The label's name may be misspelled, so all later rows could become dead letters.
    stream.broker.create_topic("dead")
    output = stream.run_ingest(start_time=START, dead_letter_topic="dead", exit_status=1)
    assert "Correct the options" in output
    assert "100 skipped offsets" in stream.run_ingest(start_time=START)
    append_rows(stream.rows.create_rows(100), START)
    append_rows([{"key": "unlabelled"}], START)
    assert "offset 200 is malformed" in stream.run_ingest(exit_status=1)
    stream.check_model()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_rows_that_wait_for_labels_repeat_no_file_that_is_trained_meanwhile(
    join, tmp_path, is_restarted
):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    payments.append_values([None])  # Its offset is claimed, although no row is learned.
    rows = append_payments(join, payments, 0, 20)
    if is_restarted:
        assert "Learned 0 rows" in join.run_ingest()
    else:
        ingest = join.start_ingest()
        wait_until(join.fetch_ranges, "the tombstone's offset is claimed")
    join.cluster.run_client("train", write_table(tmp_path / "rows.csv", rows), label="fraud")
    append_heartbeat(labels, 8)
    output = join.run_ingest(exit_status=1) if is_restarted else ingest.wait_for_exit(1)
    assert "--start-time" in output
    join.run_ingest(start_time=START + 1)
    join.rows.expect_rows(rows)
    join.check_model()


def test_first_rows_repeat_no_producer_that_has_sent_them_since_the_start(stream):
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values([None])
    stream.run_ingest()
    (row,) = stream.rows.create_rows(1)
    partition.append_values([row])
    batch = {"transactions": [{"key": row["key"]}], "labels": [row["fraud"]]}
    stream.cluster.get_gateway().train_batch({"producer_id": "backfill", "sequence": 0} | batch)
    assert "--assume new" in stream.run_ingest(exit_status=1)
    stream.check_model()


def test_stream_without_learned_rows_repeats_no_file_that_was_trained_since(stream, tmp_path):
    (partition,) = stream.broker.create_topic("payments")
    stream.run_ingest()
    rows = stream.rows.create_rows(20)
    partition.append_values(rows)
    stream.cluster.run_client("train", write_table(tmp_path / "rows.csv", rows), label="fraud")
    assert "--start-time" in stream.run_ingest(exit_status=1)
    stream.check_model()
    partition.append_values(stream.rows.create_rows(5), time.time() + 100)
    stream.run_ingest(start_time=int(time.time()) + 50)
    stream.run_ingest()
    stream.check_model()
