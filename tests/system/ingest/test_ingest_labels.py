"""The join of late labels (docs/ingest.md, "Late labels")."""

import math
import re
import shutil
import time

import pytest
from harness.kafka_broker import Partition
from harness.late_labels import (
    DAY,
    START,
    append_heartbeat,
    append_labels,
    append_payments,
    create_labels_topic,
    select_frauds,
)


def test_stalled_labels_partition_stops_training(join):
    (payments,) = join.broker.create_topic("payments")
    labels = create_labels_topic(join, 2)
    early = append_payments(join, payments, 0, 100, score=0.25)
    later = append_payments(join, payments, 5, 100)
    append_heartbeat(labels[0], 100)
    assert "chargebacks:1 has no label or heartbeat\n" in join.run_ingest()
    append_labels(labels[1], 7, select_frauds(early))
    append_heartbeat(labels[1], 7)
    assert "chargebacks:1 has no label or heartbeat after 2023-11-21T22:13:20" in join.run_ingest()
    join.check_model()

    append_heartbeat(labels[1], 8)
    ingest = join.start_ingest(score_field="score")
    fraud_count = len(select_frauds(early))
    ingest.wait_for_metric('rows_total{label="0"}', 100 - fraud_count)
    join.rows.expect_rows(early)
    join.check_model()
    append_labels(labels[1], 9, [early[0] | {"fraud": 1}])
    ingest.wait_for_metric("late_labels_total", 1)
    metrics = ingest.fetch_metrics()
    assert metrics["joined_rows_total"] == metrics['rows_total{label="1"}'] == fraud_count > 0
    assert metrics['lag_offsets{topic="payments",partition="0"}'] == 100
    assert metrics['served_score_bucket{label="1",le="0.2"}'] == 0
    assert metrics['served_score_bucket{label="1",le="0.3"}'] == fraud_count
    log_loss = -fraud_count * math.log(0.25) - (100 - fraud_count) * math.log(0.75)
    assert metrics["served_log_loss_total"] == pytest.approx(log_loss)
    rate = fraud_count / 100
    expected_measures = {
        "log_loss": log_loss / 100,
        "auc": 0.5,
        "average_precision": rate,
        "recall": 0,
        "mean_score": 0.25,
        "positive_rate": rate,
        "calibration_error": abs(0.25 - rate),
    }
    assert {name: value for name, value in metrics.items() if "quality" in name} == {
        f'served_quality{{measure="{measure}",window="{window}"}}': pytest.approx(value)
        for measure, value in expected_measures.items()
        for window in ("all", "24h")
    }

    # An added partition has labels that the others know nothing of.
    labels.append(Partition())
    append_heartbeat(labels[1], 100)
    ingest.wait_for_metric('label_time_seconds{topic="chargebacks",partition="2"}', 0)
    append_labels(labels[2], 10, select_frauds(later))
    append_heartbeat(labels[2], 100)
    join.wait_for_applied_rows(200)
    join.rows.expect_rows(later)
    join.check_model()


def test_last_label_counts_after_a_kill_and_with_a_rebuilt_table(join, tmp_path):
    (payments,) = join.broker.create_topic("payments")
    first, second = create_labels_topic(join, 2)
    rounds = [append_payments(join, payments, 10 * index, 30) for index in range(4)]
    for rows in rounds:
        inverted = [row | {"fraud": 1 - row["fraud"]} for row in rows]
        append_labels(first, 2, rows[:10] + inverted[10:20])
        append_labels(first, 2, rows[10:20])
        append_labels(first, 1, inverted[20:])
        append_labels(second, 1, inverted[:10])
        append_labels(second, 2, rows[20:])

    def close_round(index):
        for partition in first, second:
            append_heartbeat(partition, 10 * index + 8)
        join.rows.expect_rows(rounds[index])

    close_round(0)
    ingest = join.start_ingest()
    join.wait_for_applied_rows(30)
    ingest.stop()
    close_round(1)
    join.run_ingest()
    close_round(2)
    (table,) = (tmp_path / "labels").glob("*/table")
    (table / "CURRENT").write_text("damaged")
    assert "240 labels read" in join.run_ingest()
    assert "labels read" not in join.run_ingest()
    close_round(3)
    shutil.rmtree(tmp_path / "labels")
    join.run_ingest()
    join.check_model()


