"""Open bugs of learning. Each step has one batch, so the results are deterministic."""

import json
import math
import random
import statistics

import pytest
from harness.processes import run_neurocut


class ScoreShiftError(Exception):
    """An absent field multiplies the mean score."""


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
