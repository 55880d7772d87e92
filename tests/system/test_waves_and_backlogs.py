"""The feed limit tells attack waves from backlogs by weights, times and declarations."""

import csv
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
    list_transactions,
    run_queue_consumers,
    start_trained_cluster,
    write_rows,
)
from harness.processes import run_neurocut
from harness.prometheus import fetch_metrics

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
def start_cluster(start_cluster, tmp_path):
    """Takes the text of a model file."""

    def start_model_cluster(model_text):
        model_path = tmp_path / "model.toml"
        model_path.write_text(model_text)
        return start_cluster(model=model_path, servers=1)

    return start_model_cluster


def test_attack_wave_with_class_weights_is_learned(start_cluster, tmp_path, generator):
    rows = generate_rows(generator, HISTORY_ROW_COUNT) + generate_wave_rows(generator)
    rows = [row | {"weight": 75 if row["fraud"] else 1} for row in rows]
    history, stream_rows = rows[:HISTORY_ROW_COUNT], rows[HISTORY_ROW_COUNT:]
    cluster = start_trained_cluster(start_cluster, tmp_path, history, weight_column="weight")
    refusal = find_refusal(cluster.get_gateway(), "stream", stream_rows, 100)
    assert refusal is None
    backlog = [row | {"weight": 75 if row["fraud"] else 1} for row in generate_backlog(generator)]
    assert "like a backlog" in find_refusal(cluster.get_gateway(), "disputes", backlog, 1000)


@pytest.mark.parametrize("keeps_order", [False, True])
def test_backlog_file_with_times_does_not_multiply_false_declines(
    start_cluster, tmp_path, generator, keeps_order
):
    """The backlog has the time of its export, or its old event times with --keep-order."""

    def write_file(name, rows, start_seconds, interval_seconds):
        rows = [row | {"id": f"{name}-{index}"} for index, row in enumerate(rows)]
        rows = add_times(rows, start_seconds, interval_seconds)
        return write_rows(tmp_path / f"{name}.jsonl", rows)

    history = generate_rows(generator, HISTORY_ROW_COUNT)
    draft_path = write_rows(tmp_path / "draft.jsonl", history)
    cluster = start_cluster(run_neurocut("draft", draft_path, label="fraud").stdout)
    options = {"label": "fraud", "id_column": "id", "time_column": "time"}
    cluster.run_client("train", write_file("history", history, 0, 60), **options)
    probe_rows = generate_rows(generator, 5000)
    earlier_count = count_false_declines(cluster.get_gateway(), probe_rows)
    backlog_times = (0, 600) if keeps_order else (690_000, 0)
    arguments = [
        write_file("day", generate_rows(generator, 5000), 600_000, 17),
        write_file("disputes", generate_backlog(generator), *backlog_times),
        *(["--keep-order"] if keeps_order else []),
    ]
    result = cluster.run_client("train", *arguments, check=False, **options)
    assert result.returncode != 0
    assert "like a backlog" in result.stderr
    later_count = count_false_declines(cluster.get_gateway(), probe_rows)
    assert later_count == earlier_count


@pytest.mark.parametrize("arguments", [[], ["--assume-complete"]])
def test_queue_consumers_learn_an_attack_on_one_key(start_cluster, tmp_path, generator, arguments):
    history = generate_rows(generator, HISTORY_ROW_COUNT)
    cluster = start_trained_cluster(start_cluster, tmp_path, history)
    assert run_queue_consumers(cluster, tmp_path, generator, *arguments) == ""
    assert cluster.get_gateway().get_model_state()[1] == HISTORY_ROW_COUNT + 8000


def test_attack_on_one_terminal_passes_at_any_share_but_a_backlog_of_one_channel_does_not(
    start_cluster, tmp_path, generator
):
    history = generate_rows(generator, HISTORY_ROW_COUNT)
    gateway = start_trained_cluster(start_cluster, tmp_path, history).get_gateway()
    for share, batch_row_count in (0.7, 100), (0.95, 10), (1, 500), (0.9, 1), (0.8, 3):
        rows = generate_rows(generator, min(1000, 200 * batch_row_count))
        add_wave(generator, rows, share)
        assert find_refusal(gateway, f"wave-{share}", rows, batch_row_count) is None
    assert find_refusal(gateway, "live", generate_rows(generator, 5000), 100) is None
    backlog = [row | {"channel": "web"} for row in generate_backlog(generator)]
    assert find_refusal(gateway, "disputes", backlog, 100).startswith("at row 0,")
    assert find_refusal(gateway, "disputes", backlog[:100], 1) is not None
    series = 'neurocut_http_responses_total{code="label_run_exceeded",route="train"}'
    assert fetch_metrics(gateway)[series] == 2