def test_kafka_timestamps_and_spellings_of_ids_and_labels(join):
    join.options |= {"time_field": None, "label_delay": "90s", "positive": "yes", "negative": "no"}
    (payments,) = join.broker.create_topic("payments")
    (labels,) = join.broker.create_topic("chargebacks")
    keys = [row["key"] for row in join.rows.create_rows(3)]
    payments.append_values([{"key": key, "id": 40 + i} for i, key in enumerate(keys)], START)
    labels.append_values([{}], START)
    labels.append_values([{"id": "40", "fraud": "YES"}, {"id": 41.0, "fraud": "yes"}], START + 90)
    assert "Learned 0 rows" in join.run_ingest()
    labels.append_values([{}], START + 91)
    join.run_ingest()
    join.rows.expected_labels = dict(zip(keys, [1, 1, 0], strict=True))
    join.check_model()


def test_backlog_of_a_resumed_feed_closes_no_window_before_its_heartbeat(join):
    join.options["time_field"] = None
    (payments,) = join.broker.create_topic("payments")
    (labels,) = join.broker.create_topic("chargebacks")
    rows = join.rows.create_rows(100, is_expected=False)
    stall_time = time.time() - 9 * DAY
    payments.append_values([{"key": r["key"], "id": r["key"]} for r in rows], stall_time)
    labels.append_values([{}], stall_time)
    backlog = [{"id": row["key"], "fraud": 1} for row in select_frauds(rows)]
    for part in backlog[:2], backlog[2:]:
        labels.append_values(part)
        assert "chargebacks:0 has resumed" in join.run_ingest()
        join.check_model()
    labels.append_values([{}])
    join.run_ingest()
    join.rows.expect_rows(rows)
    join.check_model()


