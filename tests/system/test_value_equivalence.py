"""A value has one meaning through every interface, however pandas holds and writes it."""

import json
import random
import unicodedata
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from neurocut import Client, NeurocutError, Producer
from test_standard_clients import requires_standard_clients, round_to_float32, run_program

ROW_COUNT = 60
# For each field: its values, and the dtypes that hold them and a missing value exactly.
FIELDS = {
    "customer": ([0, -7, 1002, 10**6, 2**24 - 1], ["float64", "float32", "Int32", "Float32"]),
    "card": ([4 * 10**15, 4532015112830366, 2**53 - 1], ["float64", "Int64", "object", "category"]),
    "device": ([2**63 - 1, 2**63 - 2], ["Int64", "object"]),
    "is_online": ([True, False], ["object", "boolean", "category"]),
    "tax_rate": ([0.1, 0.00001, 7.25, 19.0], ["float64", "float32", "Float64", "Float32"]),
    "shop": (["NA ", "007", "7", "12e45678", 'é, "x"'], ["object", "string", "category"]),
    "amount": ([0.0, 12.5, 16.0, 99.99, -3.0], ["float64", "float32", "object", "Float64"]),
}
# Four seeds give each field each of its dtypes.
SEEDS = range(4)
MODEL = f"""
[features]
categorical = {list(FIELDS)[:-1]}
numeric = ["amount"]

[network]
neurons = 5_000
"""


def generate_table(seed):
    """Returns rows of plain values that omit the missing ones, and the same rows as a frame."""
    generator = random.Random(seed)
    rows = [
        {
            name: generator.choice(values)
            for name, (values, _) in FIELDS.items()
            if generator.random() < 0.8
        }
        for _ in range(ROW_COUNT)
    ]
    columns = {
        name: pd.Series([row.get(name) for row in rows], dtype=dtypes[seed % len(dtypes)])
        for name, (_, dtypes) in FIELDS.items()
    }
    return rows, pd.DataFrame(columns)


def write_files(frame, directory):
    paths = [directory / name for name in ("default.csv", "nan.csv", "rows.jsonl", "nfd.csv")]
    frame.to_csv(paths[0], index=False)
    frame.astype(str).to_csv(paths[1], index=False)
    # to_json widens float32 and then prints 10 decimals, which turns 0.1 into 0.1000000015.
    frame.to_json(paths[2], orient="records", lines=True, double_precision=6)
    paths[3].write_text(unicodedata.normalize("NFD", paths[0].read_text()))
    return paths


def score_tensors(gateway, frame):
    columns = {}
    for name, column in frame.items():
        array = column.to_numpy()
        columns[name] = [str(array.dtype), [str(v) if v is pd.NA else v for v in array.tolist()]]
    task = {"address": gateway.url.partition("://")[2], "columns": columns}
    driver = Path(__file__).parent / "harness/triton_columns.py"
    result = run_program("python", driver, request=task)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.fixture
def start_table_cluster(start_cluster, tmp_path):
    def start_new_cluster(model_text=MODEL):
        (tmp_path / "table.toml").write_text(model_text)
        return start_cluster(model=tmp_path / "table.toml", servers=1)

    return start_new_cluster


def test_files_http_and_python_client_give_equal_scores(start_table_cluster, tmp_path):
    cluster = start_table_cluster()
    gateway, client = cluster.get_gateway(), Client(cluster.list_urls())
    single_values = [{name: value} for name, (values, _) in FIELDS.items() for value in values]
    assert len(set(gateway.score_rows([{}, *single_values])["logits"])) == len(single_values) + 1
    for seed in SEEDS:
        rows, frame = generate_table(seed)
        expected = gateway.score_rows(rows)["scores"]
        assert client.score_rows(frame).scores == expected, seed
        assert gateway.score_rows(frame.astype(str).to_dict("records"))["scores"] == expected, seed
        for path in write_files(frame, tmp_path):
            lines = cluster.run_client("score", path).stdout.splitlines()[1:]
            assert [float(line.split(",")[0]) for line in lines] == expected, (seed, path.name)


@requires_standard_clients
def test_tensors_give_the_scores_of_http(start_table_cluster):
    gateway = start_table_cluster().get_gateway()
    for seed in SEEDS:
        rows, frame = generate_table(seed)
        # Otherwise to_numpy widens a Float32 column into float64 objects.
        frame = frame.astype({name: "float32" for name in frame if frame[name].dtype == "Float32"})
        expected = round_to_float32(gateway.score_rows(rows)["logits"])
        for protocol, logits in score_tensors(gateway, frame).items():
            assert logits == expected, (seed, protocol)
    for dtype, card in ("float64", 2**53 + 1), ("float32", 2**24 + 1):
        frame = pd.DataFrame({"card": [card, None]}, dtype=dtype)
        for protocol, message in score_tensors(gateway, frame).items():
            assert "lost digits" in message, (dtype, protocol)


