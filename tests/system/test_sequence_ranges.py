"""Batches that claim a range of sequences (docs/api.md, "Sequence ranges")."""

import csv
import io
import json
import tomllib
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.processes import run_neurocut
from harness.stored import extract_stored_files
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch

MAX_SEQUENCE = 2**63 - 1


def make_range(first, last, row_count=5, producer_id="stream"):
    return make_batch(first, row_count, producer_id) | {"last_sequence": last}


def send_batch(gateway, batch):
    """Returns "applied", "duplicate" or the error code."""
    body = gateway.send_until_decided("/v1/train", batch).body
    if "error" in body:
        return body["error"]["code"]
    return "duplicate" if body["duplicate"] else "applied"


def fetch_ranges(gateway, key="ranges", producer_id="stream"):
    ranges = gateway.fetch_json(f"/v1/producers/{producer_id}")[key]
    return [(item["first"], item["last"]) for item in ranges]


def test_conditions_on_metadata_and_on_another_producer(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()

    def make_chained_range(first, previous_digit, digit):
        metadata = {"previous_metadata": previous_digit * 32, "producer_metadata": digit * 32}
        return make_range(first, first + 9) | metadata

    assert send_batch(gateway, make_range(100, 100)) == "applied"
    assert send_batch(gateway, make_chained_range(10, "1", "2")) == "batch_conflict"
    for expected in "applied", "duplicate":
        assert send_batch(gateway, make_chained_range(0, "", "1")) == expected
    assert send_batch(gateway, make_chained_range(10, "1", "2")) == "applied"
    assert gateway.fetch_json("/v1/producers/stream")["metadata"] == "2" * 32
    for invalid in {"previous_metadata": "2" * 32}, {"unless_claimed_by": ""}:
        assert send_batch(gateway, make_range(20, 29) | invalid) == "invalid_argument"

    with ThreadPoolExecutor(2) as pool:
        for first in range(200, 400, 20):
            batches = [
                make_range(first + offset, first + offset + 9, producer_id=own_id)
                | {"unless_claimed_by": other_id}
                for own_id, other_id, offset in (("a", "b", 0), ("b", "a", 9))
            ]
            outcomes = pool.map(lambda batch: send_batch(gateway, batch), batches)
            assert sorted(outcomes) == ["applied", "batch_conflict"]


def test_only_an_exact_resend_may_overlap(start_cluster):
    cluster = start_cluster(servers=1, gateways=2)
    gateway = cluster.get_gateway()
    batch = make_range(10, 19)
    assert send_batch(gateway, batch) == "applied"
    assert send_batch(gateway, batch) == "duplicate"
    for first, last in (10, 18), (10, 20), (11, 19), (0, 10), (19, 30), (0, MAX_SEQUENCE):
        changed = batch | {"sequence": first, "last_sequence": last}
        assert send_batch(gateway, changed) == "batch_conflict"
    assert send_batch(gateway, make_batch(15, 5, "stream")) == "batch_conflict"
    for invalid in (
        batch | {"last_sequence": 9},
        batch | {"last_sequence": MAX_SEQUENCE + 1},
        batch | {"last_sequence": 2**64 - 1},
        batch | {"last_sequence": 2**64},
        batch | {"last_sequence": -1},
        batch | {"transactions": []},
        batch | {"labels": []},
        make_batch(20, 0, "stream"),
    ):
        assert send_batch(gateway, invalid) == "invalid_argument"
    assert send_batch(gateway, make_range(100, MAX_SEQUENCE)) == "applied"
    assert send_batch(gateway, make_batch(20, 5, "stream")) == "applied"
    assert send_batch(gateway, make_range(20, 20)) == "duplicate"
    assert fetch_ranges(gateway) == [(10, 20), (100, MAX_SEQUENCE)]

    def send_competitor(index):
        return send_batch(cluster.get_gateway(index % 2), make_range(30 + index // 2, 50 + index))

    with ThreadPoolExecutor(16) as executor:
        outcomes = sorted(executor.map(send_competitor, range(16)))
    assert outcomes == ["applied"] + 15 * ["batch_conflict"]
    assert gateway.get_status()["applied_rows"] == 20


def test_batch_without_rows_changes_nothing_in_replay_archive_and_export(start_cluster, tmp_path):
    cluster = start_cluster(servers=2)
    gateway = cluster.get_gateway()
    cluster.run_client("archive", tmp_path / "archive")
    gateway.train_batch(make_range(0, 9))
    expected = gateway.get_model_state()
    empty_batch = {"producer_id": "stream", "sequence": 10, "last_sequence": 19}
    assert send_batch(gateway, empty_batch | {"return_scores": True}) == "applied"
    for rows_key in "transactions", "inputs":
        assert send_batch(gateway, empty_batch | {rows_key: [], "labels": []}) == "duplicate"
    assert gateway.get_model_state() == expected
    gateway.train_batch(make_range(20, 29))
    gateway.train_batch(make_range(30, 39, row_count=0))
    expected, reply = gateway.get_model_state(), gateway.score_rows(PROBE_ROWS)

    cluster.kill_all_processes()
    cluster.start()
    cluster.run_client("export", tmp_path / "export")
    for queried in cluster, start_cluster(model=tmp_path / "export", servers=1):
        assert queried.get_gateway().get_model_state() == expected
        assert fetch_ranges(queried.get_gateway()) == [(0, 39)]
        assert send_batch(queried.get_gateway(), empty_batch) == "duplicate"

    cluster.run_client("archive", tmp_path / "archive")
    run_neurocut("archive", tmp_path / "archive", "--check")
    rows_file = tmp_path / "rows.jsonl"
    rows_file.write_text("".join(json.dumps(row) + "\n" for row in PROBE_ROWS))
    options = {"archive": tmp_path / "archive", "at_version": reply["version"]}
    rows = csv.DictReader(io.StringIO(run_neurocut("score", rows_file, **options).stdout))
    assert [float(row["logit"]) for row in rows] == reply["logits"]


def test_rolled_back_ranges_are_exact_after_restarts_and_exports(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, checkpoint_interval_ms=200)
    versions = []
    for step_ranges in [(0, 9), (40, 49)], [(10, 19), (50, 50)], [(20, 29)]:
        for first, last in step_ranges:
            cluster.get_gateway().train_batch(make_range(first, last))
        cluster.run_client("snapshot", "create")
        state = cluster.get_gateway().fetch_json("/v1/admin/state")
        versions.append(state["snapshots"][-1]["version"])

    def roll_back(rolled_back_cluster, version):
        rolled_back_cluster.run_client("rollback", to_version=version)
        gateway = rolled_back_cluster.get_gateway()
        assert fetch_ranges(gateway, "possibly_rolled_back_ranges") == []
        return fetch_ranges(gateway, "rolled_back_ranges")

    assert roll_back(cluster, versions[0]) == [(10, 29), (50, 50)]
    batch = make_range(30, 34)
    outdated_batch = batch | {"no_rollback_after": versions[2]}
    assert send_batch(cluster.get_gateway(), outdated_batch) == "batch_conflict"
    cluster.get_gateway().train_batch(batch)
    cluster.kill_all_processes()
    cluster.start()
    assert roll_back(cluster, versions[2]) == [(30, 34)]
    assert roll_back(cluster, versions[1]) == [(20, 34)]

    cluster.get_gateway().train_batch(make_range(35, 39))
    cluster.run_client("export", tmp_path / "export")
    restored = start_cluster(model=tmp_path / "export", servers=1, checkpoint_interval_ms=200)
    model = tomllib.loads((tmp_path / "export/model.toml").read_text())
    first_version = model["network"]["version"]
    for sequence in range(51, 55):
        version = restored.get_gateway().train_batch(make_range(sequence, sequence))["version"]
        restored.get_gateway().wait_for_checkpoint(version)
    assert roll_back(restored, first_version) == [(20, 34), (51, 54)]


def test_release_data_is_not_guessed(tmp_path, start_cluster, manage_cluster):
    for name in "rollback/d6211c7", "e6a0ecc":
        extract_stored_files(f"{name}.tar.xz", tmp_path / name)
    gateway = start_cluster(model=tmp_path / "rollback/d6211c7/export", servers=1).get_gateway()
    gateway.train_batch(make_range(1, 9, producer_id="ledger"))
    assert fetch_ranges(gateway, "rolled_back_ranges", "ledger") == []
    assert fetch_ranges(gateway, "possibly_rolled_back_ranges", "ledger") == [(0, 0)]

    cluster = manage_cluster(Cluster(tmp_path / "e6a0ecc/generated"))
    cluster.start()
    assert fetch_ranges(cluster.get_gateway(), "possibly_rolled_back_ranges", "ledger") == []
    cluster.run_client("rollback", to_version=0)
    expected = fetch_ranges(cluster.get_gateway(), "ranges", "ledger")
    assert fetch_ranges(cluster.get_gateway(), "rolled_back_ranges", "ledger") == expected != []


def test_long_run_of_one_label_is_refused_unless_it_is_declared_complete(start_cluster, tmp_path):
    model = tmp_path / "guarded.toml"
    model.write_text(PAYMENT_MODEL + "\n[guards]\nmax_positive_run = 10\n")
    gateway = start_cluster(model=model, servers=1).get_gateway()
    labels = {"labels": 50 * [1]}
    assert send_batch(gateway, make_batch(0, 50, "stream") | labels) == "label_run_exceeded"
    assert send_batch(gateway, make_range(0, 0, 50) | labels) == "label_run_exceeded"
    assert send_batch(gateway, make_range(0, 0, 50) | labels | {"complete": True}) == "applied"
    assert send_batch(gateway, make_range(1, 5, 0)) == "applied"
    assert 'neurocut_label_run_rows{label="positive"} 0' in gateway.send_request("/metrics").text
