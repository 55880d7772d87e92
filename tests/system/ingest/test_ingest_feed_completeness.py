"""A row gets the default label only if the labels feed is known to be complete for it.

Each test follows the advice that `neurocut ingest` prints.
"""

import re
import resource
import signal
import subprocess
import time

import pytest
from harness.late_labels import (
    DAY,
    START,
    append_heartbeat,
    append_labels,
    append_payments,
    create_labels_topic,
    select_frauds,
)
from harness.processes import TIMEOUT_SECONDS, build_command

HOUR = 3600


def format_date(day):
    return time.strftime("%Y-%m-%d", time.gmtime(START + day * DAY))


def format_local_time(unix_time):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(unix_time - 5 * HOUR))


def append_rows(stream, partition, event_time, row_count=20):
    rows = stream.rows.create_rows(row_count, is_expected=False)
    partition.append_values({"key": r["key"], "id": r["key"], "time": event_time} for r in rows)
    return rows


def find_start_time(output):
    return re.search(r"--start-time (\d[\dT:-]+)", output)[1]


def test_backlog_with_local_times_closes_no_window_before_its_heartbeat(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = join.broker.create_topic("chargebacks")
    stall_time = format_local_time(time.time() - 10 * DAY)
    rows = append_rows(join, payments, stall_time, 100)
    labels.append_values([{"time": stall_time}])
    ingest = join.start_ingest()
    ingest.wait_for_output("Rows wait for their labels")
    fields = {"fraud": 1, "time": format_local_time(time.time())}
    for label_count, row in enumerate(select_frauds(rows), 1):
        # A producer may also use the event time as the timestamp.
        labels.append_values([{"id": row["key"]} | fields], time.time() - 5 * HOUR)
        ingest.wait_for_metric("labels_total", label_count)
    labels.append_values([{"time": fields["time"]}])
    join.wait_for_applied_rows(100)
    join.rows.expect_rows(rows)
    join.check_model()


def test_backlog_of_several_hours_closes_no_window(join):
    join.options["time_field"] = None
    (payments,) = join.broker.create_topic("payments")
    (labels,) = join.broker.create_topic("chargebacks")
    now = time.time()
    rows = join.rows.create_rows(200, is_expected=False)
    payments.append_values([{"key": r["key"], "id": r["key"]} for r in rows], now - 9 * DAY)
    labels.append_values([{}], now - 9 * DAY)
    backlog = [{"id": row["key"], "fraud": 1} for row in select_frauds(rows)]
    for index in range(10):
        labels.append_values([backlog.pop()], now - (9 - index) * HOUR / 2)
    assert "A heartbeat ends this wait" in join.run_ingest()
    join.check_model()
    labels.append_values([*backlog, {}])
    join.run_ingest()
    join.rows.expect_rows(rows)
    join.check_model()


def test_quiet_feed_without_heartbeats_closes_windows(join):
    join.options["label_delay"] = "1s"
    (payments,) = join.broker.create_topic("payments")
    (labels,) = join.broker.create_topic("chargebacks")
    labels.append_values([{"id": "other", "fraud": 1, "time": START}])
    join.start_ingest().wait_for_output("Assigned partitions")
    for day in 1, 2:
        rows = append_payments(join, payments, day, 20)
        append_labels(labels, day + 0.5, select_frauds(rows))
        join.wait_for_applied_rows(20 * day)
        join.rows.expect_rows(rows)
    join.check_model()


def test_deleted_labels_of_the_same_date_teach_no_negatives(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = join.broker.create_topic("chargebacks")
    rows, later_rows = (append_rows(join, payments, format_date(day)) for day in (0, 1))
    fields = {"fraud": 1, "time": format_date(0)}
    labels.append_values({"id": row["key"]} | fields for row in select_frauds(rows))
    labels.start_offset = labels.end_offset - 1
    fields["time"] = format_date(1)
    labels.append_values({"id": row["key"]} | fields for row in select_frauds(later_rows))
    labels.append_values([{"time": format_date(10)}])
    output = join.run_ingest(has_earlier_labels=True, exit_status=1)
    join.check_model()
    assert "20 skipped offsets" in join.run_ingest(start_time=find_start_time(output))
    join.rows.expect_rows(later_rows)
    join.check_model()


def test_old_first_retained_label_hides_no_deleted_ones(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = join.broker.create_topic("chargebacks")
    rows, later_rows = (append_payments(join, payments, day, 20) for day in (2, 4))
    append_labels(labels, 3, select_frauds(rows))
    labels.start_offset = labels.end_offset
    labels.append_values([{"id": "resent", "fraud": 1, "time": START}], START + 3 * DAY)
    fields = {"fraud": 1, "time": START + 5 * DAY}
    labels.append_values(
        [{"id": r["key"]} | fields for r in select_frauds(later_rows)], fields["time"]
    )
    labels.append_values([{"time": START + 12 * DAY}], START + 12 * DAY)
    join.run_ingest(start_time=find_start_time(join.run_ingest(exit_status=1)))
    join.rows.expect_rows(later_rows)
    join.check_model()


def test_time_that_was_in_the_future_closes_no_window_later(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    rows = append_payments(join, payments, 0, 20)
    labels.append_values([{"time": START + 30 * DAY}], START + DAY)
    assert "Learned 0 rows" in join.run_ingest()
    append_labels(labels, 2, select_frauds(rows))
    append_heartbeat(labels, 8)
    join.run_ingest()
    join.rows.expect_rows(rows)
    join.check_model()


@pytest.mark.parametrize("has_dates", [False, True])
def test_row_from_just_before_the_feed_needs_a_statement(join, has_dates):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = join.broker.create_topic("chargebacks")
    append_rows(join, payments, format_date(1) if has_dates else START + DAY - 1)
    later_rows = append_rows(join, payments, format_date(2) if has_dates else START + DAY)
    append_heartbeat(labels, 1)
    # A later message with an old time does not move the feed's beginning.
    labels.append_values([{"id": "resent", "fraud": 1, "time": START - DAY}])
    append_labels(labels, 3, select_frauds(later_rows))
    append_heartbeat(labels, 3)
    # The stop does not wait until the row's window closes.
    output = join.run_ingest(exit_status=1)
    append_heartbeat(labels, 11)
    assert "20 skipped offsets" in join.run_ingest(start_time=find_start_time(output))
    join.rows.expect_rows(later_rows)
    join.check_model()


def append_malformed_labels(stream):
    """Returns the rows whose labels are malformed, and expects the others."""
    (payments,) = stream.broker.create_topic("payments")
    (labels,) = create_labels_topic(stream)
    rows = append_payments(stream, payments, 0, 80)
    *frauds, corrected = select_frauds(rows)
    ids = [row["key"] for row in frauds]
    fields = {"time": START + DAY, "fraud": 1}
    malformed_values = [
        fields | {"id": ids[0], "fraud": "chargeback"},
        fields | {"id": ids[1], "time": "yesterday"},
        fields | {"payment_id": ids[2]},
        fields | {"id": {"payment": ids[3]}},
        f'{{"id": "{ids[4]}", "fra'.encode(),
        f"id={ids[5]} fraud=1".encode(),
    ]
    labels.append_values([*malformed_values, fields | {"id": corrected["key"], "fraud": None}])
    append_labels(labels, 1, [corrected, *frauds[len(malformed_values) :]])
    append_heartbeat(labels, 8)
    stream.rows.expect_rows(rows)
    stream.rows.exclude_rows(frauds[: len(malformed_values)])
    return frauds[: len(malformed_values)]


def test_row_of_a_malformed_label_becomes_a_dead_letter(join):
    rows = append_malformed_labels(join)
    (dead_letters,) = join.broker.create_topic("dead")
    assert "Give --dead-letter-topic" in join.run_ingest(exit_status=1)
    arguments = ["--dead-letter-topic=dead"]
    # These have no readable id. A skip still protects the rows that they name.
    for offset in 3, 4, 6:
        assert f"--skip-offsets chargebacks:0:{offset}\n" in join.run_ingest(
            *arguments, exit_status=1
        )
        arguments.append(f"--skip-offsets=chargebacks:0:{offset}")
    assert "Learned 74 rows" in join.run_ingest(*arguments)
    join.check_model()
    letters = [
        (re.search(rb'"id": ?"(\w+)"', value)[1].decode(), headers["neurocut.cause"])
        for _, value, headers in dead_letters.list_records()
        if headers["neurocut.topic"] == "payments"
    ]
    cause = "its label in the labels topic is malformed"
    assert letters == [(rows[index]["key"], cause) for index in (0, 1, 4)]


def test_row_of_a_skipped_malformed_label_is_skipped(join):
    append_malformed_labels(join)
    arguments = []
    for _ in range(7):
        output = join.run_ingest(*arguments, exit_status=1)
        arguments += re.search(r"--skip-offsets \S+", output)[0].split()
    join.run_ingest(*arguments)
    join.check_model()


@pytest.mark.parametrize("is_truncated", [False, True])
def test_replaced_labels_topic_repeats_no_row_and_teaches_no_negative(join, is_truncated):
    join.options["has_earlier_labels"] = True
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    learned_rows, waiting_rows = (append_payments(join, payments, day, 20) for day in (0, 5))
    append_labels(labels, 6, select_frauds(learned_rows + waiting_rows))
    append_heartbeat(labels, 8)
    join.run_ingest()
    join.rows.expect_rows(learned_rows)

    first_batch = labels.batches[0]
    (labels,) = join.broker.create_topic("chargebacks")
    if is_truncated:
        labels.batches, labels.end_offset = [first_batch], 1
    append_heartbeat(labels, 9)
    output = join.run_ingest(exit_status=1)
    assert "--stream-name" not in output
    arguments = re.search(r"give (--labels-complete-from \S+ --start-time \S+)\.", output)[
        1
    ].split()
    new_rows = append_payments(join, payments, 10, 20)
    append_labels(labels, 11, select_frauds(new_rows))
    append_heartbeat(labels, 18)
    assert "earlier than --labels-complete-from" in join.run_ingest(*arguments[:2], exit_status=1)
    assert "20 skipped offsets" in join.run_ingest(*arguments)
    join.rows.expect_rows(new_rows)
    join.check_model()

    # The options cover no second replacement.
    create_labels_topic(join)
    assert "was recreated" in join.run_ingest(*arguments, exit_status=1)


def test_earlier_time_keeps_the_waiting_rows_of_a_refilled_labels_topic(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    rows = append_payments(join, payments, 0, 20)
    append_labels(labels, 1, select_frauds(rows))
    join.run_ingest()
    (labels,) = join.broker.create_topic("chargebacks")
    append_labels(labels, 1, select_frauds(rows))
    append_heartbeat(labels, 8)
    assert "give an earlier time in both" in join.run_ingest(exit_status=1)
    join.options |= {"labels_complete_from": START, "start_time": START}
    assert "give --has-earlier-labels" in join.run_ingest(exit_status=1)
    join.run_ingest(has_earlier_labels=True)
    join.rows.expect_rows(rows)
    join.check_model()


def test_label_table_that_cannot_be_written_is_named(join, tmp_path):
    join.broker.create_topic("payments")
    create_labels_topic(join)
    join.run_ingest()

    def forbid_file_writes():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    command = build_command(
        "ingest", url=join.cluster.list_urls()[0], until_end=True, **join.options
    )
    options = {"capture_output": True, "text": True, "timeout": TIMEOUT_SECONDS}
    result = subprocess.run(command, preexec_fn=forbid_file_writes, check=False, **options)
    assert result.returncode == 1
    assert str(tmp_path / "labels") in result.stderr.splitlines()[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a finished backlog looks the same")
def test_second_stall_of_a_feed_without_heartbeats_teaches_no_negatives(join):
    join.options["time_field"] = None
    (payments,) = join.broker.create_topic("payments")
    (labels,) = join.broker.create_topic("chargebacks")
    now = time.time()
    rows = join.rows.create_rows(50)
    labels.append_values([{"id": "other", "fraud": 1}], now - 10 * DAY)
    payments.append_values([{"key": r["key"], "id": r["key"]} for r in rows], now - 9 * DAY)
    backlog = [{"id": row["key"], "fraud": 1} for row in select_frauds(rows)]
    labels.append_values([backlog.pop()], now - 2 * HOUR)
    join.run_ingest()
    labels.append_values([*backlog, {}])
    join.run_ingest()
    join.check_model()


@pytest.mark.parametrize(
    "value",
    [
        {"fraud": 1, "time": START + DAY},
        {"fraud": 1, "time": START + DAY, "merchant_id": "m1"},
        b'{"fraud": 1, "id": 12',
    ],
)
def test_row_of_a_label_without_any_id_is_not_learned_as_good(join, value):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    join.broker.create_topic("dead")
    (row,) = append_payments(join, payments, 0, 1)
    labels.append_values([value])
    append_heartbeat(labels, 8)
    output = join.run_ingest(dead_letter_topic="dead", exit_status=1)
    join.check_model()
    append_labels(labels, 1, [row | {"fraud": 1}])
    join.run_ingest(*re.search(r"--skip-offsets \S+", output)[0].split())
    join.rows.expect_rows([row | {"fraud": 1}])
    join.check_model()
