"""Usage: store_unweighted_steps.py ARCHIVE.tar.xz

Writes a stopped cluster, its audit archive and its history, for test_unweighted_regulation.py.
NEUROCUT_BINARY must have arithmetic version 2. Every row has under half of inputs_per_row, so
arithmetic version 3 gives other thresholds. Only the logs hold the steps.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from harness.workload import PROBE_ROWS
from store_formats import filter_member
from store_rate_changes import MODEL, OPTIONS


def write_archive(archive_path: str, directory: Path) -> None:
    model, stored = directory / "model.toml", directory / "stored"
    model.write_text(f"defaults.version = 1\n{MODEL}inputs_per_row = 12\n")
    cluster = Cluster(stored / "cluster")
    try:
        cluster.start(model=model, **OPTIONS)
        gateway = cluster.get_gateway()
        gateway.wait_for_checkpoint(1)
        cluster.run_client("archive", stored / "archive", retain_mb=5000)
        cluster.run_bench(score_rate=20, train_rate=500, duration=1)
        reply = gateway.score_rows(PROBE_ROWS)
        cluster.run_client("archive", stored / "archive", retain_mb=5000)
        expected = {"model_state": gateway.get_model_state(), "reply": reply}
        (stored / "expected.json").write_text(json.dumps(expected))
    finally:
        cluster.stop()
    shutil.move(cluster.history_files[0], stored / "history")
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(stored, ".", filter=filter_member)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(sys.argv[1], Path(temporary_directory))
