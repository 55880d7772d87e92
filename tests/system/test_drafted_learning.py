"""A drafted model learns rare values and new ids, and reports how full its inputs are."""

import itertools
import math
import random
import statistics

import pytest
from harness.processes import run_neurocut, wait_until
from harness.tables import write_table

CARD_MODEL = """
[features]
categorical = ["card"]
linear_inputs = 1000

[network]
neurons = 11_000
layer_shares = [1]
"""


def start_drafted_cluster(start_cluster, table_path):
    model_path = table_path.with_suffix(".toml")
    model_path.write_text(run_neurocut("draft", table_path, label="fraud").stdout)
    return start_cluster(model=model_path, servers=1, replicas=1)


def train_rows(gateway, producer_id, rows):
    for sequence, begin in enumerate(range(0, len(rows), 1000)):
        transactions = [dict(row) for row in rows[begin : begin + 1000]]
        labels = [transaction.pop("fraud") for transaction in transactions]
        batch = {"producer_id": producer_id, "sequence": sequence, "labels": labels}
        gateway.train_batch(batch | {"transactions": transactions})


def test_a_rare_value_of_a_nearly_constant_field_is_learned(start_cluster, tmp_path):
    generator = random.Random(7)
    # Scores follow a value's latest rows, so random labels would make them vary by about 0.1.
    failed_labels = itertools.cycle([0, 1])
    rows = []
    for _ in range(40_000):
        check = generator.choices(["passed", "failed", "skipped"], [990, 5, 5])[0]
        is_fraud = next(failed_labels) if check == "failed" else generator.random() < 0.02
        rows.append({"shop": f"s{generator.randrange(50)}", "check": check, "fraud": int(is_fraud)})
    path = write_table(tmp_path / "rows.csv", rows)
    cluster = start_drafted_cluster(start_cluster, path)
    cluster.run_client("train", path, label="fraud")

    def get_mean_score(check):
        probe_rows = [{"shop": f"s{shop}", "check": check} for shop in range(50)]
        return statistics.fmean(cluster.get_gateway().score_rows(probe_rows)["scores"])

    assert get_mean_score("failed") == pytest.approx(0.5, abs=0.15)
    assert get_mean_score("passed") == pytest.approx(0.02, abs=0.01)
    assert get_mean_score("skipped") < 0.06


@pytest.mark.parametrize("field", ["check", "shop", "amount"])
def test_a_rare_absence_of_a_field_is_learned(start_cluster, tmp_path, field):
    generator = random.Random(7)

    def make_row():
        amount = round(generator.lognormvariate(3, 1), 2)
        return {"check": "passed", "shop": f"s{generator.randrange(50)}", "amount": amount}

    rows = [make_row() | {"fraud": int(generator.random() < 0.02)} for _ in range(30_000)]
    for index, row in enumerate(rows[::200]):
        row.update({field: "", "fraud": index % 2})
    path = write_table(tmp_path / "rows.csv", rows)
    cluster = start_drafted_cluster(start_cluster, path)
    cluster.run_client("train", path, label="fraud")
    fields = cluster.get_gateway().get_status()["fields"]["names"]

    def get_mean_score(changes):
        probe_rows = [{name: (make_row() | changes)[name] for name in fields} for _ in range(100)]
        return statistics.fmean(cluster.get_gateway().score_rows(probe_rows)["scores"])

    assert get_mean_score({field: None}) == pytest.approx(0.5, abs=0.15)
    assert get_mean_score({}) == pytest.approx(0.02, abs=0.01)


def test_unseen_ids_keep_the_base_rate_after_tenfold_growth(start_cluster, tmp_path):
    def make_rows(first_card, card_count):
        cards = [*range(first_card, first_card + card_count)] * 3
        random.Random(first_card).shuffle(cards)
        # A tenth of the cards are compromised. One clean row keeps the card from being a leak.
        return [
            {
                "card": f"c{card}",
                "fraud": int((card % 10 == 0 and index % 10 != 0) or index % 50 == 1),
            }
            for index, card in enumerate(cards)
        ]

    path = write_table(tmp_path / "rows.csv", make_rows(0, 3000))
    gateway = start_drafted_cluster(start_cluster, path).get_gateway()
    train_rows(gateway, "ledger", make_rows(3000, 30_000))
    scores = gateway.score_rows([{"card": f"new{index}"} for index in range(2000)])["scores"]
    median_score = statistics.median(scores)
    assert sum(score > 2 * median_score for score in scores) < 0.015 * len(scores)
    assert gateway.get_status()["data_warnings"] == []


def test_the_share_of_used_inputs_is_reported_whatever_the_layout(start_cluster, tmp_path):
    def wait_for_share(gateway, card_count):
        expected_share = pytest.approx(1 - math.exp(-card_count / 10_000), abs=0.02)
        wait_until(
            lambda: gateway.get_status().get("used_input_share") == expected_share,
            f"the status counts {card_count} cards",
        )
        return gateway.get_status()

    (tmp_path / "model.toml").write_text(CARD_MODEL)
    cluster = start_cluster(model=tmp_path / "model.toml", servers=4, replicas=2)
    gateway = cluster.get_gateway()
    assert wait_for_share(gateway, 0)["used_input_share"] == 0
    rows = [{"card": f"c{card}", "fraud": int(card % 10 == 0)} for card in range(4000)]
    train_rows(gateway, "first", rows[:2000])
    assert wait_for_share(gateway, 2000)["data_warnings"] == []
    train_rows(gateway, "second", rows[2000:])
    assert "of the inputs are in use" in wait_for_share(gateway, 4000)["data_warnings"][0]

    cluster.run_client("export", tmp_path / "export")
    copy = start_cluster(model=tmp_path / "export", servers=3, replicas=1).get_gateway()
    share = wait_for_share(copy, 4000)["used_input_share"]
    wait_until(lambda: gateway.get_status()["used_input_share"] == share, "both layouts agree")


def test_a_drafted_model_accepts_its_own_file(start_cluster, tmp_path):
    generator = random.Random(1)
    rows = [
        {
            "version": generator.choice(["1.1", "1.10", "2.0.1"]),
            "fee": generator.choices(["0.50", "1.20", "waived"], [96, 2, 2])[0],
            "country": generator.choice(["DE", "NA", "None", "\u00a0"]),
            "amount": f"{generator.lognormvariate(3, 1):.2f}" if index != 4321 else "",
            "fraud": int(3000 <= index < 3300 or generator.random() < 0.2),
        }
        for index in range(6000)
    ]
    path = write_table(tmp_path / "rows.csv", rows)
    cluster = start_drafted_cluster(start_cluster, path)
    cluster.run_client("train", path, label="fraud", keep_order=True)
    assert cluster.get_gateway().get_status()["applied_rows"] == len(rows)
    assert len(cluster.run_client("score", path).stdout.splitlines()) == 1 + len(rows)


def test_a_score_without_a_field_that_training_always_had_is_refused(start_cluster, tmp_path):
    rows = [
        {"quantity": index % 90 + 0.5, "value": index % 70 + 0.5, "fraud": int(index % 11 == 0)}
        for index in range(1000)
    ]
    path = write_table(tmp_path / "rows.csv", rows)
    gateway = start_drafted_cluster(start_cluster, path).get_gateway()
    gateway.score_rows([{"quantity": 3, "value": 5}])
    for row in {"quantity": 3}, {"quantity": 3, "value": None}:
        response = gateway.send_until_decided("/v1/score", {"transactions": [row]})
        assert response.status_code == 400
        assert '"value"' in response.body["error"]["message"]
