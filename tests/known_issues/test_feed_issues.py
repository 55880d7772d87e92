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


def test_backlog_in_one_partition_of_a_busy_topic_does_not_multiply_false_declines(
    start_ingest, trained_cluster, generator
):
    """3,500 ordinary payments in the other partitions have the same period as the backlog."""
    gateway, probe_rows = trained_cluster.get_gateway(), generate_rows(generator, 5000)
    earlier_count = count_false_declines(gateway, probe_rows)
    backlog = add_times(generate_backlog(generator), 1300, 0.7)
    payments = add_times(generate_rows(generator, 10_000), 0, 0.2)
    _, ingest = start_ingest([backlog, *split_by_terminal(payments, 3)])
    ingest.process.wait(TIMEOUT_SECONDS)
    assert gateway.get_model_state()[1] >= HISTORY_ROW_COUNT + len(payments)
    later_count = count_false_declines(gateway, probe_rows)
    check_promise(later_count < 3 * earlier_count, f"{earlier_count} became {later_count}")


def test_first_batches_of_a_backlog_do_not_raise_false_declines(trained_cluster, generator):
    """Each batch has 5 chargebacks and 2 good rows."""
    gateway, probe_rows = trained_cluster.get_gateway(), generate_rows(generator, 5000)
    earlier_count = count_false_declines(gateway, probe_rows)
    pool = generate_rows(generator, 20_000)
    rows_by_label = [iter([row for row in pool if row["fraud"] == label]) for label in (0, 1)]
    rows = [next(rows_by_label[label]) for label in ([1] * 5 + [0] * 2) * 20]
    assert find_refusal(gateway, "disputes", rows, 7) is not None
    later_count = count_false_declines(gateway, probe_rows)
    check_promise(later_count < 1.2 * earlier_count, f"{earlier_count} became {later_count}")


def test_wave_of_70_percent_on_many_keys_is_learned(trained_cluster, generator):
    rows = generate_rows(generator, 1000)
    rows = [row | {"fraud": int(generator.random() < 0.7)} for row in rows]
    refusal = find_refusal(trained_cluster.get_gateway(), "stream", rows, 100)
    check_promise(refusal is None, refusal)


def test_queue_consumers_learn_an_attack_on_one_key(trained_cluster, tmp_path, generator):
    output = run_queue_consumers(trained_cluster, tmp_path, generator)
    check_promise(output == "", output)


def test_attacked_partition_that_catches_up_alone_is_learned(start_ingest, generator):
    rows = add_times(generate_wave_rows(generator), 0, 1)
    _, ingest = start_ingest([split_by_terminal(rows, 12)[7]])
    check_promise(ingest.process.wait(TIMEOUT_SECONDS) == 0, ingest.log_file.read_text())


def test_attack_on_one_key_with_amounts_as_weights_is_learned(start_cluster, tmp_path, generator):
    def add_weights(rows):
        return [row | {"weight": min(row["amount"], 1000)} for row in rows]

    history = add_weights(generate_rows(generator, HISTORY_ROW_COUNT))
    cluster = start_trained_cluster(start_cluster, tmp_path, history, weight_column="weight")
    rows = generate_rows(generator, 3000)
    add_wave(generator, rows, 0.3)
    rows = [row | {"amount": 300} if row["terminal"] == "t499" else row for row in rows]
    refusal = find_refusal(cluster.get_gateway(), "stream", add_weights(rows), 100)
    check_promise(refusal is None, refusal)


def test_sudden_tenfold_fall_of_the_fraud_rate_is_learned(trained_cluster, generator):
    """One in 50 gaps between the frauds of that rate has at least 3,000 rows."""
    rows = [row | {"fraud": 0} for row in generate_rows(generator, 3500)]
    rows[-1]["fraud"] = 1
    refusal = find_refusal(trained_cluster.get_gateway(), "stream", rows, 100)
    check_promise(refusal is None, refusal)
