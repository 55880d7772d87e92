"""Weighted rows give the same version in the cluster, its log, an archive and plain Python."""

import random
import shutil
from pathlib import Path

import pytest
from exact_arithmetic import round_to_float32
from exact_model import ExactModel
from harness.cluster import Cluster
from harness.workload import PROBE_ROWS, make_batch
from request_rows import Content
from test_archive import AuditedCluster

MODEL = (Path(__file__).parent / "model.toml").read_text().replace("max_visits_per_row", "# ")
WEIGHTS = [0, 1e-12, 0.1, 1, 2.5, 10, 1024]


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "data")
    yield cluster
    cluster.stop()
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("base_rate_bias", ["true", "false"])
def test_weighted_steps_are_exact(cluster, tmp_path, base_rate_bias):
    model_file = tmp_path / "model.toml"
    table = f"[training]\nbase_rate_bias = {base_rate_bias}\n[training.hidden]"
    model_file.write_text(MODEL.replace("[training.hidden]", table))
    options = {"servers": 2, "replicas": 1, "port": 0, "threads": 1}
    cluster.start(model=model_file, checkpoint_interval_ms=3_600_000, **options)
    cluster.run_client("export", tmp_path / "initial")
    model, audited = ExactModel(tmp_path / "initial"), AuditedCluster(cluster, tmp_path)
    audited.update_archive()
    generator = random.Random(1)
    # The largest batch is split between passes.
    weight_lists = [[0, 0], *(generator.choices(WEIGHTS, k=count) for count in (4, 1, 30, 2500, 4))]
    for sequence, weights in enumerate(weight_lists):
        batch = make_batch(sequence, row_count=len(weights))
        content = Content("transactions", batch["transactions"], batch["labels"], is_valid=True)
        evaluations = [*map(model.evaluate_row, model.encode_rows(content))]
        model.apply_step(evaluations, content.labels, [*map(round_to_float32, weights)])
        cluster.get_gateway().train_batch(batch | {"weights": weights})
        assert cluster.get_gateway().get_model_state()[0] == model.get_digest(), sequence

    reply = cluster.get_gateway().score_rows(PROBE_ROWS)
    audited.update_archive()
    audited.assert_reproduces(reply)
    cluster.kill_all_processes()
    cluster.start()
    assert cluster.get_gateway().get_model_state()[0] == model.get_digest()
