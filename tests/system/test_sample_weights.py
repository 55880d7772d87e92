"""Weights of training rows, through each interface (docs/api.md#row-weights)."""

import math
import random
import statistics

import pytest
from harness.processes import run_neurocut
from harness.workload import make_batch, make_transactions
from neurocut import Client, NeurocutError, Producer
from test_feed_limit import make_labelled_rows, write_rows


def downsample_negatives(rows, weight):
    generator = random.Random("sample")
    return [
        row | {"weight": 1 if row["fraud"] else weight}
        for row in rows
        if row["fraud"] or generator.random() < 1 / weight
    ]


def test_weights_are_validated_and_are_part_of_the_content(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    batch = make_batch(0, row_count=2)
    for weight in -1, -1e-300, 1024.001, 1e300, math.nan, math.inf, None, "2", True, [1]:
        response = gateway.send_until_decided("/v1/train", batch | {"weights": [1, weight]})
        assert response.status_code == 400, weight
        assert "weights[1]" in response.body["error"]["message"]
    for weights in [], [1], [1, 1, 1], 2, None:
        response = gateway.send_until_decided("/v1/train", batch | {"weights": weights})
        assert response.status_code == 400, weights
    assert gateway.get_status()["applied_rows"] == 0

    gateway.train_batch(batch)
    assert gateway.train_batch(batch | {"weights": [1, 1.0]})["duplicate"]
    weighted_batch = make_batch(1, row_count=2)
    gateway.train_batch(weighted_batch | {"weights": [0, 1024]})
    assert gateway.train_batch(weighted_batch | {"weights": [-0.0, 1.024e3]})["duplicate"]
    for other in (
        batch | {"weights": [1, 2]},
        weighted_batch,
        weighted_batch | {"weights": [1024, 0]},
    ):
        response = gateway.send_until_decided("/v1/train", other)
        assert (response.status_code, response.body["error"]["code"]) == (409, "batch_conflict")

    with Client(gateway.url) as client:
        producer, rows = Producer(client, "python"), batch["transactions"]
        with pytest.raises(NeurocutError, match=r"weights\[0\]"):
            producer.send_batch(rows, [0, 1], weights=[math.inf, 1])
        producer.send_batch(rows, [0, 1], weights=iter([2.5, 1]))
    resent = {"producer_id": "python", "labels": [0, 1], "weights": [2.5, 1]}
    assert gateway.train_batch(batch | resent)["duplicate"]


def test_a_weighted_tenth_of_the_negatives_keeps_the_mean_score(start_cluster, tmp_path):
    rows = make_labelled_rows(1, 40_000)
    paths = {
        None: write_rows(tmp_path / "all.jsonl", rows),
        "weight": write_rows(tmp_path / "sample.jsonl", downsample_negatives(rows, 10)),
    }
    model_path = tmp_path / "model.toml"
    model_path.write_text(run_neurocut("draft", paths[None], label="fraud").stdout)
    mean_scores = []
    for column, path in paths.items():
        cluster = start_cluster(model=model_path, servers=1)
        cluster.run_client("train", path, label="fraud", weight_column=column)
        gateway = cluster.get_gateway()
        mean_scores.append(
            statistics.mean(gateway.score_rows(make_transactions(2, 5000))["scores"])
        )
        cluster.stop()
    assert mean_scores[1] == pytest.approx(mean_scores[0], rel=0.2)


def test_heavy_rows_do_not_bypass_the_feed_limit(start_cluster, tmp_path):
    sample = downsample_negatives(make_labelled_rows(1, 20_000), 10)
    path, model_path = write_rows(tmp_path / "a.jsonl", sample), tmp_path / "model.toml"
    model_path.write_text(run_neurocut("draft", path, label="fraud", weight_column="weight").stdout)
    cluster = start_cluster(model=model_path, servers=1)
    cluster.run_client("train", path, label="fraud", weight_column="weight")
    gateway = cluster.get_gateway()
    assert gateway.fetch_json("/v1/guards")["feed_interval_rows"] > 100  # 4 frauds of 3%.
    for pair_count in 1, 50:
        batch = make_batch(0, row_count=2 * pair_count) | {"labels": [1, 0] * pair_count}
        weights = [1000, 1] * pair_count
        response = gateway.send_until_decided("/v1/train", batch | {"weights": weights})
        assert response.body["error"]["code"] == "label_run_exceeded"
    gateway.train_batch(batch | {"weights": [1, 10] * 50})


def test_one_fraud_with_a_large_amount_as_its_weight_is_no_backlog(start_cluster, tmp_path):
    rows = [row | {"weight": min(row["amount"], 1000)} for row in make_labelled_rows(1, 20_000)]
    path, model_path = write_rows(tmp_path / "a.jsonl", rows), tmp_path / "model.toml"
    model_path.write_text(run_neurocut("draft", path, label="fraud", weight_column="weight").stdout)
    cluster = start_cluster(model=model_path, servers=1)
    cluster.run_client("train", path, label="fraud", weight_column="weight")
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(0, row_count=2) | {"labels": [1, 0], "weights": [1000, 1]})
    assert not gateway.fetch_json("/v1/guards")["feed_has_backlog"]


