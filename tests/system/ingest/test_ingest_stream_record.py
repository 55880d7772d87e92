"""What the cluster remembers of a stream keeps `neurocut ingest` from repeating rows.

Each test follows the advice that the command prints.
"""

import re
import shlex

import pytest
from harness.late_labels import DAY, START, append_heartbeat, append_payments, create_labels_topic
from harness.tables import write_table


def create_timed_rows(stream, row_count, first_time):
    rows = stream.rows.create_rows(row_count)
    return [row | {"time": first_time + index} for index, row in enumerate(rows)]


def find_replay_version(output):
    return re.search(r"--replay-undone (\d+)", output)[1]


def create_snapshot(cluster):
    cluster.run_client("snapshot", "create")
    return cluster.get_gateway().fetch_json("/v1/admin/state")["snapshots"][-1]["version"]


def test_new_stream_skips_the_rows_of_a_trained_file_in_every_later_run(stream, tmp_path):
    (partition,) = stream.broker.create_topic("payments")
    rows = create_timed_rows(stream, 120, START)
    partition.append_values(rows)
    history_file = write_table(tmp_path / "history.csv", rows[:100])
    stream.cluster.run_client("train", history_file, label="fraud", time_column="time")
    snapshot = create_snapshot(stream.cluster)
    output = stream.run_ingest(exit_status=1)
    arguments = shlex.split(re.search(r"give (--time-field \S+ --start-time \S+)\.", output)[1])
    assert "Learned 20 rows" in stream.run_ingest(*arguments)
    stream.check_model()

    stream.options["time_field"] = "time"
    stream.cluster.run_client("rollback", to_version=snapshot)
    version = find_replay_version(stream.run_ingest(exit_status=1))
    assert "Learned 20 rows" in stream.run_ingest(replay_undone=version)
    stream.check_model()


@pytest.mark.parametrize("source", ["file", "producer"])
def test_new_stream_beside_rows_without_times_needs_a_statement(stream, tmp_path, source):
    rows = stream.rows.create_rows(20)
    if source == "file":
        stream.cluster.run_client("train", write_table(tmp_path / "rows.csv", rows), label="fraud")
    else:
        body = {
            "producer_id": "ledger",
            "sequence": 0,
            "transactions": [{"key": row["key"]} for row in rows],
            "labels": [row["fraud"] for row in rows],
        }
        stream.cluster.get_gateway().fetch_json("/v1/train", body)
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(20))
    assert "give --assume new" in stream.run_ingest(exit_status=1)
    stream.run_ingest(assume="new")
    partition.append_values(stream.rows.create_rows(5))
    assert "Learned 5 rows" in stream.run_ingest()
    stream.check_model()


def test_later_start_time_is_remembered_for_a_replay(stream):
    (partition,) = stream.broker.create_topic("payments")
    stream.run_ingest()
    partition.append_values(stream.rows.create_rows(10, is_expected=False), START)
    partition.append_values(stream.rows.create_rows(10), START + DAY)
    stream.run_ingest(start_time=START + DAY)
    stream.cluster.run_client("rollback", to_version=0)
    version = find_replay_version(stream.run_ingest(exit_status=1))
    output = stream.run_ingest(replay_undone=version, exit_status=1)
    start_time = re.search(r"To skip such rows, give --start-time (\S+)\. ", output)[1]
    stream.run_ingest(replay_undone=version, start_time=start_time)
    stream.check_model()


@pytest.mark.parametrize("skips_day", [False, True])
def test_start_time_within_the_date_of_a_row_is_ambiguous(stream, skips_day):
    stream.options["time_field"] = "time"
    (partition,) = stream.broker.create_topic("payments")
    for date, is_expected in (
        ("2024-01-01", False),
        ("2024-01-02", not skips_day),
        ("2024-01-03", True),
    ):
        rows = stream.rows.create_rows(5, is_expected)
        partition.append_values(row | {"time": date} for row in rows)
    output = stream.run_ingest(start_time="2024-01-02T12:00", exit_status=1)
    action = "skip such rows" if skips_day else "learn them"
    stream.run_ingest(
        start_time=re.search(rf"To {action}, give --start-time ([\dT:-]+)", output)[1]
    )
    stream.check_model()


