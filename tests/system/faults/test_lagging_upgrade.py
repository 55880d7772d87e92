"""A cluster of release 69dee94 is upgraded while one controller's log is behind."""

import itertools
import json
import shutil

import pytest
from harness.cluster import Cluster
from harness.processes import wait_until
from harness.stored import extract_stored_files
from test_stored_formats import FIRST_RELEASE_ARCHIVE, check_model


@pytest.fixture
def cluster(manage_cluster, tmp_path):
    extract_stored_files(FIRST_RELEASE_ARCHIVE.name, tmp_path / "stored")
    return manage_cluster(Cluster(tmp_path / "stored/generated"))


def list_log_files(cluster, name):
    return sorted((cluster.directory / "nodes" / name / "log").glob("log-*"))


def test_lagging_controller_needs_no_operator(cluster, tmp_path):
    for path in list_log_files(cluster, "controller-2")[1:]:
        path.unlink()
    assert "Degraded" not in cluster.start().stdout
    check_model(cluster, tmp_path / "stored/generated.json")


def test_controller_joins_after_the_others_have_trimmed_its_head(cluster, tmp_path):
    directory = cluster.directory / "nodes/controller-2"
    shutil.copytree(directory / "log", tmp_path / "log")
    last_stored_name = list_log_files(cluster, "controller-0")[-1].name
    cluster.start(checkpoint_interval_ms=200)
    batch = json.loads((tmp_path / "stored/generated.json").read_text())["applied_batches"][0][0]
    sequences = itertools.count(1000)

    def has_trimmed_log():
        cluster.get_gateway().train_batch(batch | {"sequence": next(sequences)})
        return all(
            int(list_log_files(cluster, name)[0].name[4:]) > int(last_stored_name[4:]) + 2
            for name in ("controller-0", "controller-1")
        )

    wait_until(has_trimmed_log, "no log has a record of the first release")
    expected_state = cluster.get_gateway().get_model_state()
    cluster.stop()
    shutil.rmtree(directory / "log")
    (tmp_path / "log").rename(directory / "log")
    assert "Degraded" not in cluster.start().stdout
    assert cluster.get_gateway().get_model_state() == expected_state
