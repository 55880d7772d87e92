"""The limits on runs of one label, and required fields, on real clusters."""

import http.client
import json
import random
import re
import socket
import time
import tomllib
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.grpc_call import call_grpc_method
from harness.processes import run_neurocut, wait_until
from harness.workload import PAYMENT_MODEL, make_batch, make_transactions
from neurocut import Client, NeurocutError, Producer

GUARDS = """
[guards]
max_negative_run = 500
max_positive_run = 100
required_fields = ["customer", "amount"]
"""
WHOLE_ROW = {"customer": "c1", "amount": 5}


@pytest.fixture
def guarded_model(tmp_path):
    path = tmp_path / "guarded.toml"
    path.write_text(PAYMENT_MODEL + GUARDS)
    return path


def make_run(producer_id, sequence, label, row_count):
    return make_batch(sequence, row_count, producer_id) | {"labels": [label] * row_count}


def get_run(gateway):
    guards = gateway.fetch_json("/v1/guards")
    return guards["run_label"], guards["run_rows"]


def assert_batch_is_refused(gateway, batch):
    expected = gateway.get_model_state()
    response = gateway.send_until_decided("/v1/train", batch)
    assert (response.status_code, response.body["error"]["code"]) == (409, "label_run_exceeded")
    assert "neurocut guards set --max-positive-run 0" in response.body["error"]["message"]
    assert gateway.get_model_state() == expected


def get_score_error(gateway, *rows):
    """Returns None if the rows are scored."""
    response = gateway.send_until_decided("/v1/score", {"transactions": rows})
    assert response.status_code in (200, 400), response
    return response.body.get("error", {}).get("message")


def test_guards_survive_takeover_restart_rollback_and_export(
    start_cluster, guarded_model, tmp_path
):
    cluster = start_cluster(model=guarded_model, servers=1)
    gateway = cluster.get_gateway()
    gateway.train_batch(make_run("first", 0, 1, 60))
    snapshot_version = re.search(r"version (\d+)", cluster.run_client("snapshot", "create").stdout)[
        1
    ]
    cluster.run_client("guards", "set", max_positive_run=80)
    cluster.run_client("guards", "suspend", field="amount")
    excess_batch = make_run("second", 0, 1, 21)

    def assert_guards_hold(gateway):
        assert get_run(gateway) == (1, 60)
        assert_batch_is_refused(gateway, excess_batch)
        assert gateway.train_batch(make_run("first", 0, 1, 60))["duplicate"]
        assert get_score_error(gateway, {"customer": "c1"}) is None
        assert '"customer"' in get_score_error(gateway, {"amount": 5})

    cluster.kill_node(wait_until(lambda: gateway.get_status().get("coordinator"), "a coordinator"))
    assert_guards_hold(gateway)
    gateway.train_batch(make_run("settled", 0, 0, 7))
    cluster.kill_all_processes()
    cluster.start()
    gateway = cluster.get_gateway()
    assert get_run(gateway) == (0, 7)
    cluster.run_client("rollback", to_version=snapshot_version)
    assert_guards_hold(gateway)

    cluster.run_client("export", tmp_path / "export")
    settings = tomllib.loads((tmp_path / "export/model.toml").read_text())
    assert settings["guards"]["max_positive_run"] == 80
    copy = start_cluster(model=tmp_path / "export", servers=1)
    gateway = copy.get_gateway()
    assert_guards_hold(gateway)
    copy.run_client("guards", "restore")
    assert '"amount"' in get_score_error(gateway, {"customer": "c1"})
    output = copy.run_client("guards", "set", max_positive_run=0).stdout
    assert "positive rows: none (in the model: 80)" in output
    gateway.train_batch(excess_batch)
    assert "limit on consecutive positive rows is lifted" in copy.run_client("status").stdout
    assert 'neurocut_label_run_rows{label="positive"} 81' in gateway.send_request("/metrics").text


def test_concurrent_feeds_of_one_label_each_pass(start_cluster, guarded_model):
    gateway = start_cluster(model=guarded_model, servers=1).get_gateway()

    def send_feed(label, row_count):
        for sequence in range(20):
            gateway.train_batch(make_run(f"feed-{label}", sequence, label, row_count))

    # Two batches in a row exceed either limit, so the feeds must take turns.
    with ThreadPoolExecutor() as executor:
        list(executor.map(send_feed, (0, 1), (400, 100)))
    assert gateway.get_model_state()[1] == 20 * 500


