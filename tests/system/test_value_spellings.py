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
    if field == "version":
        model.write_text(text + 'decimal = ["version"]\n')
        cluster = start_cluster(model=model, servers=1)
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
    rows = [
        {"id": index, "time": second, "fraud": index % 2} for index, second in enumerate(seconds)
    ]
    cluster.run_client(
        "train", write_table(tmp_path / "rows.csv", rows), label="fraud", id_column="id"
    )
    path = write_table(tmp_path / "rows.csv", [row | {"time": row["time"] * 1e9} for row in rows])
    result = cluster.run_client("train", path, label="fraud", exact_times=True, check=False)
    assert "Skipped 200 rows" in result.stdout
    assert tomllib.loads(run_neurocut("draft", path, label="fraud").stdout)["features"][
        "timestamps"
    ]

    times = [1_711_936_800, 1.7119368e18, "1.711937000e+12"]
    (score,) = set(gateway.score_rows([{"time": time} for time in times])["scores"])
    tensor = {"name": "time", "shape": [1], "datatype": "FP64", "data": [1.7119368e18]}
    reply = gateway.fetch_json("/v2/models/fraud/infer", {"inputs": [tensor]})
    assert reply["outputs"][0]["data"] == [score]
    for time in "1.71194E+12", "1.71194e+09", "1.711944e+09", "1.71194E9", "2024-03-31T10:99":
        body = {"transactions": [{"time": time}]}
        assert gateway.send_until_decided("/v1/score", body).status_code == 400


def test_a_column_of_rounded_unix_times_is_refused(start_cluster, tmp_path):
    model = tmp_path / "timed.toml"
    model.write_text(TIMED_MODEL)
    cluster = start_cluster(model=model, servers=1)
    for exponent in "E9", "e+18":
        rows = [{"time": significand + exponent} for significand in ("1.711940001", "1.71194")]
        path = write_table(tmp_path / "rows.csv", rows)
        result = cluster.run_client("score", path, check=False)
        assert (result.returncode, "--exact-times" in result.stderr) == (1, True)
        assert len(cluster.run_client("score", path, exact_times=True).stdout.splitlines()) == 3


def test_a_single_rounded_unix_time_is_refused(start_cluster, tmp_path):
    model = tmp_path / "timed.toml"
    model.write_text(TIMED_MODEL)
    gateway = start_cluster(model=model, servers=1).get_gateway()
    body = {"transactions": [{"time": f"{1_711_944_000e9:g}"}]}
    assert gateway.send_until_decided("/v1/score", body).status_code == 400


def test_versions_in_http_batches_are_refused(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    rows = [{"terminal": version} for version in PAIRS["version"]]
    batch = {"producer_id": "feed", "sequence": 0, "transactions": rows, "labels": [1, 0]}
    response = gateway.send_until_decided("/v1/train", batch)
    assert (response.status_code, "features.verbatim" in response.text) == (400, True)
    tensor = {"name": "terminal", "shape": [1], "datatype": "BYTES", "data": ["1.10"]}
    response = gateway.send_until_decided("/v2/models/fraud/infer", {"inputs": [tensor]})
    assert (response.status_code, "features.verbatim" in response.text) == (400, True)


def test_booleans_of_postgresql_get_one_score_in_both_formats(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    rows = [{"terminal": value} for value in ("t", "f", True, False)]
    batch = {"producer_id": "feed", "sequence": 0, "transactions": rows[:2], "labels": [1, 0]}
    logits = gateway.score_rows(rows, min_version=gateway.train_batch(batch)["version"])["logits"]
    assert logits[0] == logits[2] != logits[1] == logits[3]


def test_files_have_more_absent_markers_than_requests(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    status_codes = {"": 200, "NaT": 200, "NULL": 200, "NA": 400, "n/a": 400, "#N/A": 400}
    rows = [{"customer": "c1", "amount": marker} for marker in status_codes]
    output = cluster.run_client("score", write_table(tmp_path / "rows.csv", rows)).stdout
    assert len({line.split(",")[0] for line in output.splitlines()[1:]}) == 1
    for row in rows:
        response = cluster.get_gateway().send_until_decided("/v1/score", {"transactions": [row]})
        assert response.status_code == status_codes[row["amount"]]
