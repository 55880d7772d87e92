"""A batch gets 200 only if its own content is in the model (docs/api.md, "Train")."""

import tarfile
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.stored import extract_stored_files
from harness.workload import make_batch


def fetch_conflict_code(gateway, batch):
    response = gateway.send_until_decided("/v1/train", batch)
    assert response.status_code == 409, response
    return response.body["error"]["code"]


def fetch_rolled_back(gateway, producer_id):
    return gateway.fetch_json(f"/v1/producers/{producer_id}")["rolled_back"]


def test_content_is_the_field_values_and_not_their_encoding_or_spelling(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    batch = {"producer_id": "ledger", "sequence": 0, "labels": [0]}
    row = {"customer": 42, "amount": 1030}
    original = gateway.train_batch(batch | {"transactions": [row]})
    respelled_row = {"amount": "1.03e3", "terminal": None, "customer": "42.0"}
    resent = gateway.train_batch(batch | {"transactions": [respelled_row]})
    assert (resent["duplicate"], resent["applied_version"]) == (True, original["applied_version"])
    other_row = row | {"amount": 1031}
    logits = gateway.score_rows([row, other_row])["logits"]
    assert logits[0] == logits[1]
    assert fetch_conflict_code(gateway, batch | {"transactions": [other_row]}) == "batch_conflict"


def test_rollbacks_show_in_resends_and_queries_and_outlast_an_export(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()

    def create_snapshot():
        cluster.run_client("snapshot", "create")
        return gateway.fetch_json("/v1/admin/state")["snapshots"][-1]["version"]

    def list_states(gateway):
        return [fetch_rolled_back(gateway, name) for name in ("early", "ledger", "late")]

    gateway.train_batch(make_batch(0, producer_id="early"))
    gateway.train_batch(make_batch(0))
    first_version = create_snapshot()
    gateway.train_batch(make_batch(1))
    gateway.train_batch(make_batch(0, producer_id="late"))
    second_version = create_snapshot()

    cluster.run_client("rollback", to_version=first_version)
    cluster.run_client("export", tmp_path / "export")
    for queried in gateway, start_cluster(model=tmp_path / "export", servers=1).get_gateway():
        assert fetch_conflict_code(queried, make_batch(1)) == "batch_rolled_back"
        assert queried.train_batch(make_batch(0))["duplicate"]
        assert list_states(queried) == ["none", "some", "all"]

    cluster.run_client("rollback", to_version=second_version)
    assert gateway.train_batch(make_batch(1))["duplicate"]
    assert list_states(gateway) == 3 * ["none"]


@pytest.mark.parametrize(
    ("release", "expected"),
    [("format-1", "none"), ("d6211c7", "unrecorded"), ("e6a0ecc", "none"), ("622ba7d2", "none")],
)
def test_export_of_a_release_tells_only_what_it_recorded(
    tmp_path, manage_cluster, release, expected
):
    extract_stored_files(f"{release}.tar.xz", tmp_path / "stored")
    for name, expected_state in ("generated", "none"), ("imported", expected):
        cluster = manage_cluster(Cluster(tmp_path / "stored" / name))
        cluster.start()
        assert fetch_rolled_back(cluster.get_gateway(), "ledger") == expected_state
        cluster.stop()


def test_batch_that_was_undone_before_an_export_of_d6211c7_is_refused(tmp_path, start_cluster):
    """That release applied make_batch(0), rolled back to version 0 and wrote the stored export."""
    with tarfile.open(Path(__file__).parent / "stored/rollback/d6211c7.tar.xz") as archive:
        archive.extractall(tmp_path)
    gateway = start_cluster(model=tmp_path / "export", servers=1).get_gateway()
    assert fetch_rolled_back(gateway, "ledger") == "unrecorded"
    assert fetch_conflict_code(gateway, make_batch(0)) == "batch_content_unknown"
