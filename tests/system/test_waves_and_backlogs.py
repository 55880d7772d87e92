"""The feed limit tells attack waves from backlogs by weights, times and declarations."""

import random

import pytest
from harness.feed_traffic import (
    add_times,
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

HISTORY_ROW_COUNT = 10_000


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


def test_queue_consumers_that_declare_complete_rows_learn_an_attack_on_one_key(
    start_cluster, tmp_path, generator
):
    history = generate_rows(generator, HISTORY_ROW_COUNT)
    cluster = start_trained_cluster(start_cluster, tmp_path, history)
    assert run_queue_consumers(cluster, tmp_path, generator, "--assume-complete") == ""
    assert cluster.get_gateway().get_model_state()[1] == HISTORY_ROW_COUNT + 8000
