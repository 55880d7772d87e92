"""Training and scoring through the public interfaces."""

import csv
import io
import json
from concurrent.futures import ThreadPoolExecutor

from harness.workload import FRAUDULENT_TERMINAL, PROBE_ROWS, make_batch


def test_scores_follow_training(start_cluster):
    cluster = start_cluster(gateways=2)
    for sequence in range(10):
        trainer, scorer = cluster.get_gateway(sequence % 2), cluster.get_gateway(1 - sequence % 2)
        before = scorer.score_rows(make_batch(sequence)["transactions"])
        reply = trainer.train_batch(make_batch(sequence) | {"return_scores": True})
        assert reply["applied_version"] > before["version"]
        assert reply["duplicate"] or reply["logits"] == before["logits"]
        assert scorer.score_rows(PROBE_ROWS)["version"] >= reply["version"]

    reply = cluster.get_gateway().score_rows(PROBE_ROWS)
    assert reply["version_age_ms"] < 2000
    scores = {True: [], False: []}
    for row, score in zip(PROBE_ROWS, reply["scores"], strict=True):
        scores[row["terminal"] == FRAUDULENT_TERMINAL].append(score)
    assert min(scores[True]) > max(scores[False])
    assert cluster.get_gateway().get_status()["applied_rows"] == 500


def test_resent_batch_is_applied_once(start_cluster):
    cluster = start_cluster(gateways=2)
    gateways = [cluster.get_gateway(0), cluster.get_gateway(1)]
    with ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(lambda gateway: gateway.train_batch(make_batch(7)), gateways * 4))
    assert sum(not reply["duplicate"] for reply in replies) <= 1
    assert len({reply["applied_version"] for reply in replies}) == 1
    state = gateways[0].get_model_state()
    assert state[1] == 50

    resent = gateways[1].train_batch(make_batch(7))
    assert resent["duplicate"]
    assert resent["applied_version"] == replies[0]["applied_version"]
    conflict = gateways[1].send_until_decided("/v1/train", make_batch(8) | {"sequence": 7})
    assert (conflict.status_code, conflict.body["error"]["code"]) == (409, "batch_conflict")
    assert gateways[0].get_model_state() == state
    assert gateways[0].fetch_json("/v1/producers/ledger")["ranges"] == [{"first": 7, "last": 7}]


def test_bad_requests_apply_nothing(start_cluster):
    gateway = start_cluster().get_gateway()
    state = gateway.get_model_state()
    good = make_batch(0, row_count=2)
    first_row = good["transactions"][0]
    valid_input = {"indices": [1], "values": [1]}
    raw_batch = {"producer_id": "ledger", "sequence": 0, "labels": [0, 1]}
    infinite = json.dumps(good | {"transactions": [first_row, {"amount": 777}]})
    for body, status_code, cause in [
        (json.dumps(good).encode()[:-9], 400, "JSON"),
        (good | {"transactions": [first_row, {"custmer": "c1"}]}, 400, "custmer"),
        (infinite.replace(": 777}", ": 1e999}").encode(), 400, "amount"),
        (good | {"labels": [0, 2]}, 400, "labels"),
        (good | {"labels": [0]}, 400, "labels"),
        (raw_batch | {"inputs": [valid_input, {"indices": [10**9], "values": [1]}]}, 400, "[1]"),
        (raw_batch | {"inputs": [valid_input, {"indices": [1], "values": [3e38]}]}, 413, "[1]"),
        (make_batch(0, row_count=10_001), 413, "10000"),
    ]:
        response = gateway.send_request("/v1/train", body)
        assert response.status_code == status_code, response
        assert cause in response.body["error"]["message"]
    assert gateway.fetch_json("/v1/producers/ledger")["ranges"] == []
    assert gateway.get_model_state() == state
    gateway.train_batch(good)
    assert gateway.get_status()["applied_rows"] == 2


def test_file_is_trained_once_and_scored(start_cluster, tmp_path):
    cluster = start_cluster()
    batch = make_batch(0, row_count=1000)
    path = tmp_path / "rows.csv"
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, ["customer", "terminal", "amount", "fraud"])
        writer.writeheader()
        for row, label in zip(batch["transactions"], batch["labels"], strict=True):
            writer.writerow(row | {"fraud": label})
    for _ in range(2):
        cluster.run_client("train", path, label="fraud")
        assert cluster.get_gateway().get_status()["applied_rows"] == 1000
    printed_rows = csv.DictReader(io.StringIO(cluster.run_client("score", path).stdout))
    expected_scores = cluster.get_gateway().score_rows(batch["transactions"])["scores"]
    assert [float(row["score"]) for row in printed_rows] == expected_scores


def test_mixed_load_matches_the_reference(start_cluster, bench_model):
    cluster = start_cluster(model=bench_model, gateways=2)
    cluster.run_bench()
    cluster.verify_histories()
    assert cluster.get_gateway().get_status()["applied_rows"] > 0


def test_layout_changes_no_bit(start_cluster):
    results = {}
    for layout in [(1, 1, 1), (1, 3, 4), (7, 1, 3), (7, 3, 1), (24, 1, 2), (24, 3, 1)]:
        partitions, replicas, threads = layout
        cluster = start_cluster(servers=partitions * replicas, replicas=replicas, threads=threads)
        gateway = cluster.get_gateway()
        assert gateway.get_status()["partitions"] == partitions
        states = [gateway.get_model_state()]
        # Each batch is acknowledged before the next is sent, so every layout takes the same steps.
        for sequence in range(4):
            gateway.train_batch(make_batch(sequence, row_count=300))
            states.append(gateway.get_model_state())
        assert len(set(states)) == len(states)
        results[layout] = states, gateway.score_rows(PROBE_ROWS)["logits"]
        cluster.stop()
    assert results == dict.fromkeys(results, results[1, 1, 1])