def test_sampled_stream_without_chargebacks_stops_as_early_as_a_whole_one(start_cluster, tmp_path):
    sample = downsample_negatives(make_labelled_rows(1, 20_000), 10)
    path, model_path = write_rows(tmp_path / "a.jsonl", sample), tmp_path / "model.toml"
    model_path.write_text(run_neurocut("draft", path, label="fraud", weight_column="weight").stdout)
    cluster = start_cluster(model=model_path, servers=1)
    cluster.run_client("train", path, label="fraud", weight_column="weight")
    gateway = cluster.get_gateway()
    # With the weight 10, these are the good rows of about 130 frauds.
    batch = make_batch(0, row_count=500) | {"labels": [0] * 500}
    response = gateway.send_until_decided("/v1/train", batch | {"weights": [10] * 500})
    assert response.status_code == 409
    assert response.body["error"]["code"] == "label_run_exceeded"
    gateway.train_batch(batch)


def test_a_weight_is_part_of_a_row_in_a_file(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)

    def train_text(name, text, exit_status=0, **options):
        (tmp_path / name).write_text(text)
        options = {"label": "fraud", "id_column": "id", "weight_column": "W"} | options
        result = cluster.run_client("train", tmp_path / name, check=False, **options)
        assert result.returncode == exit_status, result.stderr
        return result.stdout + result.stderr

    header = "id,customer,w,fraud\n"
    for cell in "", "-1", "nan", "1025", "x":
        output = train_text("a.csv", f"{header}1,a,1,0\n2,b,{cell},1\n", exit_status=1)
        assert 'line 3: column "w"' in output
    text = f"{header}1,a,1,0\n2,b,0.1,1\n"
    for column, cause in {"v": "is missing", "customer": "a field", "fraud": "the label"}.items():
        assert cause in train_text("a.csv", text, weight_column=column, exit_status=1)
    assert "Applied 2 rows" in train_text("a.csv", text)
    assert "Applied 0 rows" in train_text("a.csv", text)
    assert "line 3" in train_text("a.csv", text, 1, weight_column=None, no_weight_column=True)
    assert "Applied 0 rows" in train_text("a.csv", text, weight_column=None)  # It is remembered.
    assert (
        "weight column"
        in cluster.run_client("fields", "add", "W", numeric=True, check=False).stderr
    )
    unweighted_text = "id,customer,fraud\n3,c,0\n"
    assert "--no-weight-column" in train_text("d.csv", unweighted_text, 1, weight_column=None)
    assert "line 3" in train_text("b.csv", text.replace("0.1", "0.2"), exit_status=1)
    json_text = '{"w": 1e-1, "id": 2, "customer": "b", "fraud": 1}\n'
    assert "Applied 0 rows" in train_text("c.jsonl", json_text)
    assert cluster.get_gateway().get_status()["applied_rows"] == 2


def test_verify_replays_the_weights_of_a_benchmark(start_cluster, tmp_path):
    path = write_rows(tmp_path / "a.jsonl", downsample_negatives(make_labelled_rows(1, 5000), 10))
    cluster = start_cluster(servers=1)
    cluster.run_bench(rows=path, label="fraud", weight_column="weight", duration=1)
    cluster.verify_histories()
    scores = cluster.get_gateway().score_rows(make_transactions(2, 1000))["scores"]
    assert statistics.mean(scores) < 0.12  # A quarter of the sample's rows are positive.
