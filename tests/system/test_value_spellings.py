"""Distinct values stay distinct, and the spellings of one value are equal."""

import random
import tomllib

import pytest
from harness.processes import run_neurocut
from harness.tables import write_table

PAIRS = {"version": ("1.10", "1.1"), "authentication": ("None", "")}
USUAL_VALUES = {"version": "2.5", "authentication": "pin"}
TIMED_MODEL = '[features]\ntimestamps = ["time"]\n[network]\nneurons = 5_000\n'


def make_rows(risky_rate):
    generator = random.Random(1)
    rows = []
    for _ in range(3000):
        row = {
            field: generator.choices([*pair, USUAL_VALUES[field]], [1, 4, 15])[0]
            for field, pair in PAIRS.items()
        }
        is_risky = any(row[field] == pair[0] for field, pair in PAIRS.items())
        rows.append(row | {"fraud": int(generator.random() < (risky_rate if is_risky else 0.05))})
    return rows


def test_a_draft_keeps_spellings_apart_if_their_labels_differ(start_cluster, tmp_path):
    path = write_table(tmp_path / "rows.csv", make_rows(0.05))
    assert "verbatim" not in run_neurocut("draft", path, label="fraud").stdout

    model = tmp_path / "drafted.toml"
    model.write_text(run_neurocut("draft", write_table(path, make_rows(0.8)), label="fraud").stdout)
    cluster = start_cluster(model=model, servers=1)
    cluster.run_client("train", path, label="fraud")
    cluster.run_client("export", tmp_path / "export")
    copy = start_cluster(model=tmp_path / "export", servers=1)
    for gateway in cluster.get_gateway(), copy.get_gateway():
        for field, pair in PAIRS.items():
            rows = [USUAL_VALUES | {field: value} for value in pair]
            risky_score, other_score = gateway.score_rows(rows)["scores"]
            assert risky_score > 3 * other_score


@pytest.mark.parametrize("field", PAIRS)
def test_train_refuses_values_that_the_model_merges(start_cluster, tmp_path, field):
    path = write_table(tmp_path / "rows.csv", make_rows(0.8))
    model = tmp_path / "written.toml"
    text = f'[network]\nneurons = 5_000\n[features]\ncategorical = ["{field}"]\n'
    model.write_text(text)
    cluster = start_cluster(model=model, servers=1)
    result = cluster.run_client("train", path, label="fraud", check=False)
    assert result.returncode == 1
    assert f'"{PAIRS[field][0]}"' in result.stderr.splitlines()[-1]
    result = cluster.run_client("train", path, label="fraud", merge_spellings=True)
    assert "Applied 3000 rows" in result.stdout

    model.write_text(text + f'verbatim = ["{field}"]\n')
    start_cluster(model=model, servers=1).run_client("train", path, label="fraud")


def test_a_unix_time_may_have_float_notation(start_cluster, tmp_path):
    model = tmp_path / "timed.toml"
    model.write_text(TIMED_MODEL)
    cluster = start_cluster(model=model, servers=1)
    gateway = cluster.get_gateway()
    generator = random.Random(1)
    seconds = [1_711_936_800 + 60 * generator.randrange(100_000) for _ in range(200)]
    rows = [{"time": second, "fraud": index % 2} for index, second in enumerate(seconds)]
    cluster.run_client("train", write_table(tmp_path / "rows.csv", rows), label="fraud")
    path = write_table(tmp_path / "rows.csv", [row | {"time": row["time"] * 1e9} for row in rows])
    assert "Skipped 200 rows" in cluster.run_client("train", path, label="fraud").stdout
    assert tomllib.loads(run_neurocut("draft", path, label="fraud").stdout)["features"][
        "timestamps"
    ]

    times = [1_711_936_800, 1.7119368e18, "1.711937e+12"]
    (score,) = set(gateway.score_rows([{"time": time} for time in times])["scores"])
    tensor = {"name": "time", "shape": [1], "datatype": "FP64", "data": [1.7119368e18]}
    reply = gateway.fetch_json("/v2/models/fraud/infer", {"inputs": [tensor]})
    assert reply["outputs"][0]["data"] == [score]
    for time in "1.71194E+12", "1.71194e+09", "2024-03-31T10:99":
        body = {"transactions": [{"time": time}]}
        assert gateway.send_until_decided("/v1/score", body).status_code == 400