def test_backlog_of_one_terminal_does_not_multiply_false_declines(
    start_cluster, tmp_path, generator
):
    """The same rows are an attack, so they must be learned, also by a replay and an archive."""
    history = generate_rows(generator, HISTORY_ROW_COUNT)
    cluster = start_trained_cluster(start_cluster, tmp_path, history)
    cluster.run_client("archive", tmp_path / "archive")
    gateway, probe_rows = cluster.get_gateway(), generate_rows(generator, 5000)
    earlier_count = count_false_declines(gateway, probe_rows)
    rows = generate_rows(generator, 1000)
    add_wave(generator, rows, 0.9)
    assert find_refusal(gateway, "disputes", rows, 100) is None
    assert count_false_declines(gateway, probe_rows) < 3 * earlier_count
    transactions = list_transactions(row for row in rows if row["terminal"] == "t499")
    reply = gateway.score_rows(transactions[:50])
    assert min(reply["scores"]) > 0.5

    cluster.run_client("archive", tmp_path / "archive")
    path = write_rows(tmp_path / "attack.jsonl", transactions[:50])
    result = run_neurocut("score", path, archive=tmp_path / "archive", at_version=reply["version"])
    scores = [float(row["score"]) for row in csv.DictReader(result.stdout.splitlines())]
    assert scores == pytest.approx(reply["scores"], rel=1e-6)
    state = gateway.get_model_state()
    cluster.kill_all_processes()
    cluster.start()
    assert cluster.get_gateway().get_model_state() == state


def test_attack_on_one_key_with_amounts_as_weights_is_learned(start_cluster, tmp_path, generator):
    def add_weights(rows):
        return [row | {"weight": min(row["amount"], 1000)} for row in rows]

    history = add_weights(generate_rows(generator, HISTORY_ROW_COUNT))
    cluster = start_trained_cluster(start_cluster, tmp_path, history, weight_column="weight")
    for share in 0.2, 0.25, 0.3, 0.45:
        rows = generate_rows(generator, 3000)
        for row in rows:
            if generator.random() < share:
                row.update(terminal="t499", fraud=1, amount=round(generator.uniform(200, 400), 2))
        assert find_refusal(cluster.get_gateway(), f"wave-{share}", add_weights(rows), 100) is None


def test_backlog_with_the_usual_value_of_a_once_diverse_field_is_refused(
    start_cluster, tmp_path, generator
):
    """Each of 100 payments has a channel of its own, and all other rows have the channel "web"."""

    def set_usual_channel(rows):
        return [row | {"channel": "web"} for row in rows]

    history = set_usual_channel(generate_rows(generator, HISTORY_ROW_COUNT))
    history[0]["channel"] = "app"  # A draft omits a constant field.
    gateway = start_trained_cluster(start_cluster, tmp_path, history).get_gateway()
    rows = [row | {"channel": f"c{n}"} for n, row in enumerate(generate_rows(generator, 100))]
    assert find_refusal(gateway, "partners", rows, 100) is None
    backlog = set_usual_channel(generate_backlog(generator))
    for rows in backlog, [row for row in backlog if row["fraud"]]:
        assert find_refusal(gateway, "disputes", rows, 100).startswith("at row 0,")


def test_backlog_with_one_batch_for_each_terminal_is_refused(start_cluster, tmp_path, generator):
    """180 batches have the 5 chargebacks of one terminal each."""
    history = generate_rows(generator, HISTORY_ROW_COUNT)
    gateway = start_trained_cluster(start_cluster, tmp_path, history).get_gateway()
    probe_rows = generate_rows(generator, 5000)
    earlier_count = count_false_declines(gateway, probe_rows)
    rows = [
        row | {"terminal": f"t{100 + index // 5}", "fraud": 1}
        for index, row in enumerate(generate_rows(generator, 900))
    ]
    refusal = find_refusal(gateway, "disputes", rows, 5)
    assert gateway.get_model_state()[1] <= HISTORY_ROW_COUNT + 20
    assert "like a backlog" in refusal
    assert count_false_declines(gateway, probe_rows) < 3 * earlier_count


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
    assert refusal is None, refusal


def test_sample_of_chargebacks_with_large_weights_is_refused(start_cluster, tmp_path, generator):
    """20 chargebacks stand for 900."""
    history = generate_rows(generator, HISTORY_ROW_COUNT)
    cluster = start_trained_cluster(start_cluster, tmp_path, history)
    rows = [row | {"weight": 45} for row in generate_rows(generator, 5000) if row["fraud"]][:20]
    for batch_row_count in 20, 1:
        refusal = find_refusal(cluster.get_gateway(), "disputes", rows, batch_row_count)
        assert "like a backlog" in refusal
    options = {"label": "fraud", "weight_column": "weight", "assume": "new", "check": False}
    result = cluster.run_client("train", write_rows(tmp_path / "sample.jsonl", rows), **options)
    assert "like a backlog" in result.stderr
    assert cluster.get_gateway().get_model_state()[1] == HISTORY_ROW_COUNT