def test_train_applies_no_row_of_a_period_that_is_split_by_label(start_cluster, tmp_path):
    generator = random.Random(1)
    rows = [
        row | {"id": index, "fraud": int(generator.random() < 0.1)}
        for index, row in enumerate(make_transactions(1, 6000))
    ]

    def write_rows(name, file_rows):
        path = tmp_path / f"{name}.jsonl"
        path.write_text("".join(f"{json.dumps(row)}\n" for row in file_rows))
        return path

    history_path, period_rows = write_rows("history", rows[:3000]), rows[3000:]
    (tmp_path / "model.toml").write_text(run_neurocut("draft", history_path, label="fraud").stdout)
    cluster = start_cluster(model=tmp_path / "model.toml", servers=1, secure=True)
    options = {"right": "train", "label": "fraud", "id_column": "id"}
    cluster.run_client("train", history_path, **options)
    for label, name in enumerate(["negative", "positive"]):
        path = write_rows(name, [row for row in period_rows if row["fraud"] == label])
        result = cluster.run_client("train", path, keep_order=True, check=False, **options)
        assert result.returncode == 1
        assert f"neurocut guards set --max-{name}-run 0" in result.stderr
        assert cluster.get_gateway().get_model_state()[1] == 3000
    cluster.run_client("train", write_rows("period", period_rows), **options)
    assert cluster.get_gateway().get_model_state()[1] == 6000


def test_work_check_of_train_takes_rows_without_a_required_field(start_cluster, tmp_path):
    """Only a lowered max_visits_per_row makes `train` score its rows first."""
    model_path, path = tmp_path / "model.toml", tmp_path / "rows.jsonl"
    rows = [{"terminal": f"t{index}", "fraud": index % 2} for index in range(20)]
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))

    model_path.write_text(PAYMENT_MODEL + "max_visits_per_row = 90_000\n" + GUARDS)
    cluster = start_cluster(model=model_path, servers=1)
    cluster.run_client("train", path, label="fraud")
    assert cluster.get_gateway().get_model_state()[1] == len(rows)

    model_path.write_text(PAYMENT_MODEL + "max_visits_per_row = 1\n" + GUARDS)
    cluster = start_cluster(model=model_path, servers=1)
    error = cluster.run_client("train", path, label="fraud", check=False).stderr
    assert "line 1: " in error
    assert "max_visits_per_row" in error


def encode_field(number, payload):
    """A length-delimited protobuf field of under 128 bytes."""
    return bytes([number << 3 | 2, len(payload)]) + payload


def test_every_interface_refuses_an_absent_required_field(start_cluster, guarded_model, tmp_path):
    cluster = start_cluster(model=guarded_model, servers=1, secure=True)
    gateway = cluster.get_gateway(right="score")
    assert get_score_error(gateway, WHOLE_ROW, WHOLE_ROW | {"terminal": None}) is None
    for name in WHOLE_ROW:
        for value in (None, "", "nan"):
            error = get_score_error(gateway, WHOLE_ROW, WHOLE_ROW | {name: value})
            assert f'row 1: the required field "{name}"' in error

    model_name = "fraud"
    tensor = {"name": "customer", "datatype": "BYTES", "shape": [1], "data": ["c1"]}
    grpc_tensor = encode_field(1, b"customer") + encode_field(2, b"BYTES") + encode_field(3, b"\1")
    grpc_tensor += encode_field(5, encode_field(8, b"c1"))
    grpc_request = encode_field(1, model_name.encode()) + encode_field(5, grpc_tensor)
    table_path = tmp_path / "rows.jsonl"
    table_path.write_text(f"{json.dumps(WHOLE_ROW)}\n{json.dumps({'customer': 'c1'})}\n")
    client = Client(gateway.url, token=gateway.token, ca_file=gateway.ca_file)

    def list_outcomes():
        try:
            python_code = client.score_rows([{"customer": "c1"}]) and None
        except NeurocutError as error:
            python_code = error.code
        result = cluster.run_client("score", table_path, right="score", check=False)
        infer_path = f"/v2/models/{model_name}/infer"
        return [
            gateway.send_until_decided(infer_path, {"inputs": [tensor]}).status_code,
            call_grpc_method(gateway, "inference.GRPCInferenceService/ModelInfer", grpc_request)[0],
            python_code,
            result.returncode,
            'line 2: the required field "amount"' in result.stderr,
        ]

    with client:
        assert list_outcomes() == [400, 3, "invalid_argument", 1, True]
        cluster.run_client("guards", "suspend")
        assert list_outcomes() == [200, 0, None, 0, False]
        assert client.get_guards()["suspended_fields"] == ["customer", "amount"]
        cluster.run_client("guards", "restore", field="amount")
        assert list_outcomes() == [400, 3, "invalid_argument", 1, True]
    assert get_score_error(gateway, {"amount": 5}) is None


