"""Changed rates give the same version in the cluster, an export, an archive and plain Python."""

import json
import shutil
from pathlib import Path

import pytest
from exact_model import ExactModel
from harness.cluster import Cluster
from harness.stored import extract_stored_files
from harness.workload import PROBE_ROWS, make_batch
from request_rows import Content
from test_archive import AuditedCluster

MODEL = (Path(__file__).parent / "model.toml").read_text().replace("max_visits_per_row", "# ")
RATES = [
    ("output_bias_rate", None),
    ("connection_rate", None),
    ("bias_rate", None),
    ("clip", None),
    ("output_rate", None),
    ("output_rate", 0),
]


@pytest.fixture
def start_cluster(tmp_path):
    clusters = []

    def start_named_cluster(name, **options):
        clusters.append(Cluster(tmp_path / name))
        clusters[-1].start(**options)
        return clusters[-1]

    yield start_named_cluster
    for cluster in clusters:
        cluster.stop()
    shutil.rmtree(tmp_path)


def train_and_compare(cluster, model, sequence):
    """Batches are small, so that the model stays within its first 64 rows."""
    batch = make_batch(sequence, row_count=4)
    content = Content("transactions", batch["transactions"], batch["labels"], is_valid=True)
    model.apply_step([*map(model.evaluate_row, model.encode_rows(content))], content.labels)
    cluster.get_gateway().train_batch(batch)
    assert cluster.get_gateway().get_model_state()[0] == model.get_digest(), sequence


@pytest.mark.parametrize("initial_output_bias_rate", [0, 0.05])
def test_each_rate_changed_to_and_from_zero(start_cluster, tmp_path, initial_output_bias_rate):
    model_file = tmp_path / "model.toml"
    rate_table = f"[training]\noutput_bias_rate = {initial_output_bias_rate}\n[training.hidden]"
    model_file.write_text(MODEL.replace("[training.hidden]", rate_table))
    options = {"servers": 2, "replicas": 1, "port": 0, "threads": 1}
    cluster = start_cluster("data", model=model_file, checkpoint_interval_ms=3_600_000, **options)
    cluster.run_client("export", tmp_path / "initial")
    model, audited = ExactModel(tmp_path / "initial"), AuditedCluster(cluster, tmp_path)
    audited.update_archive()
    changes = [(name, layer, value) for name, layer in RATES for value in (0, 0.03)]
    changes.append(("output_bias_rate", None, 0.05 - initial_output_bias_rate))
    for sequence, (name, layer, value) in enumerate(changes):
        cluster.run_client("training", "set-rates", layer=layer, **{name: value})
        model.set_rate(name, value, layer)
        train_and_compare(cluster, model, sequence)
        audited.replies.append(cluster.get_gateway().score_rows(PROBE_ROWS))

    audited.update_archive(snapshot_rows=1)
    cluster.run_client("export", tmp_path / "export")
    train_and_compare(cluster, model, len(changes))
    audited.replies.append(cluster.get_gateway().score_rows(PROBE_ROWS))
    audited.update_archive()
    for reply in audited.replies:
        audited.assert_reproduces(reply)

    cluster.kill_all_processes()
    cluster.start()
    assert cluster.get_gateway().get_model_state()[0] == model.get_digest()
    cluster.stop()
    successor = start_cluster("successor", model=tmp_path / "export", **options)
    successor.get_gateway().train_batch(make_batch(len(changes), row_count=4))
    assert successor.get_gateway().get_model_state()[0] == model.get_digest()


@pytest.mark.parametrize("name", ["frozen", "unfrozen"])
@pytest.mark.parametrize("release", ["d6211c7", "e6a0ecc", "622ba7d2"])
def test_stored_steps_of_an_earlier_arithmetic_are_replayed(start_cluster, tmp_path, release, name):
    extract_stored_files(f"audit/{release}.tar.xz", tmp_path)
    expected = json.loads((tmp_path / name / "expected.json").read_text())
    audited = AuditedCluster(None, tmp_path / name)
    for reply in expected["replies"]:
        audited.assert_reproduces(reply)

    cluster = audited.cluster = start_cluster(f"{name}/cluster")
    assert list(cluster.get_gateway().get_model_state()) == expected["model_state"]
    cluster.run_client("export", tmp_path / "export")
    model = ExactModel(tmp_path / "export")
    train_and_compare(cluster, model, len(expected["replies"]))
    reply = cluster.get_gateway().score_rows(PROBE_ROWS)
    audited.update_archive()
    audited.assert_reproduces(reply)
    cluster.kill_all_processes()
    cluster.start()
    assert cluster.get_gateway().get_model_state()[0] == model.get_digest()
