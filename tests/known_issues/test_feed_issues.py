"""Complete traffic that the feed limit refuses, and backlogs that it admits."""

import random

import pytest
from harness.feed_traffic import (
    add_times,
    add_wave,
    count_false_declines,
    find_refusal,
    generate_backlog,
    generate_rows,
    generate_wave_rows,
    run_queue_consumers,
    split_by_terminal,
    start_trained_cluster,
)
from harness.ingest import Stream
from harness.kafka_broker import ScriptedBroker
from harness.processes import TIMEOUT_SECONDS
from known_issue import check_promise, known_issue

pytestmark = known_issue

HISTORY_ROW_COUNT = 10_000
MODEL_WITHOUT_GUARDS = """
[features]
categorical = ["terminal", "channel"]
numeric = ["amount"]

[network]
neurons = 5_000
seed = 1
"""


@pytest.fixture
def generator():
    return random.Random(1)


@pytest.fixture
def trained_cluster(start_cluster, tmp_path, generator):
    rows = generate_rows(generator, HISTORY_ROW_COUNT)
    return start_trained_cluster(start_cluster, tmp_path, rows)


@pytest.fixture
def start_ingest(trained_cluster, tmp_path, resources):
    """Takes the rows of each partition, and returns the stream and its `ingest` process."""

    def start_new_ingest(partition_rows):
        broker = resources.enter_context(ScriptedBroker())
        stream = Stream(trained_cluster, broker, tmp_path, resources)
        partitions = broker.create_topic("payments", len(partition_rows))
        for partition, rows in zip(partitions, partition_rows, strict=True):
            partition.append_values(rows)
        return stream, stream.start_ingest(until_end=True, time_field="time", assume="new")

    return start_new_ingest


def check_no_partition_stops(ingest):
    exit_status = ingest.process.wait(TIMEOUT_SECONDS)
    output = ingest.log_file.read_text()
    check_promise("for their labels" not in output, output)
    assert exit_status == 0, output


def test_attack_on_one_key_of_a_busy_topic_stops_no_partition(start_ingest, generator):
    rows = add_times(generate_wave_rows(generator), 0, 1 / 2000)
    _, ingest = start_ingest(split_by_terminal(rows, 12))
    check_no_partition_stops(ingest)


def test_attacked_partition_catches_up_after_a_pause(start_ingest, trained_cluster, generator):
    rows = add_times(generate_wave_rows(generator), 0, 1)
    partition_rows = split_by_terminal(rows, 12)
    trained_cluster.run_client("training", "pause", producer="kafka:payments:7")
    stream, ingest = start_ingest(partition_rows)
    stream.wait_for_applied_rows(HISTORY_ROW_COUNT + len(rows) - len(partition_rows[7]))
    trained_cluster.run_client("training", "resume", producer="kafka:payments:7")
    check_no_partition_stops(ingest)


def test_partition_without_fraud_in_a_busy_topic_does_not_stop(start_ingest, generator):
    payments = generate_rows(generator, 4000)
    transfers = [row | {"fraud": 0} for row in generate_rows(generator, 4000)]
    _, ingest = start_ingest([add_times(rows, 0, 1 / 4000) for rows in (payments, transfers)])
    check_no_partition_stops(ingest)


def test_queue_consumers_learn_an_attack_on_one_key(trained_cluster, tmp_path, generator):
    errors = run_queue_consumers(trained_cluster, tmp_path, generator)
    check_promise("label_run_exceeded" not in errors, errors)
    assert errors == ""


def test_derived_limits_admit_the_usual_rate_after_an_attack(start_cluster, generator):
    """The model has no [guards], and its usual traffic has one fraud in 8,000 rows."""
    gateway = start_cluster(MODEL_WITHOUT_GUARDS).get_gateway()
    usual_rows = [
        row | {"fraud": int(index % 8000 == 7999)}
        for index, row in enumerate(generate_rows(generator, 56_000))
    ]
    wave_rows = generate_rows(generator, 12_000)
    add_wave(generator, wave_rows, 0.35)
    assert find_refusal(gateway, "before", usual_rows + wave_rows, 500) is None
    refusal = find_refusal(gateway, "after", usual_rows[:8000], 500)
    check_promise(refusal is None, refusal)


def test_backlog_in_one_partition_does_not_multiply_false_declines(
    start_ingest, trained_cluster, generator
):
    """700 ordinary payments in the other partitions have the same period as the backlog."""
    gateway, probe_rows = trained_cluster.get_gateway(), generate_rows(generator, 5000)
    earlier_count = count_false_declines(gateway, probe_rows)
    backlog = add_times(generate_backlog(generator), 1300, 0.7)
    payments = add_times(generate_rows(generator, 2000), 0, 1)
    _, ingest = start_ingest([backlog, *split_by_terminal(payments, 3)])
    ingest.process.wait(TIMEOUT_SECONDS)
    assert gateway.get_model_state()[1] >= HISTORY_ROW_COUNT + len(payments)
    later_count = count_false_declines(gateway, probe_rows)
    check_promise(later_count < 3 * earlier_count, f"{earlier_count} became {later_count}")


def test_backlog_with_large_weights_does_not_multiply_false_declines(trained_cluster, generator):
    """A sample of 20 chargebacks stands for 900."""
    gateway, probe_rows = trained_cluster.get_gateway(), generate_rows(generator, 5000)
    earlier_count = count_false_declines(gateway, probe_rows)
    rows = [row | {"weight": 45} for row in generate_rows(generator, 5000) if row["fraud"]][:20]
    find_refusal(gateway, "disputes", rows, len(rows))
    later_count = count_false_declines(gateway, probe_rows)
    check_promise(later_count < 3 * earlier_count, f"{earlier_count} became {later_count}")
