"""This build opens the files that earlier builds wrote (docs/disk-formats.md)."""

import json
import re
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.processes import get_error_output, run_neurocut
from harness.stored import extract_stored_files

ARCHIVES = sorted((Path(__file__).parent / "stored").glob("*.tar.xz"))
assert ARCHIVES
FIRST_RELEASE_ARCHIVE = Path(__file__).parent / "stored/format-1.tar.xz"


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def stored_directory(request, tmp_path):
    directory = tmp_path / request.param.name.removesuffix(".tar.xz")
    extract_stored_files(request.param.name, directory)
    return directory


def check_model(cluster, expected_file):
    expected = json.loads(expected_file.read_text())
    gateway = cluster.get_gateway()
    assert list(gateway.get_model_state()) == expected["model_state"]
    assert gateway.score_rows(expected["rows"])["logits"] == expected["logits"]
    # That release's export lacks the rollbacks, so the model may lack the exported batches.
    has_lost_rollbacks = (
        expected_file.parent.name == "d6211c7" and cluster.directory.name != "generated"
    )
    exported = json.loads(expected_file.with_name("generated.json").read_text())["applied_batches"]
    for batch, applied_version in expected["applied_batches"]:
        if has_lost_rollbacks and [batch, applied_version] in exported:
            error = gateway.send_until_decided("/v1/train", batch).body["error"]
            assert error["code"] == "batch_content_unknown"
            assert f"applied at version {applied_version}," in error["message"]
            continue
        reply = gateway.train_batch(batch)
        assert (reply["duplicate"], reply["applied_version"]) == (True, applied_version)
    assert not gateway.train_batch(batch | {"sequence": batch["sequence"] + 1})["duplicate"]


@pytest.mark.parametrize("name", ["generated", "imported"])
def test_stored_cluster_is_recovered(stored_directory, manage_cluster, name):
    cluster = manage_cluster(Cluster(stored_directory / name))
    cluster.start()
    assert cluster.get_gateway().get_status()["cluster_id"] == cluster.read_config()["cluster_id"]
    check_model(cluster, stored_directory / f"{name}.json")


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_copy_of_a_stored_cluster_is_recovered(archive, manage_cluster, tmp_path):
    directory = tmp_path / archive.name.removesuffix(".tar.xz")
    extract_stored_files(archive.name, directory, is_copy=True)
    cluster = manage_cluster(Cluster(directory / "generated"))
    cluster.start()
    check_model(cluster, directory / "generated.json")


@pytest.mark.parametrize("name", ["generated", "imported"])
def test_stored_cluster_is_rolled_back(stored_directory, manage_cluster, name):
    cluster = manage_cluster(Cluster(stored_directory / name))
    cluster.start()
    gateway = cluster.get_gateway()
    stored = gateway.get_status()
    cluster.run_client("snapshot", "create")
    error = cluster.run_client("rollback", to_version=10**9, check=False).stderr
    cluster.run_client("rollback", to_version=re.search(r"first version is (\d+)", error)[1])
    assert gateway.get_status()["digest"] != stored["digest"]
    cluster.run_client("rollback", to_version=stored["version"])
    check_model(cluster, stored_directory / f"{name}.json")


def test_stored_cluster_is_served_by_added_servers(stored_directory, manage_cluster):
    cluster = manage_cluster(Cluster(stored_directory / "imported"))
    cluster.start()
    names = [node["name"] for node in cluster.list_nodes("server")]
    run_neurocut("cluster", "resize", data_dir=cluster.directory, servers=2 * len(names))
    cluster.run_client("cluster", "remove", *names)
    cluster.stop()
    cluster.start()
    check_model(cluster, stored_directory / "imported.json")


@pytest.mark.parametrize(
    "stored_directory", [FIRST_RELEASE_ARCHIVE], indirect=True, ids=["format-1"]
)
def test_stored_cluster_is_replanned_on_request_only(stored_directory, manage_cluster):
    """Only the first release gave every partition a slice of every layer."""
    cluster = manage_cluster(Cluster(stored_directory / "generated"))
    cluster.start(partitions=2, replicas=1)
    (uniform,) = cluster.get_gateway().get_status()["placement"]
    cluster.stop()
    cluster.start(replan=True)
    first, second = cluster.get_gateway().get_status()["placement"]
    assert sorted(first["layers"] + second["layers"]) == uniform["layers"]
    check_model(cluster, stored_directory / "generated.json")


def test_stored_cluster_accepts_its_original_model_file(stored_directory, manage_cluster):
    cluster = manage_cluster(Cluster(stored_directory / "generated"))
    cluster.start(model=stored_directory / "model.toml", servers=1)
    cluster.stop()
    cluster.start(model=stored_directory / "model.toml")
    check_model(cluster, stored_directory / "generated.json")


def test_stored_export_is_served(stored_directory, start_cluster):
    cluster = start_cluster(model=stored_directory / "export", servers=1)
    check_model(cluster, stored_directory / "generated.json")


def test_node_refuses_a_directory_of_another_version(create_deployment):
    deployment = create_deployment()
    deployment.start_node("server-0")
    deployment.stop_node("server-0")
    options = deployment.get_node_options("server-0")
    identity_file = options["data_dir"] / "identity"
    identity = identity_file.read_text()
    for key in ("format_version", "arithmetic_version", "snapshot_format_version"):
        changed_identity, count = re.subn(rf"(?m)^{key} = \d+$", f"{key} = 99", identity)
        assert count == 1
        identity_file.write_text(changed_identity)
        assert f"{key} = 99" in get_error_output("node", **options)


def test_node_refuses_a_directory_of_another_placement(create_deployment):
    deployment = create_deployment(partitions=2, replicas=1)
    deployment.start_node("server-0")
    deployment.stop_node("server-0")
    options = deployment.get_node_options("server-0")
    text = options["cluster"].read_text()
    swapped = re.sub(r"(?<=partition = )\d", lambda match: str(1 - int(match[0])), text)
    for changed_text in (swapped, re.sub(r"layers = .*", "", text)):
        options["cluster"].write_text(changed_text)
        assert "the data directory has 'placement" in get_error_output("node", **options)
