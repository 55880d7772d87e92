"""A cluster with quantiles, crosses and a timestamp, against the model in plain Python."""

import csv
import math
import random
import re
import shutil
import tomllib

import pytest
from exact_arithmetic import round_to_float32
from exact_model import ExactModel
from harness.cluster import Cluster
from harness.processes import run_neurocut
from request_rows import Content

SHOP_SPELLINGS = [["t", True], ["f", False], ["7.0", "7"], ["s3"], ["s4"], ["s5"]]
ZONE_SUFFIXES = ["", "", "", "Z", "-05:00", "+05:30"]


def generate_content(generator, row_count):
    rows, labels = [], []
    for _ in range(row_count):
        shop, hour = generator.randrange(6), generator.randrange(24)
        amount = round(generator.lognormvariate(3, 1), 2)
        row = {
            "shop": generator.choice(SHOP_SPELLINGS[shop]),
            "time": f"2024-03-{generator.randint(1, 31):02}T{hour:02}:30:00{ZONE_SUFFIXES[shop]}",
            "amount": amount,
            "tip": generator.choice([0, 0, 0.1, round(generator.random(), 2)]),
        }
        rows.append({name: value for name, value in row.items() if generator.random() < 0.9})
        rows[-1]["check"] = "failed" if hour == 0 else "passed" if hour > 1 else None
        logit = -3 + 2 * ((shop < 3) == (amount < 20)) + (hour < 6) + 3 * ("tip" not in rows[-1])
        labels.append(int(generator.random() < 1 / (1 + math.exp(-logit))))
    return Content("transactions", rows, labels, is_valid=True)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("drafted")
    yield path
    shutil.rmtree(path)


@pytest.fixture(scope="module")
def model_file(directory):
    content = generate_content(random.Random(1), 2000)
    with (directory / "rows.csv").open("w") as stream:
        writer = csv.DictWriter(stream, ["shop", "time", "amount", "tip", "check", "label"])
        writer.writeheader()
        for row, label in zip(content.rows, content.labels, strict=True):
            writer.writerow(row | {"label": label})
    text = run_neurocut("draft", directory / "rows.csv", label="label").stdout
    features = tomllib.loads(text)["features"]
    assert features["timestamps"] == ["time"]
    assert features["crosses"][0]["fields"] == ["shop", "amount"]
    assert features["encodings"][-1]["common"]["value"] == "passed"
    assert "absent_weight" in next(
        entry for entry in features["encodings"] if entry["field"] == "tip"
    )
    text = re.sub(r"time_zone = .*?true", 'time_zone = "-05:00 US"', text)
    shop_keys = f"hashes = 3, quantiles = {list(range(29))},"
    text = text.replace('{field = "shop",', '{field = "shop", ' + shop_keys)
    # Small enough to replay in Python, and for inputs to collide.
    text = re.sub(r"linear_inputs = \d+", "linear_inputs = 100", text)
    (directory / "model.toml").write_text(re.sub(r"neurons = \d+", "neurons = 300", text))
    return directory / "model.toml"


@pytest.fixture
def cluster(request, directory, model_file):
    cluster = Cluster(directory / request.node.name)
    cluster.start(model=model_file, servers=2, replicas=1, port=0, threads=1)
    yield cluster
    cluster.stop()


def test_scores_and_digest_follow_the_documented_arithmetic(cluster, directory):
    cluster.run_client("export", directory / "export")
    model, gateway, generator = (
        ExactModel(directory / "export"),
        cluster.get_gateway(),
        random.Random(2),
    )
    labels = []
    for sequence, row_count in enumerate([1, 20, 50, 100, 3, 100]):
        content = generate_content(generator, row_count)
        evaluations = [model.evaluate_row(inputs) for inputs in model.encode_rows(content)]
        batch = {"transactions": content.rows, "labels": content.labels, "return_scores": True}
        reply = gateway.train_batch(batch | {"producer_id": "ledger", "sequence": sequence})
        assert [*map(round_to_float32, reply["scores"])] == [row.score for row in evaluations]
        model.apply_step(evaluations, content.labels)
        labels += content.labels
    assert gateway.get_model_state() == (model.get_digest(), len(labels))
    # An empty transaction sets the input of an absent field, so only empty inputs give the prior.
    (inputs,) = model.encode_rows(Content("transactions", [{}], [0], is_valid=True))
    (score,) = gateway.score_rows([{}], min_version=reply["version"])["scores"]
    assert round_to_float32(score) == model.evaluate_row(inputs).score
    request = {"inputs": [{"indices": [], "values": []}], "min_version": reply["version"]}
    (empty_row_score,) = gateway.fetch_json("/v1/score", request)["scores"]
    assert empty_row_score == pytest.approx((sum(labels) + 0.5) / (len(labels) + 1))


def test_generated_and_file_traffic_verify(cluster, directory):
    rates = {"score_rate": 20, "train_rate": 200, "duration": 1}
    cluster.run_bench(**rates)
    cluster.run_bench(**rates, seed=2, rows=directory / "rows.csv", label="label")
    cluster.verify_histories()


def test_an_invalid_timestamp_applies_nothing(cluster, directory):
    path = directory / "invalid.csv"
    path.write_text("time,label\n" + "2024-03-31,0\nN/A,1\n" * 200 + "31/03/2024,0\n")
    result = cluster.run_client("train", path, label="label", check=False)
    assert 'line 402: column "time": a timestamp must be' in result.stderr
    gateway = cluster.get_gateway()
    assert gateway.get_status()["applied_rows"] == 0
    response = gateway.send_request("/v1/score", {"transactions": [{"time": "31/03/2024"}]})
    assert response.status_code == 400
