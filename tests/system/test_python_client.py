"""The client in clients/python, against real clusters."""

import json
import pickle
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import numpy as np
import pandas as pd
import pytest
from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch
from neurocut import Client, NeurocutError, Producer, SparseRow
from neurocut.rows import encode_rows
from neurocut.transport import Gateway

CLIENT_DIRECTORY = SOURCE_DIRECTORY / "clients/python"


def get_rows_and_labels(sequence):
    batch = make_batch(sequence)
    return batch["transactions"], batch["labels"]


def test_frames_and_numpy_values_encode_like_plain_dicts():
    expected = json.dumps(encode_rows([{"a": 42, "b": "x", "c": 0.5}, dict.fromkeys("abc")]))
    frame = pd.DataFrame({"a": [42, None], "b": ["x", None], "c": [0.5, np.nan]})
    numpy_rows = [
        {"a": np.int16(42), "b": np.str_("x"), "c": np.float32(0.5)},
        {"a": pd.NA, "b": pd.NaT, "c": Decimal("NaN")},
    ]
    for rows in frame, frame.convert_dtypes(), frame.astype({"b": "category"}), numpy_rows:
        assert json.dumps(encode_rows(rows)) == expected
    with pytest.raises(TypeError, match="'time' has type Timedelta"):
        encode_rows({"time": pd.Timedelta(0)})
    with pytest.raises(TypeError, match="all mappings or all SparseRow"):
        encode_rows([{}, SparseRow([], [])])
    with pytest.raises(ValueError, match="repeated column names"):
        encode_rows(frame.rename(columns={"c": "a"}))


def test_masked_values_are_missing():
    values = np.ma.array([1.5, 2.5], mask=[False, True])
    row = {"a": values[0], "b": values[1], "c": np.ma.array(3, mask=True), "d": np.ma.array(4)}
    assert encode_rows(row) == {"transactions": [{"a": 1.5, "b": None, "c": None, "d": 4}]}


def test_generator_may_overwrite_its_row():
    def generate_rows(row, buffer, key):
        for value in 1, 2:
            buffer[key] = value
            yield row

    row, values = {}, [0]
    assert encode_rows(generate_rows(row, row, "a")) == encode_rows([{"a": 1}, {"a": 2}])
    expected = encode_rows([SparseRow([5], [1]), SparseRow([5], [2])])
    assert encode_rows(generate_rows(SparseRow([5], values), values, 0)) == expected


def test_rows_of_a_dict_subclass_are_read_through_its_items():
    class CentsRow(dict):
        def items(self):
            return [(name, value / 100) for name, value in super().items()]

    for rows in CentsRow(amount=250), [CentsRow(amount=250)]:
        assert encode_rows(rows) == {"transactions": [{"amount": 2.5}]}


def test_unsafe_options_are_refused_before_any_connection():
    with pytest.raises(ValueError, match="needs https"):
        Client("http://gateway.invalid", token="secret")
    with pytest.raises(ValueError, match="one line"):
        Client("http://127.0.0.1", token="a\nb")
    with pytest.raises(ValueError, match="each URL"):
        Client("127.0.0.1:8470")


def test_producer_continues_after_its_batch_was_rolled_back(start_cluster):
    cluster = start_cluster(servers=1)
    with Client(cluster.list_urls()) as client:
        producer = Producer(client, "ledger")
        cluster.run_client("snapshot", "create")
        snapshots = cluster.get_gateway().fetch_json("/v1/admin/state")["snapshots"]
        # The cluster applies the batch, and `producer` gets no acknowledgement.
        client.train_batch("ledger", 0, *get_rows_and_labels(0))
        cluster.run_client("rollback", to_version=snapshots[0]["version"])
        cluster.run_client("training", "resume")
        for _ in range(2):
            with pytest.raises(NeurocutError, match="batch_rolled_back"):
                producer.send_batch(*get_rows_and_labels(0))
        for sequence in 1, 2:
            assert producer.send_batch(*get_rows_and_labels(sequence)).sequence == sequence


