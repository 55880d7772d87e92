"""Usage: store_unstarted_resize.py ARCHIVE.tar.xz

Writes a cluster whose `up`, of the release that NEUROCUT_BINARY names, was killed between a resize
and the start of the new nodes, for test_up_recovery_checks.py. The archive includes logs/.
"""

import fcntl
import json
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import build_command, wait_until
from harness.workload import PAYMENT_MODEL, make_batch


def interrupt_resize(data_directory: Path) -> None:
    """A full pipe blocks `up` at its line "Recovering the cluster", which precedes the nodes."""
    reader, writer = os.pipe()
    command = build_command("up", data_dir=data_directory, servers=2, replicas=1)
    with subprocess.Popen(command, stdout=writer) as process, os.fdopen(reader, "rb") as output:
        try:
            while b"exporting the network" not in output.readline():
                pass
            os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
            wait_until(lambda: not (data_directory / "resize.partial").exists(), "it has resized")
        finally:
            process.kill()
    assert not (data_directory / "nodes").exists()


def write_archive(archive_path: str, directory: Path) -> None:
    model = directory / "model.toml"
    model.write_text(PAYMENT_MODEL.replace("5_000", "1_000") + "fan_out = 4\ndense_neurons = 2\n")
    cluster = Cluster(directory / "data")
    try:
        cluster.start(model=model, servers=1, replicas=1, port=0, threads=1)
        cluster.get_gateway().train_batch(make_batch(0))
        model_state = cluster.get_gateway().get_model_state()
    finally:
        cluster.stop()
    (directory / "model_state.json").write_text(json.dumps(model_state))
    interrupt_resize(cluster.directory)
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(directory, ".")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as name:
        write_archive(sys.argv[1], Path(name))
