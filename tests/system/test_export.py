"""`neurocut export`, and clusters that continue from its directory."""

import itertools
import re
import signal
import subprocess
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import (
    SOURCE_DIRECTORY,
    TIMEOUT_SECONDS,
    build_command,
    get_error_output,
    wait_until,
)
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch

INPUT_ROWS = [{"indices": list(range(row, 3000, 500)), "values": [1.0] * 6} for row in range(40)]
BINDING_MAX_ACTIVE = "\n[training.hidden]\nmax_active = 20\n"


def export_network(cluster, directory, **options):
    cluster.run_client("export", directory, **options)
    return tomllib.loads((directory / "model.toml").read_text())["network"]


def test_cluster_continues_identically_from_an_export(start_cluster, tmp_path):
    original_cluster = start_cluster(servers=4, replicas=2)
    original = original_cluster.get_gateway()
    replies = {sequence: original.train_batch(make_batch(sequence)) for sequence in (1, 2, 4)}
    exported = export_network(original_cluster, tmp_path / "export", threads=2, max_rate=50)
    assert (exported["digest"], exported["applied_rows"]) == original.get_model_state()

    copy_cluster = start_cluster(model=tmp_path / "export", servers=3, replicas=1)
    copy = copy_cluster.get_gateway()
    assert copy.get_status()["version"] >= exported["version"] >= replies[4]["version"]
    assert copy.get_model_state() == original.get_model_state()
    assert copy.score_rows(PROBE_ROWS)["logits"] == original.score_rows(PROBE_ROWS)["logits"]
    assert copy.send_until_decided("/v1/train", make_batch(9) | {"sequence": 1}).status_code == 409
    for gateway in (original, copy):
        assert not gateway.train_batch(make_batch(3))["duplicate"]
    copy_cluster.kill_all_processes()
    copy_cluster.start()
    copy = copy_cluster.get_gateway()
    for sequence, reply in replies.items():
        duplicate = copy.train_batch(make_batch(sequence))
        assert duplicate["duplicate"]
        assert duplicate["applied_version"] == reply["applied_version"]
    assert copy.get_model_state() == original.get_model_state()


def test_export_outlasts_version_retention_and_node_failures_under_training(
    start_cluster, tmp_path
):
    model = tmp_path / "large.toml"
    model.write_text(PAYMENT_MODEL.replace("5_000", "100_000"))
    cluster = start_cluster(
        model=model, servers=2, replicas=2, gateways=2, checkpoint_interval_ms=4000
    )
    gateway = cluster.get_gateway(1)
    applied_versions = []
    is_done = threading.Event()

    def train_batches():
        for sequence in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count(1)):
            applied_versions.append(gateway.train_batch(make_batch(sequence))["applied_version"])

    with ThreadPoolExecutor(1) as pool:
        trainer = pool.submit(train_batches)
        try:
            wait_until(lambda: applied_versions, "a batch is applied")
            urls = [f"--url={url}" for url in cluster.list_urls()]
            process = subprocess.Popen(build_command("export", tmp_path / "out", *urls))
            wait_until(lambda: list(tmp_path.glob("out*/applied-*")), "the export has a version")
            process.send_signal(signal.SIGSTOP)
            try:
                # Servers keep a version without a lease for 3 s; checkpoints are 4 s apart.
                for _ in range(2):
                    gateway.wait_for_checkpoint(gateway.get_status()["version"] + 1)
                cluster.kill_node("server-0")
                cluster.kill_node("gateway-0")
            finally:
                process.send_signal(signal.SIGCONT)
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            is_done.set()
        trainer.result()

    exported = tomllib.loads((tmp_path / "out/model.toml").read_text())["network"]
    batch_count = sum(version <= exported["version"] for version in applied_versions)
    assert 0 < batch_count < len(applied_versions)
    copy = start_cluster(model=tmp_path / "out", servers=1).get_gateway()
    assert copy.get_model_state() == (exported["digest"], 50 * batch_count)
    assert copy.train_batch(make_batch(batch_count))["duplicate"]
    assert not copy.train_batch(make_batch(batch_count + 1))["duplicate"]


def test_history_that_starts_at_an_export_is_verified(start_cluster, bench_model, tmp_path):
    original = start_cluster(model=bench_model, servers=1)
    original.run_bench(duration=1)
    assert export_network(original, tmp_path / "export")["applied_rows"] > 0
    copy = start_cluster(model=tmp_path / "export", servers=2, replicas=1)
    copy.run_bench(duration=1)
    copy.verify_histories(model=tmp_path / "export")


def test_max_active_survives_an_export_and_is_verified(start_cluster, tmp_path):
    (tmp_path / "model.toml").write_text(PAYMENT_MODEL + BINDING_MAX_ACTIVE)
    original = start_cluster(model=tmp_path / "model.toml", servers=6, replicas=1)
    original.run_bench(duration=1)
    original.verify_histories()
    assert export_network(original, tmp_path / "export")["applied_rows"] > 0
    copy = start_cluster(model=tmp_path / "export", servers=1)
    expected = original.get_gateway().score_rows(PROBE_ROWS)["scores"]
    assert copy.get_gateway().score_rows(PROBE_ROWS)["scores"] == expected


@pytest.mark.parametrize("settings", ["", BINDING_MAX_ACTIVE], ids=["default", "max_active"])
def test_numpy_example_matches_served_scores(start_cluster, tmp_path, settings):
    (tmp_path / "model.toml").write_text(PAYMENT_MODEL + settings)
    cluster = start_cluster(model=tmp_path / "model.toml", servers=2, replicas=1)
    gateway = cluster.get_gateway()
    labels = [row % 2 for row in range(len(INPUT_ROWS))]
    for sequence in range(5):
        batch = {"producer_id": "p", "sequence": sequence, "inputs": INPUT_ROWS, "labels": labels}
        gateway.train_batch(batch)
    export_network(cluster, tmp_path / "export")
    example = {}
    text = (SOURCE_DIRECTORY / "docs/networks.md").read_text()
    section = text.split("# Scoring an export with NumPy\n")[1]
    exec(re.search(r"```python\n(.*?)```", section, re.DOTALL)[1], example)
    network, tensors = example["load_network"](tmp_path / "export")
    scores = [example["score_row"](network, tensors, **row) for row in INPUT_ROWS]
    assert max(scores) - min(scores) > 0.1
    served_scores = gateway.fetch_json("/v1/score", {"inputs": INPUT_ROWS})["scores"]
    assert scores == pytest.approx(served_scores, abs=1e-5)


def test_failed_export_leaves_no_directory_and_damage_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, secure=True)
    directory = tmp_path / "exports/first"
    refusal = cluster.run_client("export", directory, right="train", check=False)
    assert refusal.returncode == 1
    assert "admin" in refusal.stderr
    assert not list(directory.parent.iterdir())
    gateway = cluster.get_gateway()
    assert gateway.send_request("/v1/export", b"\xff").status_code == 400
    assert (
        gateway.send_request("/v1/export", b"\x08\x01\x18\x07").status_code == 400
    )  # Partition 7.
    assert "export again" in gateway.send_request("/v1/export", b"\x08\x01").text  # No lease.

    gateway.train_batch(make_batch(1))
    export_network(cluster, directory)
    assert "not an empty directory" in cluster.run_client("export", directory, check=False).stderr
    batches_file = directory / "applied-batches.bin"
    batches_file.write_bytes(batches_file.read_bytes()[:-1])
    options = {"model": directory, "data_dir": tmp_path / "data", "port": 0, "detach": True}
    assert "applied-batches.bin" in get_error_output("up", **options)
