"""A node whose newest record precedes every lineage is refused, and the cluster goes on."""

import shutil
import tarfile

from harness.processes import wait_until
from harness.workload import make_batch
from test_stored_formats import FIRST_RELEASE_ARCHIVE

FILE_HEADER_SIZE = 16
BLOCK_HEADER_SIZE = 24


def read_first_block(path):
    """Returns a block file with only the first block of `path`."""
    content = path.read_bytes()
    payload_size = int.from_bytes(content[FILE_HEADER_SIZE : FILE_HEADER_SIZE + 4], "little")
    return content[: FILE_HEADER_SIZE + BLOCK_HEADER_SIZE + payload_size]


def test_node_that_is_too_old_to_compare_exits_until_it_is_emptied(start_cluster, tmp_path):
    other_cluster = start_cluster(servers=1)
    other_cluster.stop()
    witness = read_first_block(other_cluster.directory / "nodes/gateway-0/witness")
    # This export has no lineage, so the cluster's starts at the exported version.
    with tarfile.open(FIRST_RELEASE_ARCHIVE) as archive:
        archive.extractall(tmp_path / "stored")
    cluster = start_cluster(model=tmp_path / "stored/export", servers=2, replicas=2, gateways=2)
    cluster.stop()
    names = ["server-1", "gateway-1"]
    for name in names:
        (cluster.directory / "nodes" / name / "witness").write_bytes(witness)

    assert "Degraded" in cluster.start().stdout
    assert not cluster.get_gateway().train_batch(make_batch(1000))["duplicate"]
    for name in names:
        wait_until(
            lambda name=name: (
                "start it with an empty one" in (cluster.directory / f"logs/{name}.log").read_text()
            ),
            f"{name} names the cause",
        )
    cluster.stop()
    for name in names:
        shutil.rmtree(cluster.directory / "nodes" / name)
    assert "Degraded" not in cluster.start().stdout
