"""Usage: store_rate_changes.py ARCHIVE.tar.xz

Writes two stopped clusters and their audit archives, for test_rate_changes.py. In one,
output_bias_rate is changed to 0, and in the other from 0. Only the logs hold the later steps.
"""

import json
import sys
import tarfile
import tempfile
import tomllib
from pathlib import Path

from harness.cluster import Cluster
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch
from store_formats import filter_member

MODEL = PAYMENT_MODEL.replace("5_000", "1_000") + "fan_out = 4\ndense_neurons = 2\n"
OPTIONS = {"servers": 1, "port": 0, "threads": 1, "checkpoint_interval_ms": 3_600_000}


def train_with_rate_change(directory, model, output_bias_rate, initial_version=0):
    cluster, archive = Cluster(directory / "cluster"), directory / "archive"
    replies = []

    def train_and_score():
        gateway.train_batch(make_batch(len(replies), row_count=5))
        replies.append(gateway.score_rows(PROBE_ROWS))

    try:
        cluster.start(model=model, **OPTIONS)
        gateway = cluster.get_gateway()
        # A new coordinator writes one checkpoint, whatever the interval.
        gateway.wait_for_checkpoint(initial_version + 1)
        cluster.run_client("archive", archive, retain_mb=5000)
        train_and_score()
        cluster.run_client("training", "set-rates", output_bias_rate=output_bias_rate)
        train_and_score()
        cluster.run_client("archive", archive, retain_mb=5000, snapshot_rows=1)
        train_and_score()
        train_and_score()
        cluster.run_client("archive", archive, retain_mb=5000)
        assert gateway.get_status()["checkpoint_version"] < replies[0]["version"]
        expected = {"model_state": gateway.get_model_state(), "replies": replies}
        (directory / "expected.json").write_text(json.dumps(expected))
    finally:
        cluster.stop()


def write_archive(archive_path, directory):
    model = directory / "model.toml"
    model.write_text(MODEL)
    train_with_rate_change(directory / "stored/frozen", model, 0)

    # This archive's manifest has no model, because the cluster starts from a network directory.
    model.write_text(MODEL + "[training]\noutput_bias_rate = 0\n")
    source = Cluster(directory / "source")
    try:
        source.start(model=model, **OPTIONS)
        source.run_client("export", directory / "export")
    finally:
        source.stop()
    version = tomllib.loads((directory / "export/model.toml").read_text())["network"]["version"]
    train_with_rate_change(directory / "stored/unfrozen", directory / "export", 0.05, version)
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(directory / "stored", ".", filter=filter_member)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(sys.argv[1], Path(temporary_directory))