def test_scores_trains_and_reports_errors_over_tls(start_cluster):
    cluster = start_cluster(servers=2, secure=True)
    gateway = cluster.get_gateway()
    client = Client(gateway.url, token=gateway.token, ca_file=gateway.ca_file)
    rows, labels = get_rows_and_labels(0)
    initial_scores = client.score_rows(rows).scores
    producer = Producer(client, "day 1/é")
    first = producer.send_batch(pd.DataFrame(rows), pd.Series(labels) == 1, return_scores=True)
    assert (first.sequence, first.is_duplicate, first.scores) == (0, False, initial_scores)
    assert client.train_batch("day 1/é", 0, rows, labels).is_duplicate
    assert client.get_applied_sequences("day 1/é") == [range(1)]
    assert Producer(client, "day 1/é").next_sequence == 1

    expected = gateway.score_rows(PROBE_ROWS)["scores"]
    parts = client.score_in_batches(pd.DataFrame(PROBE_ROWS), batch_rows=7)
    assert [score for part in parts for score in part.scores] == expected
    with ThreadPoolExecutor(8) as threads:
        assert [r.scores[0] for r in threads.map(client.score_rows, PROBE_ROWS)] == expected
    sparse_row = SparseRow(np.array([3, 17]), np.array([1.0, 0.5]))
    reply = gateway.fetch_json("/v1/score", {"inputs": [{"indices": [3, 17], "values": [1, 0.5]}]})
    assert client.score_rows(sparse_row).logits == reply["logits"]

    with pytest.raises(NeurocutError, match='unknown field "custmer"') as error:
        producer.send_batch({"custmer": "c1"}, [0])
    assert error.value.code == "invalid_argument"
    assert not pickle.loads(pickle.dumps(error.value)).may_be_applied
    assert producer.send_batch(*get_rows_and_labels(1)).sequence == 1
    with pytest.raises(NeurocutError, match="batch_conflict"):
        client.train_batch("day 1/é", 0, *get_rows_and_labels(1))
    assert client.get_status()["applied_rows"] == 100

    score_token = cluster.get_gateway(right="score").token
    scorer = Client(gateway.url, token=score_token, ca_file=gateway.ca_file)
    assert scorer.is_ready()
    assert scorer.get_model()["features"]["numeric"] == ["amount"]
    with pytest.raises(NeurocutError, match="permission_denied"):
        scorer.get_status()
    with pytest.raises(NeurocutError, match="certificate verify failed"):
        Client(gateway.url, token=score_token).score_rows({})


def test_fails_over_between_gateways(start_cluster):
    cluster = start_cluster(servers=2, gateways=2)
    client = Client(cluster.list_urls(), retry_timeout=TIMEOUT_SECONDS)
    producer = Producer(client, "ledger")
    for name in "gateway-0", "gateway-1":
        with cluster.pause_node(name):
            client.score_rows(PROBE_ROWS)
            producer.send_batch(*get_rows_and_labels(producer.next_sequence))
        cluster.kill_node(name)
        producer.send_batch(*get_rows_and_labels(producer.next_sequence))
    assert client.get_applied_sequences("ledger") == [range(4)]
    assert cluster.get_gateway().get_status()["applied_rows"] == 200
    cluster.stop()
    assert not client.is_ready()


def test_producer_keeps_a_sequence_whose_acknowledgement_was_lost(start_cluster, monkeypatch):
    client = Client(start_cluster(servers=1).list_urls(), retry_timeout=0)
    producer = Producer(client, "ledger")
    send_request = Gateway.send_request

    def lose_response(gateway, path, *arguments):
        reply = send_request(gateway, path, *arguments)
        if path != "/v1/train":
            return reply
        raise NeurocutError("unavailable", "connection reset", may_be_applied=True)

    with monkeypatch.context() as patch:
        patch.setattr(Gateway, "send_request", lose_response)
        with pytest.raises(NeurocutError, match="connection reset"):
            producer.send_batch(*get_rows_and_labels(0))
    with pytest.raises(ValueError, match="send that batch again"):
        producer.send_batch(*get_rows_and_labels(1))
    assert producer.send_batch(*get_rows_and_labels(0)).is_duplicate
    assert producer.send_batch(*get_rows_and_labels(1)).sequence == 1


