"""Usage: store_formats.py ARCHIVE.tar.xz

Writes an archive of this build's disk formats for test_stored_formats.py.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch


def train_cluster(cluster, model, applied_batches):
    """Leaves a chain of checkpoints, an applied batch table, and steps that only the log holds."""

    def train_next_batch():
        batch = make_batch(len(applied_batches), row_count=5)
        applied_version = cluster.get_gateway().train_batch(batch)["applied_version"]
        applied_batches.append((batch, applied_version))
        return applied_version

    cluster.start(model=model, servers=2, replicas=1, port=0, threads=1, checkpoint_interval_ms=200)
    for _ in range(3):
        cluster.get_gateway().wait_for_checkpoint(train_next_batch())
    cluster.stop()
    cluster.start(checkpoint_interval_ms=3_600_000)
    gateway = cluster.get_gateway()
    # A new coordinator writes one checkpoint, whatever the interval.
    gateway.wait_for_checkpoint(gateway.get_status()["checkpoint_version"] + 1)
    versions = [train_next_batch() for _ in range(2)]
    assert gateway.get_status()["checkpoint_version"] < versions[0]
    expected = {
        "model_state": gateway.get_model_state(),
        "rows": PROBE_ROWS,
        "logits": gateway.score_rows(PROBE_ROWS)["logits"],
        "applied_batches": applied_batches,
    }
    cluster.directory.with_suffix(".json").write_text(json.dumps(expected))


def filter_member(member):
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    is_omitted = member.name.endswith(("/logs", ".log", ".log.1", ".tmp"))
    return None if is_omitted else member


def write_archive(archive_path, directory):
    model = directory / "model.toml"
    model.write_text(PAYMENT_MODEL.replace("5_000", "1_000") + "fan_out = 4\ndense_neurons = 2\n")
    generated, imported = Cluster(directory / "generated"), Cluster(directory / "imported")
    applied_batches = []
    try:
        train_cluster(generated, model, applied_batches)
        generated.run_client("export", directory / "export")
        generated.stop()
        train_cluster(imported, directory / "export", applied_batches)
    finally:
        generated.stop()
        imported.stop()
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(directory, ".", filter=filter_member)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(sys.argv[1], Path(temporary_directory))
