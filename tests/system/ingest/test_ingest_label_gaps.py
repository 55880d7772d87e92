"""`neurocut ingest` after a pause, a corrupt batch or a malformed message of a labels feed."""

import json
import re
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


@pytest.mark.parametrize("covers_backlog", [False, True])
def test_heartbeat_behind_the_newest_label_ends_a_backlog_that_it_covers(join, covers_backlog):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = join.broker.create_topic("chargebacks")
    now = int(time.time())
    stall_time, resume_time = now - 9 * DAY, now - 60
    labels.append_values([{"time": stall_time}], stall_time)
    rows = join.rows.create_rows(20, is_expected=covers_backlog)
    payments.append_values({"key": r["key"], "id": r["key"], "time": stall_time} for r in rows)
    labels.append_values(
        {"id": row["key"], "fraud": 1, "time": resume_time} for row in select_frauds(rows)
    )
    labels.append_values([{"id": "other", "fraud": 1, "time": now}])
    labels.append_values([{"time": resume_time if covers_backlog else resume_time - 1}])
    join.run_ingest(exact_times=True)
    join.check_model()


@pytest.mark.parametrize("is_corrupt", [False, True])
def test_skipped_corrupt_labels_teach_no_negatives(join, is_corrupt):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    rows, later_rows = (append_payments(join, payments, day, 20) for day in (1, 4))
    append_labels(labels, 1, [{"key": "other", "fraud": 1}])
    append_labels(labels, 2, select_frauds(rows))
    batch = labels.batches[-1]
    append_heartbeat(labels, 3)
    append_labels(labels, 5, select_frauds(later_rows))
    append_heartbeat(labels, 12)
    if is_corrupt:
        batch.encoding = batch.encoding[:-1] + bytes([batch.encoding[-1] ^ 1])
        ingest = join.start_ingest(until_end=True)
        prefix = ingest.wait_for_output(r"--skip-offsets (\S+)-LAST")[1]
        ingest.stop()
        join.options["skip_offsets"] = f"{prefix}-{batch.end_offset - 1}"
        output = join.run_ingest(exit_status=1)
        join.check_model()
        join.options["start_time"] = re.search(r"--start-time (\S+)", output)[1]
    else:
        join.rows.expect_rows(rows)
    join.run_ingest()
    join.rows.expect_rows(later_rows)
    join.check_model()


def test_resent_label_with_an_earlier_time_replaces_its_damaged_copy(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    join.broker.create_topic("dead")
    (row,) = append_payments(join, payments, 0, 1)
    append_heartbeat(labels, 2)
    label = json.dumps({"id": row["key"], "fraud": 1, "time": START + DAY}).encode()
    labels.append_values([label[:-1], label])
    append_heartbeat(labels, 8)
    join.run_ingest(dead_letter_topic="dead")
    join.rows.expect_rows([row | {"fraud": 1}])
    join.check_model()


def test_damaged_label_with_a_truncated_time_does_not_lose_to_an_earlier_label(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    join.broker.create_topic("dead")
    (row,) = append_payments(join, payments, 0, 1)
    correction = json.dumps({"id": row["key"], "fraud": 1, "time": START + 2 * DAY}).encode()
    labels.append_values([{"id": row["key"], "fraud": 0, "time": START + DAY}, correction[:-2]])
    append_heartbeat(labels, 8)
    join.run_ingest(dead_letter_topic="dead")
    join.check_model()


def test_nested_time_of_a_damaged_label_does_not_lose_to_an_earlier_label(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    join.broker.create_topic("dead")
    (row,) = append_payments(join, payments, 0, 1)
    correction = json.dumps({"id": row["key"], "fraud": 1, "payment": {"time": START + 60}})
    labels.append_values(
        [{"id": row["key"], "fraud": 0, "time": START + DAY}, correction[:-1].encode()]
    )
    append_heartbeat(labels, 8)
    join.run_ingest(dead_letter_topic="dead")
    join.check_model()