def test_producer_goes_on_after_an_invalid_batch_whose_response_was_lost(
    start_cluster, monkeypatch
):
    producer = Producer(Client(start_cluster(servers=1).list_urls(), retry_timeout=0), "ledger")

    def reset_connection(*_arguments, **_options):
        raise NeurocutError("unavailable", "connection reset", may_be_applied=True)

    with monkeypatch.context() as patch:
        patch.setattr(Gateway, "send_request", reset_connection)
        with pytest.raises(NeurocutError, match="connection reset"):
            producer.send_batch({"amount": "12,50"}, [0])
    with pytest.raises(NeurocutError, match="invalid_argument"):
        producer.send_batch({"amount": "12,50"}, [0])
    assert producer.send_batch({"amount": 12.5}, [0]).sequence == 0


def test_producer_accepts_another_batch_after_a_guard_refusal(start_cluster, tmp_path, monkeypatch):
    model_path = tmp_path / "guarded.toml"
    model_path.write_text(PAYMENT_MODEL + "[guards]\nmax_positive_run = 150\n")
    client = Client(start_cluster(model=model_path, servers=1).list_urls())
    producer = Producer(client, "ledger")
    rows = make_batch(0, 200)["transactions"]

    def reset_connection(*_arguments, **_options):
        raise NeurocutError("unavailable", "connection reset", may_be_applied=True)

    with monkeypatch.context() as patch:
        patch.setattr(client, "train_batch", reset_connection)
        with pytest.raises(NeurocutError, match="connection reset"):
            producer.send_batch(rows, [1] * 200)
    with pytest.raises(NeurocutError, match="label_run_exceeded"):
        producer.send_batch(rows, [1] * 200)
    assert producer.send_batch(rows, [0, 1] * 100).sequence == 0


def test_python_client_claims_an_empty_range_on_raw_inputs(start_cluster, tmp_path):
    model_path = tmp_path / "raw.toml"
    model_path.write_text("[network]\nneurons = 5000\n")
    with Client(start_cluster(model=model_path, servers=1).list_urls()) as client:
        client.train_batch("payments", 0, [], [], last_sequence=9)
        assert client.get_applied_sequences("payments") == [range(10)]


def test_installs_from_a_wheel_and_from_a_git_url(tmp_path):
    repository = tmp_path / "repository"
    shutil.copytree(CLIENT_DIRECTORY, repository / "clients/python")
    git = ["git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@example.com"]
    for arguments in ["init"], ["add", "."], ["commit", "--message=Add the client"]:
        subprocess.run(git + arguments, check=True, capture_output=True)

    def run_pip(command, *arguments):
        options = ["--no-index", "--no-build-isolation", "--no-cache-dir"]
        subprocess.run([sys.executable, "-m", "pip", command, *options, *arguments], check=True)

    run_pip("wheel", "--wheel-dir", tmp_path, repository / "clients/python")
    sources = next(tmp_path.glob("*.whl")), f"git+{repository.as_uri()}#subdirectory=clients/python"
    for index, source in enumerate(sources):
        target = tmp_path / f"site-{index}"
        run_pip("install", "--target", target, source)
        assert (target / "neurocut/py.typed").exists()
        # -S hides every installed package, so the client must need only the standard library.
        subprocess.run([sys.executable, "-S", "-c", "import neurocut"], cwd=target, check=True)


def test_producer_continues_after_a_pause(start_cluster):
    cluster = start_cluster(servers=1)
    url = cluster.get_gateway().url
    cluster.run_client("training", "pause")

    def fetch_pause_error():
        with pytest.raises(NeurocutError) as raised:
            Client(url, retry_timeout=0).train_batch("feed", 0, *get_rows_and_labels(0))
        return raised.value if raised.value.reason == "training_paused" else None

    error = wait_until(fetch_pause_error, "the batch is refused for the pause")
    assert error.is_retryable
    assert not error.may_be_applied
    assert pickle.loads(pickle.dumps(error)).reason == "training_paused"
    producer = Producer(Client(url, retry_timeout=TIMEOUT_SECONDS), "feed")
    with ThreadPoolExecutor() as threads:
        acknowledgement = threads.submit(producer.send_batch, *get_rows_and_labels(0))
        cluster.run_client("training", "resume")
        assert not acknowledgement.result().is_duplicate