def test_new_stream_name_with_a_start_time_repeats_no_intact_partition(stream):
    partitions = stream.broker.create_topic("payments", 2)
    for partition in partitions:
        partition.append_values(stream.rows.create_rows(10), START)
    stream.run_ingest()
    partitions[0] = type(partitions[0])()
    partitions[0].append_values(stream.rows.create_rows(5), START + DAY)
    assert "--stream-name reads every partition" in stream.run_ingest(exit_status=1)
    stream.run_ingest(stream_name="payments-2", start_time=START + 1)
    stream.check_model()


def test_processes_of_a_stream_cannot_have_different_options(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    ingest = join.start_ingest()
    ingest.wait_for_output("Assigned partitions")
    rows = append_payments(join, payments, 0, 5, weight=1)
    append_heartbeat(labels, 2)
    for options in (
        {"default_label": 1},
        {"weight_field": "weight"},
        {"positive": 0, "negative": 1},
        {"id_field": "key"},
        {"label_delay": "1d"},
    ):
        output = join.run_ingest(exit_status=1, **options)
        names = ", ".join("--" + name.replace("_", "-") for name in options)
        assert f"other values of {names}." in output
    join.check_model()

    join.options["change_options"] = re.search(r"--change-options (\d+)", output)[1]
    join.run_ingest(label_delay="24h")
    join.rows.expect_rows(row | {"fraud": 0} for row in rows)
    join.check_model()
    assert "other values of --label-delay" in ingest.wait_for_exit(1)
    # The option covers no second change.
    assert "--change-options 2" in join.run_ingest(exit_status=1)


def test_replay_waits_for_a_paused_partition(stream):
    good_partition, bad_partition = stream.broker.create_topic("payments", 2)
    good_partition.append_values(stream.rows.create_rows(20))
    bad_rows = stream.rows.create_rows(20, is_expected=False)
    bad_partition.append_values(bad_rows)
    stream.run_ingest()
    stream.cluster.run_client("training", "pause", producer="kafka:payments:1")
    stream.cluster.run_client("rollback", to_version=0)
    version = find_replay_version(stream.run_ingest(exit_status=1))
    ingest = stream.start_ingest(replay_undone=version, until_end=True)
    ingest.wait_for_output("Retrying: .*paused")
    stream.wait_for_applied_rows(60)
    stream.check_model()
    stream.cluster.run_client("training", "resume", producer="kafka:payments:1")
    ingest.wait_for_exit(0)
    stream.rows.expect_rows(bad_rows)
    stream.check_model()


def test_rollback_stops_a_partition_without_undone_offsets(stream):
    first, second = stream.broker.create_topic("payments", 2)
    ingest = stream.start_ingest()
    undone_rows = stream.rows.create_rows(10, is_expected=False)
    first.append_values(undone_rows)
    stream.wait_for_applied_rows(10)
    stream.cluster.run_client("rollback", to_version=0)
    new_rows = stream.rows.create_rows(10, is_expected=False)
    second.append_values(new_rows)
    version = find_replay_version(ingest.wait_for_exit(1))
    stream.check_model()
    stream.run_ingest(replay_undone=version)
    stream.rows.expect_rows(undone_rows + new_rows)
    stream.check_model()


def test_rollback_that_undoes_no_offset_stops_nothing(stream):
    (partition,) = stream.broker.create_topic("payments")
    stream.start_ingest()
    partition.append_values(stream.rows.create_rows(10))
    stream.wait_for_applied_rows(10)
    stream.cluster.run_client("rollback", to_version=create_snapshot(stream.cluster))
    partition.append_values(stream.rows.create_rows(10))
    stream.wait_for_applied_rows(20)
    stream.check_model()


def test_replay_learns_no_offset_that_was_skipped_before(stream):
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(10, is_expected=False))
    stream.run_ingest()
    stream.cluster.run_client("rollback", to_version=0)
    version = find_replay_version(stream.run_ingest(exit_status=1))
    partition.append_values(stream.rows.create_rows(10, is_expected=False))
    partition.append_values(stream.rows.create_rows(10))
    stream.run_ingest(skip_undone=version, skip_offsets="payments:0:10-19")
    stream.cluster.run_client("rollback", to_version=0)
    output = stream.run_ingest(exit_status=1)
    assert "payments:0:20-29. " in output
    stream.run_ingest(replay_undone=find_replay_version(output))
    stream.check_model()
