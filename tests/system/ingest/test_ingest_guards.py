"""The guards on labels, for a topic with several partitions."""

import random

import pytest
from harness.feed_traffic import (
    add_times,
    count_false_declines,
    generate_backlog,
    generate_rows,
    generate_wave_rows,
    split_by_terminal,
    write_rows,
)
from harness.ingest import ROW_TRACKING_MODEL
from harness.kafka_broker import ScriptedBroker
from harness.processes import run_neurocut

GUARDS = "[guards]\nmax_positive_run = 150\nfeed_burst_rows = 20\nfeed_interval_rows = 400\n"
HISTORY_ROW_COUNT = 10_000


@pytest.fixture
def generator():
    return random.Random(1)


@pytest.fixture
def trained_stream(create_stream, generator, tmp_path):
    path = write_rows(tmp_path / "history.jsonl", generate_rows(generator, HISTORY_ROW_COUNT))
    stream = create_stream(ScriptedBroker(), run_neurocut("draft", path, label="fraud").stdout)
    stream.cluster.run_client("train", path, label="fraud")
    stream.options |= {"time_field": "time", "assume": "new"}
    return stream


def create_payments_topic(stream, partition_rows):
    partitions = stream.broker.create_topic("payments", len(partition_rows))
    for partition, rows in zip(partitions, partition_rows, strict=True):
        partition.append_values(rows)


def test_attack_on_the_key_of_one_partition_stops_no_partition(create_stream):
    stream = create_stream(ScriptedBroker(), ROW_TRACKING_MODEL + GUARDS)
    for index, partition in enumerate(stream.broker.create_topic("payments", 5)):
        rows = enumerate(stream.rows.create_rows(200))
        partition.append_values(
            [row | {"fraud": int(index == 0), "time": 1_700_000_000 + time} for time, row in rows]
        )
    assert "Learned 1000 rows, 200 positive" in stream.run_ingest(time_field="time")


def test_attack_on_one_key_of_a_busy_topic_stops_no_partition(trained_stream, generator):
    rows = add_times(generate_wave_rows(generator), 0, 1 / 2000)
    create_payments_topic(trained_stream, split_by_terminal(rows, 12))
    assert "Learned 6000 rows" in trained_stream.run_ingest()


@pytest.mark.parametrize(
    ("transfer_count", "options"), [(4000, {}), (12_000, {}), (4000, {"step_rows": 8000})]
)
def test_partition_without_fraud_in_a_busy_topic_does_not_stop(
    trained_stream, generator, transfer_count, options
):
    payments = generate_rows(generator, 4000)
    transfers = [row | {"fraud": 0} for row in generate_rows(generator, transfer_count)]
    create_payments_topic(trained_stream, [add_times(rows, 0, 0) for rows in (payments, transfers)])
    assert f"Learned {4000 + transfer_count} rows" in trained_stream.run_ingest(**options)


def test_busy_topic_that_is_keyed_by_label_stops_no_partition(trained_stream, generator):
    rows = add_times(generate_rows(generator, 20_000), 0, 1 / 10_000)
    partition_rows = [[row for row in rows if row["fraud"] == label] for label in (0, 1)]
    create_payments_topic(trained_stream, partition_rows)
    assert "Learned 20000 rows" in trained_stream.run_ingest()


@pytest.mark.parametrize(("wave_share", "good_partition_count"), [(0.25, 1), (0.28, 11)])
def test_wave_in_one_partition_is_learned_while_ingest_catches_up(
    trained_stream, generator, wave_share, good_partition_count
):
    """The wave lasts 2 of 10 seconds, so its partition's share of the lag is far lower."""
    rows = add_times(generate_rows(generator, 20_000), 0, 1 / 2000)
    for row in rows[4000:8000]:
        row["fraud"] |= generator.random() < wave_share
    frauds, good_rows = ([row for row in rows if row["fraud"] == label] for label in (1, 0))
    partition_rows = [frauds, *split_by_terminal(good_rows, good_partition_count)]
    create_payments_topic(trained_stream, partition_rows)
    assert "Learned 20000 rows" in trained_stream.run_ingest()


def test_random_wave_of_a_quarter_in_one_partition_is_learned(trained_stream, generator):
    rows = add_times(generate_rows(generator, 16_000), 0, 1 / 3)
    for row in rows[4000:]:
        row["fraud"] = int(generator.random() < 0.25)
    partition_rows = [[row for row in rows if row["fraud"] == label] for label in (0, 1)]
    create_payments_topic(trained_stream, partition_rows)
    assert "Learned 16000 rows" in trained_stream.run_ingest()


def test_backlog_in_one_partition_does_not_multiply_false_declines(trained_stream, generator):
    """700 ordinary payments in the other partitions have the same period as the backlog."""
    gateway, probe_rows = trained_stream.cluster.get_gateway(), generate_rows(generator, 5000)
    earlier_count = count_false_declines(gateway, probe_rows)
    backlog = add_times(generate_backlog(generator), 1300, 0.7)
    payments = add_times(generate_rows(generator, 2000), 0, 1)
    create_payments_topic(trained_stream, [backlog, *split_by_terminal(payments, 3)])
    assert "like a backlog" in trained_stream.run_ingest(exit_status=1)
    assert gateway.get_model_state()[1] >= HISTORY_ROW_COUNT + len(payments)
    assert count_false_declines(gateway, probe_rows) < 3 * earlier_count
