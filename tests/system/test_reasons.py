"""The reasons of a score (docs/audit.md), through every interface."""

import csv
import json
from array import array
from pathlib import Path

import pytest
from harness.processes import run_neurocut
from harness.workload import BENCH_MODEL, make_batch, make_transactions
from neurocut import Client
from test_standard_clients import requires_standard_clients, run_program

FIELDS = ["customer", "terminal", "amount"]
QUANTILES = f"quantiles = {list(range(2, 60, 2))}"
# Crosses and the input of an absent field make a variant more than a subset of the row's inputs.
MODEL = """
[features]
categorical = ["customer", "terminal"]
numeric = ["amount"]
linear_inputs = 500
encodings = [{field = "amount", QUANTILES, absent_weight = 1}]
crosses = [{fields = ["terminal", "amount"]}, {fields = ["customer", "terminal"]}]

[network]
neurons = 5_000
seed = 1

[guards]
required_fields = ["terminal"]
""".replace("QUANTILES", QUANTILES)
ROWS = [*make_transactions("reasons", 100), {"terminal": "t0", "customer": "nan"}]


def round_to_float32(value):
    return array("f", [float(value)])[0]


def convert_reasons(rows):
    return [
        [(reason["field"], round_to_float32(reason["contribution"])) for reason in row]
        for row in rows
    ]


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "model.toml").write_text(MODEL)
    cluster = start_cluster(model=tmp_path / "model.toml", servers=2)
    cluster.run_client("archive", tmp_path / "archive")
    for sequence in range(5):
        cluster.get_gateway().train_batch(make_batch(sequence, 200))
    return cluster


def test_reasons_equal_the_archive_and_the_scores_without_each_field(cluster, tmp_path):
    gateway = cluster.get_gateway()
    reply = gateway.score_rows(ROWS, explain=2)
    assert reply["logits"] == gateway.score_rows(ROWS)["logits"]
    reasons = convert_reasons(reply["reasons"])
    error = gateway.send_request("/v1/score", {"transactions": [ROWS[0], {}], "explain": 1})
    assert "row 1: the required field" in error.text

    cluster.run_client("guards", "suspend")
    expected = [[] for _ in ROWS]
    for field in FIELDS:
        logits = gateway.score_rows([row | {field: None} for row in ROWS])["logits"]
        for index, row in enumerate(ROWS):
            difference = round_to_float32(reply["logits"][index]) - round_to_float32(logits[index])
            if row.get(field, "nan") != "nan":
                expected[index].append((field, round_to_float32(difference)))
    # No transaction lacks both inputs of the amount, so only an empty row's variant can be sent.
    empty_reply = gateway.score_rows([{}], explain=3)
    body = {"inputs": [{"indices": [], "values": []}]}
    logits = [*empty_reply["logits"], *gateway.fetch_json("/v1/score", body)["logits"]]
    difference = round_to_float32(round_to_float32(logits[0]) - round_to_float32(logits[1]))
    assert convert_reasons(empty_reply["reasons"]) == [[("amount", difference)]]
    expected[-1].append(("amount", dict(reasons[-1])["amount"]))
    assert reasons == [sorted(row, key=lambda reason: -reason[1])[:2] for row in expected]
    assert all(
        found[0][0] == "terminal" and found[0][1] > 0
        for row, found in zip(ROWS, reasons, strict=True)
        if row["terminal"] == "t0"
    )

    path = tmp_path / "rows.jsonl"
    path.write_text("".join(f"{json.dumps(row)}\n" for row in ROWS))
    cluster.run_client("archive", tmp_path / "archive")
    output = run_neurocut("score", path, archive=tmp_path / "archive", at_version=reply["version"])
    for record, row in zip(csv.DictReader(output.stdout.splitlines()), expected, strict=True):
        archived = {field: round_to_float32(record[f"contribution_{field}"]) for field in FIELDS}
        assert archived == dict.fromkeys(FIELDS, 0) | dict(row)

    records = csv.DictReader(cluster.run_client("score", path, explain=2).stdout.splitlines())
    assert reasons == [
        [
            (record[f"reason_{rank}"], round_to_float32(record[f"contribution_{rank}"]))
            for rank in (1, 2)
            if record[f"reason_{rank}"]
        ]
        for record in records
    ]
    with Client(gateway.url) as client:
        assert client.score_rows(ROWS).reasons is None
        batches = list(client.score_in_batches(ROWS, batch_rows=200, explain=2))
    assert [len(batch.scores) for batch in batches] == [50, 50, 1]
    assert reasons == convert_reasons(map(vars, row) for batch in batches for row in batch.reasons)


@requires_standard_clients
def test_tritonclient_gets_the_reasons_of_the_http_interface(cluster):
    gateway = cluster.get_gateway()
    reasons = convert_reasons(gateway.score_rows(ROWS, explain=2)["reasons"])
    padded = [[*row, ("", 0)][:2] for row in reasons]
    expected = [[[reason[part] for reason in row] for row in padded] for part in (0, 1)]
    columns = {field: ["object", [str(row.get(field, "")) for row in ROWS]] for field in FIELDS}
    task = {"address": gateway.url.partition("://")[2], "columns": columns, "explain": 2}
    driver = Path(__file__).parent / "harness/triton_columns.py"
    result = run_program("python", driver, request=task)
    assert result.returncode == 0, result.stderr
    assert list(json.loads(result.stdout).values()) == [expected] * 3

    tensor = {"name": "terminal", "datatype": "BYTES", "shape": [1], "data": ["t0"]}
    request = {"inputs": [tensor], "outputs": [{"name": "reason_field"}]}
    path = "/v2/models/fraud/infer"
    assert "needs the parameter explain" in gateway.send_request(path, request).text
    outputs = gateway.fetch_json(path, request | {"parameters": {"explain": 9}})["outputs"]
    assert (outputs[0]["shape"], outputs[0]["data"]) == ([1, 3], ["terminal", "amount", ""])


def test_variant_over_the_work_limit_gives_no_reason_and_no_error(start_cluster, tmp_path):
    # Only an input with connections counts, and an absent amount has one.
    model = MODEL.replace(QUANTILES, "weight = 0")
    model = model.replace("seed = 1", "layer_shares = [1]\nmax_visits_per_row = 40")
    (tmp_path / "model.toml").write_text(model)
    gateway = start_cluster(model=tmp_path / "model.toml", servers=1).get_gateway()
    body = {"transactions": [{"terminal": "t0"}]}
    assert gateway.send_until_decided("/v1/score", body).status_code == 413
    (reasons,) = gateway.score_rows([{"terminal": "t0", "amount": 1}], explain=3)["reasons"]
    assert [reason["field"] for reason in reasons] == ["terminal"]


def test_bench_explains_a_share_of_its_scores(start_cluster, tmp_path):
    (tmp_path / "model.toml").write_text(BENCH_MODEL + "fan_out = 10\n")
    cluster = start_cluster(model=tmp_path / "model.toml", servers=2)
    options = {"score_rate": 50, "train_rate": 100, "explain_share": 0.2, "json": "-"}
    report = json.loads(cluster.run_bench(duration=1, **options).stdout)
    assert report["explain_share"] == 0.2
    assert "invalid_reply" not in json.dumps(report)
    cluster.verify_histories()
