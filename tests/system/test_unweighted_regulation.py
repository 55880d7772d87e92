"""Models with version 1 of the defaults, whose stored steps counted every row as complete."""

import json

from harness.cluster import Cluster
from harness.processes import run_neurocut
from harness.stored import extract_stored_files
from test_archive import AuditedCluster
from test_regulation import MODEL, send_complete_rows, train_partial_rows


def test_partial_rows_do_not_get_complete_rows_refused(start_cluster, tmp_path):
    (tmp_path / "model.toml").write_text("defaults.version = 1\n" + MODEL)
    gateway = start_cluster(model=tmp_path / "model.toml", servers=1).get_gateway()
    train_partial_rows(gateway, "old-file")
    assert send_complete_rows(gateway) == [200, 200]


def test_stored_unweighted_steps_are_replayed_before_weighted_ones(manage_cluster, tmp_path):
    """store_unweighted_steps.py wrote the archive. Never replace it."""
    extract_stored_files("regulation/e6a0ecc.tar.xz", tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    run_neurocut("verify", tmp_path / "history", threads=1)
    audited = AuditedCluster(None, tmp_path)
    audited.assert_reproduces(expected["reply"])

    cluster = audited.cluster = manage_cluster(Cluster(tmp_path / "cluster"))
    cluster.start()
    assert list(cluster.get_gateway().get_model_state()) == expected["model_state"]
    audited.train_and_score()
    audited.update_archive()
    audited.assert_reproduces(audited.replies[-1])
    model_state = cluster.get_gateway().get_model_state()
    cluster.kill_all_processes()
    cluster.start()
    assert cluster.get_gateway().get_model_state() == model_state
