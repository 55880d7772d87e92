"""The runbook "A replay lacks its fallback" of docs/operations.md, with `neurocut up`."""

import itertools
import re
import shutil
from collections.abc import Callable, Iterator

import pytest
from harness.cluster import Cluster
from harness.processes import get_error_output
from harness.workload import make_batch

pytestmark = pytest.mark.manual

START_TIMEOUT_SECONDS = 10


def lose_fallback_after_memory_error(cluster: Cluster, sequences: Iterator[int]) -> None:
    """Ends the cluster. The marker file stands for a memory error."""
    gateway = cluster.get_gateway()
    for sequence in itertools.islice(sequences, 2):
        gateway.train_batch(make_batch(sequence))
        gateway.wait_for_checkpoint(gateway.get_status()["version"])
    version = gateway.train_batch(make_batch(next(sequences)))["version"]
    cluster.kill_all_processes()
    # A new disk gets a checkpoint that needs no file of the fallback.
    shutil.rmtree(cluster.directory / "nodes/server-1")
    cluster.start()
    cluster.get_gateway().wait_for_checkpoint(version)
    cluster.kill_all_processes()
    directory = cluster.directory / "nodes/server-1/checkpoints"
    for path in cluster.directory.glob("nodes/*/checkpoints/checkpoint-*[0-9]"):
        if int(path.name.split("-")[-1]) < version:
            path.unlink()
    (directory / "unverified-steps").touch()


def get_blocking_fallback_version(cluster: Cluster, **options: int) -> int:
    error = get_error_output(
        "up",
        data_dir=cluster.directory,
        detach=True,
        start_timeout=START_TIMEOUT_SECONDS,
        **options,
    )
    match = re.search(r"--accept-lost-fallback (\d+)", error)
    assert match, error
    return int(match[1])


def test_option_covers_only_the_fallback_that_it_names(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(servers=2, replicas=2, checkpoint_interval_ms=3000)
    sequences = itertools.count()
    lose_fallback_after_memory_error(cluster, sequences)
    version = get_blocking_fallback_version(cluster)
    assert get_blocking_fallback_version(cluster, accept_lost_fallback=version + 1) == version

    cluster.start(accept_lost_fallback=version)
    lose_fallback_after_memory_error(cluster, sequences)
    later_version = get_blocking_fallback_version(cluster, accept_lost_fallback=version)
    assert later_version > version
    cluster.start(accept_lost_fallback=later_version)
    cluster.get_gateway().train_batch(make_batch(next(sequences)))
