"""Usage: store_trained_files.py ARCHIVE.tar.xz

Writes a cluster on which the release that NEUROCUT_BINARY names has trained files, for
test_trained_files.py. The archive has the rows of each file as JSON. If its name ends in
-resized, all training is rolled back, and then the cluster is resized.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from datetime import datetime, timedelta
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import build_command, run_neurocut, wait_until
from harness.tables import make_table, write_table
from store_formats import filter_member

MODEL = """
[network]
neurons = 1_000
fan_out = 4
dense_neurons = 2

[features]
categorical = ["customer", "terminal"]
numeric = ["amount"]
"""


def make_timed_table(seed, row_count):
    return [
        row | {"time": str(datetime(2024, 4, 1) + timedelta(seconds=601 * index))}
        for index, row in enumerate(make_table(seed, row_count))
    ]


def train_files(cluster, directory):
    """Returns the rows of each file."""
    tables = {name: make_timed_table(name, 300) for name in ("plain", "grown", "named", "comma")}
    tables["interrupted"] = make_timed_table("interrupted", 3000)
    for index, row in enumerate(tables["comma"]):
        row |= {"customer": f"{index},0", "amount": f"{index},5"}
    path = directory / "rows.csv"
    cluster.run_client("train", write_table(path, tables["plain"]), label="fraud")
    # The first release would learn the first rows of a grown file twice.
    is_first_release = "--shuffle" not in run_neurocut("train", "--help").stdout
    for row_count in [300] if is_first_release else [100, 250, 300]:
        cluster.run_client("train", write_table(path, tables["grown"][:row_count]), label="fraud")
    write_table(path, tables["named"])
    cluster.run_client("train", path, label="fraud", producer_id="monday")
    write_table(path, tables["comma"], delimiter=";")
    cluster.run_client("train", path, label="fraud", decimal_comma=True)

    gateway = cluster.get_gateway()
    write_table(path, tables["interrupted"])
    options = {"label": "fraud", "batch_rows": 7, "max_rows_in_flight": 7}
    order_flags = [] if is_first_release else ["--shuffle"]
    command = build_command("train", path, *order_flags, url=cluster.list_urls()[0], **options)
    with subprocess.Popen(command) as process:
        wait_until(lambda: gateway.get_status()["applied_rows"] > 1300, "the run has started")
        process.kill()
    path.unlink()
    return tables


def write_archive(archive_path, directory):
    model = directory / "model.toml"
    model.write_text(MODEL + 'timestamps = ["time"]\n')
    if run_neurocut("inspect", model, check=False).returncode != 0:
        model.write_text(MODEL)
    cluster = Cluster(directory / "data")
    try:
        cluster.start(model=model, servers=1, replicas=1, port=0, threads=1)
        (directory / "tables.json").write_text(json.dumps(train_files(cluster, directory)))
        if archive_path.endswith("-resized.tar.xz"):
            cluster.run_client("rollback", to_version=0)
            cluster.stop()
            cluster.start(servers=2, replicas=1, port=0, threads=1)
    finally:
        cluster.stop()
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(directory, ".", filter=filter_member)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(sys.argv[1], Path(temporary_directory))