def test_training_accepts_absent_fields_and_a_producer_outlasts_a_refusal(
    start_cluster, guarded_model
):
    with Client(start_cluster(model=guarded_model, servers=1).get_gateway().url) as client:
        producer = Producer(client, "ledger")
        with pytest.raises(NeurocutError) as raised:
            producer.send_batch([WHOLE_ROW] * 101, [1] * 101)
        assert (raised.value.code, raised.value.may_be_applied) == ("label_run_exceeded", False)
        assert producer.send_batch([{"customer": "c1"}, {}], [0, 1]).sequence == 0


def test_limits_can_be_set_on_a_model_without_guards(start_cluster):
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()
    gateway.train_batch(make_run("ledger", 0, 1, 200))
    for index, (body, message) in enumerate(
        [
            ({"action": "set_run_limits"}, "neither max_negative_run nor"),
            ({"action": "set_run_limits", "max_negative_run": -1}, "must be an integer"),
            ({"action": "set_run_limits", "max_negative_run": 2**63}, "expected at most"),
            ({"action": "set_run_limits", "field": "amount"}, "takes no field"),
            ({"action": "suspend_required_fields"}, "no guards.required_fields"),
            ({"action": "suspend_required_fields", "field": ""}, "field must have"),
        ]
    ):
        action = body | {"request_id": str(index), "seen_version": gateway.get_status()["version"]}
        response = gateway.send_until_decided("/v1/admin/actions", action)
        assert response.status_code == 400, (body, response)
        assert message in response.body["error"]["message"]
    cluster.run_client("guards", "set", max_positive_run=150)
    assert_batch_is_refused(gateway, make_run("ledger", 1, 1, 1))
    assert (
        "the last 200 rows were positive; the limit is 150" in cluster.run_client("status").stdout
    )
    gateway.train_batch(make_run("ledger", 1, 0, 1))


def test_batch_over_the_work_limit_does_not_end_a_run_for_its_step(start_cluster, tmp_path):
    path = tmp_path / "model.toml"
    path.write_text(
        "[network]\nneurons = 4000\nfan_out = 12\nmax_visits_per_row = 3000\ninputs_per_row = 4\n"
        "[guards]\nmax_positive_run = 150\n"
    )
    gateway = start_cluster(model=path, servers=1).get_gateway()
    small_rows = [{"indices": [index], "values": [1]} for index in range(100)]
    large_row = {"indices": list(range(500)), "values": [1] * 500}
    requests = b""
    for index, label in enumerate([1, 0] * 4):
        # Batches of equal size keep their order in the queue.
        rows = small_rows if label else [*small_rows[1:], large_row]
        batch = {"producer_id": str(index), "sequence": 0, "inputs": rows}
        body = json.dumps(batch | {"labels": [label] * len(rows)})
        header = f"POST /v1/train HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}"
        requests += f"{header}\r\n\r\n{body}".encode()
    address = urllib.parse.urlsplit(gateway.url)
    status_codes = []
    with socket.create_connection((address.hostname, address.port)) as connection:
        connection.sendall(requests)  # Pipelined, so that the batches share a step.
        with connection.makefile("rb") as reader:
            for _ in range(8):
                status_codes.append(int(reader.readline().split()[1]))
                reader.read(int(http.client.parse_headers(reader)["Content-Length"]))
    assert 200 not in status_codes[1::2]
    assert get_run(gateway) in [(0, 0), (1, 100)], status_codes


def test_complete_resend_does_not_get_the_refusal_of_its_held_original(
    start_cluster, guarded_model
):
    gateway = start_cluster(model=guarded_model, servers=1).get_gateway()
    gateway.train_batch(make_run("ledger", 0, 1, 60))
    batch = make_run("ledger", 1, 1, 60)
    with ThreadPoolExecutor() as executor:
        original = executor.submit(gateway.send_until_decided, "/v1/train", batch)
        time.sleep(0.3)  # The original is held for 1 s. Every order must pass.
        assert (
            gateway.send_until_decided("/v1/train", batch | {"complete": True}).status_code == 200
        )
        assert original.result().status_code in (200, 409)
    assert gateway.get_model_state()[1] == 120