@requires_standard_clients
def test_text_of_a_missing_object_is_refused_in_a_verbatim_tensor(start_table_cluster):
    model_text = MODEL.replace("[features]", '[features]\nverbatim = ["shop"]')
    gateway = start_table_cluster(model_text).get_gateway()
    for missing_value in None, np.nan, pd.NA:
        frame = pd.DataFrame({"shop": ["1.10", missing_value]})
        for protocol, message in score_tensors(gateway, frame).items():
            assert "may be a missing value" in message, (missing_value, protocol)
    frame = pd.DataFrame({"shop": ["1.10", "", "null"]})
    expected = gateway.score_rows([{"shop": "1.10"}, {}, {"shop": "null"}])["logits"]
    for protocol, logits in score_tensors(gateway, frame).items():
        assert logits == round_to_float32(expected), protocol


@pytest.mark.parametrize("name", ["shop", "app_version"])
def test_float_with_a_fraction_is_refused_as_a_version(start_table_cluster, name):
    cluster = start_table_cluster(MODEL.replace("[features]", '[features]\nversions = ["shop"]'))
    cluster.run_client("fields", "add", "app_version", categorical=True)
    gateway = cluster.get_gateway()
    expected = gateway.score_rows([{name: "2.0"}])["logits"]
    with Client(cluster.list_urls()) as client:
        for datatype, dtype in ("FP32", "float32"), ("FP64", "float64"):
            with pytest.raises(NeurocutError, match=r"both versions 2\.1 and 2\.10"):
                client.score_rows(pd.DataFrame({name: [2.0, None, 2.10]}, dtype=dtype))
            with pytest.raises(NeurocutError, match=r"both versions 2\.1 and 2\.10"):
                client.score_rows({name: np.dtype(dtype).type(2.10)})
            whole_versions = pd.DataFrame({name: [2.0, None]}, dtype=dtype)
            assert client.score_rows(whole_versions).logits[0] == expected[0]
            for value, status_code in (2.10, 400), (2.0, 200):
                tensor = {"name": name, "datatype": datatype, "shape": [1], "data": [value]}
                response = gateway.send_until_decided(
                    "/v2/models/fraud/infer", {"inputs": [tensor]}
                )
                assert response.status_code == status_code, response.text


def test_training_from_a_file_equals_training_from_its_frame(start_table_cluster, tmp_path):
    _, frame = generate_table(0)
    labels = [index % 3 == 0 for index in range(ROW_COUNT)]
    file_cluster, frame_cluster = start_table_cluster(), start_table_cluster()
    csv_file = write_files(frame.assign(fraud=labels), tmp_path)[0]
    file_cluster.run_client("train", csv_file, label="fraud")
    Producer(Client(frame_cluster.list_urls()), "frame").send_batch(frame, labels)
    expected = file_cluster.get_gateway().get_model_state()
    assert frame_cluster.get_gateway().get_model_state() == expected


def test_id_with_lost_digits_is_an_error(start_table_cluster, tmp_path):
    cluster = start_table_cluster()
    client = Client(cluster.list_urls())
    for card in 2**53 + 1, 1234567890123456789:
        frame = pd.DataFrame({"card": [card, None], "amount": [1, 2]})
        with pytest.raises(NeurocutError, match=r'"card".*lost digits'):
            client.score_rows(frame)
        for path in write_files(frame, tmp_path):
            result = cluster.run_client("score", path, check=False)
            assert result.returncode > 0
            assert "lost digits" in result.stderr, path.name
    narrow_column = np.float32([2**24 + 1])
    with pytest.raises(NeurocutError, match=r'"card".*lost digits'):
        client.score_rows(pd.DataFrame({"card": narrow_column}))
    expected = client.score_rows({"amount": 2**24}).scores
    assert client.score_rows(pd.DataFrame({"amount": narrow_column})).scores == expected


def test_first_defaults_version_keeps_spellings_distinct(start_table_cluster):
    client = Client(start_table_cluster("defaults.version = 1\n" + MODEL).list_urls())
    values = ["1002", "1002.0", "True", "true", "nan", None, 0.1, np.float32(0.1)]
    values += ["é", "e\u0301", "é "]
    assert len(set(client.score_rows([{"shop": value} for value in values]).logits)) == len(values)
