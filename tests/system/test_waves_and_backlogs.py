"""The feed limit tells attack waves from backlogs by weights, times and declarations."""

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


def test_queue_consumers_learn_a_declared_attack_on_one_key(start_cluster, tmp_path, generator):
    history = generate_rows(generator, HISTORY_ROW_COUNT)
    cluster = start_trained_cluster(start_cluster, tmp_path, history)
    assert run_queue_consumers(cluster, tmp_path, generator, "--assume-complete") == ""
    assert cluster.get_gateway().get_model_state()[1] == HISTORY_ROW_COUNT + 8000


def test_backlog_of_one_channel_is_refused_and_counted(start_cluster, tmp_path, generator):
    history = generate_rows(generator, HISTORY_ROW_COUNT)
    gateway = start_trained_cluster(start_cluster, tmp_path, history).get_gateway()
    backlog = [row | {"channel": "web"} for row in generate_backlog(generator)]
    assert find_refusal(gateway, "disputes", backlog, 100).startswith("at row 0,")
    assert find_refusal(gateway, "disputes", backlog[:100], 1) is not None
    series = 'neurocut_http_responses_total{code="label_run_exceeded",route="train"}'
    assert fetch_metrics(gateway)[series] == 2


def test_backlog_of_one_terminal_does_not_multiply_false_declines(
    start_cluster, tmp_path, generator
):
    history = generate_rows(generator, HISTORY_ROW_COUNT)
    gateway = start_trained_cluster(start_cluster, tmp_path, history).get_gateway()
    probe_rows = generate_rows(generator, 5000)
    earlier_count = count_false_declines(gateway, probe_rows)
    rows = generate_rows(generator, 1000)
    add_wave(generator, rows, 0.9)
    assert "like a backlog" in find_refusal(gateway, "disputes", rows, 100)
    assert count_false_declines(gateway, probe_rows) < 3 * earlier_count


def test_model_without_a_base_rate_refuses_a_backlog(start_cluster, generator):
    model_text = MODEL_WITHOUT_GUARDS + "[training]\nbase_rate_bias = false\n"
    gateway = start_cluster(model_text).get_gateway()
    assert find_refusal(gateway, "live", generate_rows(generator, HISTORY_ROW_COUNT), 500) is None
    assert "like a backlog" in find_refusal(gateway, "disputes", generate_backlog(generator), 100)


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


def test_feed_limit_is_derived_after_an_early_run_limit_and_a_resize(start_cluster, generator):
    features = 'categorical = ["terminal", "channel"]\nnumeric = ["amount"]'
    cluster = start_cluster(f"[features]\n{features}\n[network]\nneurons = 20000")
    cluster.run_client("guards", "set", max_positive_run=300)
    cluster.stop()
    cluster.start(partitions=2, servers=2)
    gateway = cluster.get_gateway()
    assert find_refusal(gateway, "live", generate_rows(generator, HISTORY_ROW_COUNT), 500) is None
    refusal = find_refusal(gateway, "disputes", generate_backlog(generator), 100)
    assert refusal is not None


def test_model_of_raw_inputs_without_a_base_rate_refuses_a_backlog(start_cluster):
    model_text = "[network]\nneurons = 1000\nlayer_shares = [1]\n[training]\nbase_rate_bias = false"
    gateway = start_cluster(model_text).get_gateway()

    def make_batch(sequence, labels):
        rows = [{"indices": [index % 100], "values": [1]} for index in range(len(labels))]
        return {"producer_id": "feed", "sequence": sequence, "inputs": rows, "labels": labels}

    gateway.train_batch(make_batch(0, [int(index % 50 == 0) for index in range(10_000)]))
    response = gateway.send_until_decided("/v1/train", make_batch(1, [1] * 900))
    assert response.status_code == 409, response.text


def test_rollback_to_the_untrained_model_restores_its_limit_on_good_rows(start_cluster, generator):
    guards = "[guards]\nmax_negative_run = 8000\nfeed_burst_rows = 20\nfeed_interval_rows = 400\n"
    cluster = start_cluster(MODEL_WITHOUT_GUARDS + guards)
    gateway = cluster.get_gateway()
    expected = gateway.fetch_json("/v1/guards")["feed_max_common_run"]
    assert find_refusal(gateway, "first", generate_rows(generator, 200), 100) is None
    cluster.run_client("rollback", to_version=0)
    assert find_refusal(gateway, "second", generate_rows(generator, 200), 100) is None
    assert gateway.fetch_json("/v1/guards")["feed_max_common_run"] == expected


def test_up_refuses_a_model_file_that_lifts_another_limit(start_cluster, tmp_path, generator):
    model_text = MODEL_WITHOUT_GUARDS + "[guards]\nmax_negative_run = 0\n"
    cluster = start_cluster(model_text)
    cluster.stop()
    edited_path = tmp_path / "edited.toml"
    for edited_text in MODEL_WITHOUT_GUARDS, model_text + "feed_burst_rows = 0\n":
        edited_path.write_text(edited_text)
        with pytest.raises(AssertionError, match="other limits in"):
            cluster.start(model=edited_path)
    cluster.start(model=tmp_path / "model.toml")
    assert find_refusal(cluster.get_gateway(), "live", generate_rows(generator, 10), 10) is None
    cluster.stop()
    cluster.start(partitions=2, servers=2)
    cluster.stop()
    assert "Warning: unlike" in cluster.start(model=edited_path).stderr