def test_own_label_id_and_time_match_in_any_letter_case(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    own_rows, joined_rows = join.rows.create_rows(30), join.rows.create_rows(30)
    payments.append_values(
        {"key": row["key"], "Id": row["key"], "TIME": START, " Fraud": row["fraud"]}
        for row in own_rows
    )
    payments.append_values(
        {"key": row["key"], "id": row["key"], "ID": 1, "time": START} for row in joined_rows
    )
    labels.append_values(
        {"ID": row["key"], "Time": START, "FRAUD": 1} for row in select_frauds(joined_rows)
    )
    labels.append_values([{"Time": START + 8 * DAY}])
    join.run_ingest()
    join.check_model()


def test_malformed_labels_close_no_window(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    (dead_letters,) = join.broker.create_topic("dead")
    rows = append_payments(join, payments, 0, 20)
    append_labels(labels, 1, select_frauds(rows))
    offset = labels.end_offset
    misspelled = {"id": "k1", "chargeback": 1, "time": START + 9 * DAY}
    labels.append_values([misspelled, {"time": "2100-01-01"}, {"id": "k1", "time": START}])
    assert f"--skip-offsets chargebacks:0:{offset}\n" in join.run_ingest(exit_status=1)
    assert "Learned 0 rows" in join.run_ingest(dead_letter_topic="dead")
    causes = [headers["neurocut.cause"] for _, _, headers in dead_letters.list_records()]
    assert causes == [
        'the label field "fraud" is missing',
        "the event time is in the future",
        'the label field "fraud" is missing',
    ]

    labels.append_values(200 * [misspelled])
    append_heartbeat(labels, 9)
    for _ in range(2):
        assert "consecutive labels" in join.run_ingest(dead_letter_topic="dead", exit_status=1)
    join.check_model()
    join.run_ingest(skip_offsets=f"chargebacks:0:{offset}-{offset + 202}")
    join.rows.expect_rows(row for row in rows if row["key"] != "k1")
    join.check_model()


def test_label_in_a_payment_replaces_the_default(join):
    (payments,) = join.broker.create_topic("payments")
    (labels,) = create_labels_topic(join)
    for own_label, expected_label in (1, 1), (True, 1), (0, 0), (None, 0), ("pending", 0):
        (row,) = append_payments(join, payments, 0, 1, fraud=own_label)
        join.rows.expect_rows([row | {"fraud": expected_label}])
    for own_label in 0, 1:
        (row,) = append_payments(join, payments, 0, 1, fraud=own_label)
        append_labels(labels, 1, [row | {"fraud": 1 - own_label}])
        join.rows.expect_rows([row | {"fraud": 1 - own_label}])
    append_heartbeat(labels, 8)
    join.run_ingest()
    join.check_model()


@pytest.mark.parametrize("has_earlier_labels", [False, True])
def test_payments_from_before_the_labels_topic_teach_no_negatives(join, has_earlier_labels):
    (payments,) = join.broker.create_topic("payments")
    labels = join.broker.create_topic("chargebacks", 2)
    early, later = (append_payments(join, payments, day, 20) for day in (0, 30))
    append_labels(labels[1], 30, select_frauds(early + later if has_earlier_labels else later))
    for partition in labels:
        append_heartbeat(partition, 40)
    output = join.run_ingest(exit_status=1)
    join.check_model()
    start_time = re.search(r"--start-time (\S+)\. .* --has-earlier-labels", output)[1]
    if has_earlier_labels:
        join.run_ingest(has_earlier_labels=True)
        join.rows.expect_rows(early)
    else:
        assert "20 skipped offsets" in join.run_ingest(start_time=start_time)
    join.rows.expect_rows(later)
    join.check_model()


def test_labels_that_retention_has_deleted_teach_no_negatives(join):
    (payments,) = join.broker.create_topic("payments", retention_ms=7 * DAY * 1000)
    (labels,) = join.broker.create_topic("chargebacks", retention_ms=DAY * 1000)
    for topic in "payments", "chargebacks":
        assert f"the topic {topic} retains messages for" in join.run_ingest(exit_status=1)
        join.broker.settings[topic]["retention.ms"] = 8 * DAY * 1000

    append_labels(labels, 1, select_frauds(append_payments(join, payments, 0, 20)))
    labels.start_offset = labels.end_offset
    append_heartbeat(labels, 2)
    rows = append_payments(join, payments, 3, 20)
    append_labels(labels, 20, select_frauds(rows))
    append_heartbeat(labels, 20)
    output = join.run_ingest(exit_status=1)
    join.check_model()
    start_time = re.search(r"retention may have deleted labels .* --start-time (\S+)", output)[1]
    assert "20 skipped offsets" in join.run_ingest(start_time=start_time)
    join.rows.expect_rows(rows)

    append_payments(join, payments, 4, 20)
    (labels,) = join.broker.create_topic("chargebacks")
    for _ in range(50):
        labels.append_values([{"time": START + 30 * DAY}], timestamp=START)
    assert "the topic chargebacks was recreated" in join.run_ingest(exit_status=1)
    join.check_model()


def test_recreated_labels_topic_without_the_first_offset_stops_ingest(join):
    join.broker.create_topic("payments")
    for first_day, exit_status in (0, 0), (1, 1):
        (labels,) = join.broker.create_topic("chargebacks")
        for day in range(first_day, 10 + 10 * first_day):
            append_heartbeat(labels, day)
        labels.start_offset = first_day
        join.broker.topics["payments"][0].append_values([{"key": "a", "id": 1, "time": START}])
        output = join.run_ingest(exit_status=exit_status)
    assert re.search("chargebacks was recreated.*another message at offset 9", output)
