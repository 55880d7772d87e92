"""Usage: store_identified_files.py ARCHIVE.tar.xz

Writes a cluster on which the release that NEUROCUT_BINARY names has trained files with ids and
times, for test_identified_files.py. The archive has those files.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import build_command, wait_until
from harness.tables import write_table
from store_formats import filter_member
from store_trained_files import MODEL, make_timed_table


def train_files(cluster, directory):
    rows = make_timed_table("rows", 2400)
    rows = [row | {"device": f"d{index % 7}"} for index, row in enumerate(rows)]
    (directory / "rows.json").write_text(json.dumps(rows))
    path = write_table(directory / "first.csv", rows[:200])
    cluster.run_client("train", path, label="fraud", id_column="id", time_column="time")
    cluster.run_client("fields", "add", "device", categorical=True)
    cluster.run_client("train", write_table(directory / "added.csv", rows[200:400]), label="fraud")

    gateway = cluster.get_gateway()
    path = write_table(directory / "newest-first.csv", rows[:399:-1])
    options = {"label": "fraud", "no_id_column": True, "batch_rows": 2, "max_rows_in_flight": 2}
    command = build_command("train", path, url=cluster.list_urls()[0], **options)
    with subprocess.Popen(command) as process:
        wait_until(lambda: gateway.get_status()["applied_rows"] > 450, "the run has started")
        process.kill()


def write_archive(archive_path, directory):
    model = directory / "model.toml"
    model.write_text(MODEL)
    cluster = Cluster(directory / "data")
    try:
        cluster.start(model=model, servers=1, replicas=1, port=0, threads=1)
        train_files(cluster, directory)
    finally:
        cluster.stop()
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(directory, ".", filter=filter_member)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(sys.argv[1], Path(temporary_directory))
