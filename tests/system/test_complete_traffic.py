"""Complete traffic is learned at its full weight, and steps of cluster version 4 keep theirs."""

import csv
import json
import random

import pytest
from harness.cluster import Cluster
from harness.processes import run_neurocut
from harness.stored import extract_stored_files
from harness.tables import write_table
from harness.workload import BENCH_SCORE_REQUEST

BATCH_ROWS = 500
# The periods after a history with 1% fraud: their row counts, and the shares of a wave's frauds and
# of other frauds.
TRAFFIC = {
    "small wave": [(4000, 0.04, 0.01), (2000, 0, 0.01)],
    "large wave": [(5000, 0.3, 0.01), (2000, 0, 0.01)],
    "half of all rows": [(3000, 0.5, 0.01), (2000, 0, 0.01)],
    "channels": [(4000, 0, 0.002), (1500, 0, 0.03)] * 3,
    "nights": [(1000, 0, 0.05), (3000, 0, 0.002)] * 3,
    "weekend": [(5000, 0, 0.01), (2000, 0, 0.04), (5000, 0, 0.01)],
    "quiet period": [(15_000, 0, 0.002), (2000, 0, 0.01)],
}


def generate_rows(generator, row_count, wave_share, fraud_share):
    rows = []
    for _ in range(row_count):
        is_attack = generator.random() < wave_share
        rows.append(
            {
                "terminal": f"{'new' if is_attack else 't'}{generator.randrange(100)}",
                "amount": round(generator.lognormvariate(3.5, 1), 2),
                "fraud": int(is_attack or generator.random() < fraud_share),
            }
        )
    return rows


def test_default_guards_give_the_parameters_of_no_guards(start_cluster, tmp_path):
    generator = random.Random(1)
    history_path = write_table(tmp_path / "history.csv", generate_rows(generator, 20_000, 0, 0.01))
    model_path = tmp_path / "model.toml"
    model_path.write_text(run_neurocut("draft", history_path, label="fraud").stdout)
    clusters = [start_cluster(model=model_path, servers=1) for _ in range(2)]
    clusters[1].run_client(
        "guards", "set", max_negative_run=0, max_positive_run=0, feed_burst_rows=0
    )
    for cluster in clusters:
        cluster.run_client("train", history_path, label="fraud")
    gateways = [cluster.get_gateway() for cluster in clusters]
    for index, (name, periods) in enumerate(TRAFFIC.items()):
        rows = [row for period in periods for row in generate_rows(generator, *period)]
        path = write_table(tmp_path / f"{index}.csv", rows)
        for cluster in clusters:
            cluster.run_client("train", path, label="fraud", assume="new")
        labels = [row.pop("fraud") for row in rows]
        for start in range(0, len(rows), BATCH_ROWS):
            batch = {
                "producer_id": f"stream-{index}",
                "sequence": start,
                "last_sequence": start + BATCH_ROWS - 1,
                "transactions": rows[start : start + BATCH_ROWS],
                "labels": labels[start : start + BATCH_ROWS],
            }
            for gateway in gateways:
                gateway.train_batch(batch)
        assert gateways[0].get_model_state() == gateways[1].get_model_state(), name


@pytest.fixture
def directory(tmp_path):
    """622ba7d2 ran `bench` with a feed limit on label 0 that lowered weights, and was killed."""
    extract_stored_files("feed_limit/622ba7d2.tar.xz", tmp_path / "stored")
    return tmp_path / "stored"


def test_lower_weights_of_622ba7d2_are_replayed(manage_cluster, directory, tmp_path):
    expected = json.loads((directory / "expected.json").read_text())
    path = write_table(tmp_path / "rows.jsonl", BENCH_SCORE_REQUEST["transactions"])
    output = run_neurocut(
        "score", path, archive=directory / "archive", at_version=expected["version"]
    ).stdout
    scores = [float(row["score"]) for row in csv.DictReader(output.splitlines())]
    assert scores == pytest.approx(expected["scores"], rel=1e-6)

    cluster = manage_cluster(Cluster(directory / "data"))
    cluster.history_files = sorted(directory.glob("*.history"))
    cluster.start()
    gateway = cluster.get_gateway()
    assert list(gateway.get_model_state()) == expected["state"]
    cluster.run_bench(duration=1, train_rate=3000, score_rate=10)
    cluster.run_client("cluster", "finalize-upgrade")
    cluster.run_bench(duration=1, train_rate=3000, score_rate=10)
    cluster.verify_histories()


def test_lower_weights_end_when_the_upgrade_is_finalized(manage_cluster, directory):
    cluster = manage_cluster(Cluster(directory / "data"))
    cluster.start()
    gateway = cluster.get_gateway()

    def measure_lost_weight(sequence):
        """Returns the weight that a batch of 500 equal rows loses."""
        old_row_count = gateway.fetch_json("/v1/guards")["feed_discounted_rows"]
        batch = {"producer_id": "wave", "sequence": sequence, "complete": True}
        rows = BENCH_SCORE_REQUEST["transactions"] * 500
        gateway.train_batch(batch | {"transactions": rows, "labels": [0] * len(rows)})
        return gateway.fetch_json("/v1/guards")["feed_discounted_rows"] - old_row_count

    assert "finalize-upgrade` ends that" in cluster.run_client("status").stdout
    assert measure_lost_weight(0) > 100
    cluster.run_client("cluster", "finalize-upgrade")
    assert "finalize-upgrade` ends that" not in cluster.run_client("status").stdout
    assert measure_lost_weight(1) == 0
