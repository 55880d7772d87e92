"""Expected failures for the training input that docs/known-issues.md lists."""

import json
import random

import pytest
from harness.processes import run_neurocut
from harness.workload import make_transactions


class FalseDeclinesError(AssertionError):
    pass


def write_rows(path, rows):
    path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    return path


def make_labelled_rows(seed, row_count):
    """About 3% of the rows are fraud, most of them at one terminal and with a large amount."""
    generator = random.Random(f"labels-{seed}")
    rows = make_transactions(seed, row_count)
    for row in rows:
        is_risky = row["terminal"] == "t0" and row["amount"] > 30
        row["fraud"] = int(generator.random() < (0.3 if is_risky else 0.015))
    return rows


def select_transactions(rows, label):
    return [
        {name: value for name, value in row.items() if name != "fraud"}
        for row in rows
        if row["fraud"] == label
    ]


def send_until_refused(gateway, transactions, label, batch_rows=50):
    for sequence, start in enumerate(range(0, len(transactions), batch_rows)):
        rows = transactions[start : start + batch_rows]
        batch = {"producer_id": f"feed-{label}", "sequence": sequence, "transactions": rows}
        response = gateway.send_until_decided("/v1/train", batch | {"labels": [label] * len(rows)})
        if response.status_code != 200:
            assert response.body["error"]["code"] == "label_run_exceeded", response
            return
    pytest.fail(f"no batch with label {label} was refused")


@pytest.mark.xfail(
    strict=True, raises=FalseDeclinesError, reason="a run within the limits still moves the scores"
)
def test_runs_within_the_limits_do_not_multiply_false_declines(start_cluster, tmp_path):
    history_path = write_rows(tmp_path / "history.jsonl", make_labelled_rows(1, 20_000))
    model_path = tmp_path / "model.toml"
    model_path.write_text(run_neurocut("draft", history_path, label="fraud").stdout)
    cluster = start_cluster(model=model_path, servers=1)
    cluster.run_client("train", history_path, label="fraud")
    gateway = cluster.get_gateway()
    good_transactions = select_transactions(make_labelled_rows(2, 2000), 0)

    def count_false_declines():
        return sum(score > 0.5 for score in gateway.score_rows(good_transactions)["scores"])

    max_decline_count = 2 * count_false_declines() + len(good_transactions) // 200
    period_rows = make_labelled_rows(3, 20_000)
    for label in (0, 1):
        send_until_refused(gateway, select_transactions(period_rows, label), label)
    decline_count = count_false_declines()
    if decline_count > max_decline_count:
        raise FalseDeclinesError(
            f"{decline_count} false declines; the limit is {max_decline_count}"
        )
