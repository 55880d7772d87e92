"""Open bugs of learning. Each step has one batch, so the results are deterministic."""

import json
import math
import random
import re
import statistics

import pytest
from harness.processes import run_neurocut

FIELDS = ["f0", "f1", "f2", "f3"]
TARGET_ACTIVE = 64
SMALL_WEIGHT_MODEL = f"""
[features]
categorical = {FIELDS}

[network]
neurons = 20_000
input_weight_deviation = 0.1
hidden_weight_deviation = 0.1

[training.hidden]
target_active = {TARGET_ACTIVE}
"""


class ScoreShiftError(Exception):
    """An absent field multiplies the mean score."""


class ExcessActivityError(Exception):
    """A sparse layer's mean activity is far above target_active."""


def write_rows(path, rows):
    path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))


def generate_sale(generator):
    """Fraud shows only in the ratio of value to quantity."""
    is_fraud = generator.random() < 0.03
    quantity = max(1, round(generator.lognormvariate(5, 1.5)))
    unit_price = generator.lognormvariate(2, 0.2)
    if is_fraud:
        unit_price *= math.exp(generator.choice([-1, 1]) * generator.uniform(1, 3))
    return {"quantity": quantity, "value": round(quantity * unit_price, 2)}, int(is_fraud)


@pytest.mark.xfail(strict=True, raises=ScoreShiftError, reason="training saw no absent field")
def test_absent_field_keeps_the_mean_score(start_cluster, tmp_path):
    generator = random.Random(1)
    sales = [generate_sale(generator) for _ in range(40_000)]
    table_path = tmp_path / "sales.jsonl"
    write_rows(table_path, [row | {"fraud": label} for row, label in sales])
    (tmp_path / "model.toml").write_text(run_neurocut("draft", table_path, label="fraud").stdout)
    gateway = start_cluster(model=tmp_path / "model.toml", servers=1).get_gateway()
    for sequence in range(40):
        rows, labels = zip(*sales[1000 * sequence : 1000 * (sequence + 1)], strict=True)
        batch = {"producer_id": "ledger", "sequence": sequence}
        gateway.train_batch(batch | {"transactions": rows, "labels": labels})

    rows = [generate_sale(generator)[0] for _ in range(1000)]
    expected_mean = statistics.fmean(gateway.score_rows(rows)["scores"])
    assert 0.01 < expected_mean < 0.1
    partial_rows = [row | {"value": None} for row in rows]
    response = gateway.send_until_decided("/v1/score", {"transactions": partial_rows})
    if response.status_code != 400:  # A refusal would be a fix too.
        mean = statistics.fmean(response.body["scores"])
        if mean > 2 * expected_mean:
            raise ScoreShiftError(f"mean score {mean} without value, {expected_mean} with it")


def generate_rows(generator, row_count):
    return [{field: int(5000 ** generator.random()) for field in FIELDS} for _ in range(row_count)]


def measure_activities(cluster, export_directory, sample_path):
    """Returns each sparse layer's mean activity. The status would average over a time window."""
    cluster.run_client("export", export_directory)
    output = run_neurocut("inspect", export_directory, sample=sample_path).stdout
    pattern = rf"^ +\d+ +\d+ +([\d.]+) +{TARGET_ACTIVE}$"
    return [float(activity) for activity in re.findall(pattern, output, re.MULTILINE)]


OSCILLATES = pytest.mark.xfail(
    strict=True, raises=ExcessActivityError, reason="a step moves a threshold by an absolute 0.1"
)


@pytest.mark.parametrize("batch_size", [200, pytest.param(2000, marks=OSCILLATES)])
def test_regulation_holds_the_activity_with_small_weights(start_cluster, tmp_path, batch_size):
    generator = random.Random(1)
    sample_path = tmp_path / "sample.jsonl"
    write_rows(sample_path, generate_rows(generator, 200))
    (tmp_path / "model.toml").write_text(SMALL_WEIGHT_MODEL)
    cluster = start_cluster(model=tmp_path / "model.toml", servers=1)
    batch_count = 24_000 // batch_size
    activities = []
    for sequence in range(batch_count):
        rows = generate_rows(generator, batch_size)
        labels = [int(generator.random() < (0.5 if row["f0"] % 7 == 0 else 0.02)) for row in rows]
        batch = {"producer_id": "ledger", "sequence": sequence}
        cluster.get_gateway().train_batch(batch | {"transactions": rows, "labels": labels})
        if sequence >= batch_count - 2:  # Both phases of an oscillation.
            activities += measure_activities(cluster, tmp_path / str(sequence), sample_path)
    if max(activities) > 2 * TARGET_ACTIVE:
        raise ExcessActivityError(f"mean activities {activities}, target_active {TARGET_ACTIVE}")
