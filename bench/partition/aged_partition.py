#!/usr/bin/python3
"""Measures storage and catch-up on three replicas of one aged partition, under load.

The model has the stand-in's shape, and half of its connections count as changed. Build the target
age_checkpoints first. The cluster's files go to $TMPDIR: up to 25 bytes for each connection.
"""

import argparse
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from tempfile import TemporaryDirectory

from local_cluster import Cluster, run_cluster, run_neurocut

ROOT = Path(__file__).parents[2]
CONNECTIONS_PER_NEURON = 75
NEURONS_PER_COMMUNITY = 10_000
POLL_SECONDS = 0.05
TIMEOUT_SECONDS = 1800
SERVER = "server-2"


def write_model(path: Path, connection_count: int) -> None:
    neuron_count = connection_count // CONNECTIONS_PER_NEURON
    community_count = max(2, neuron_count // NEURONS_PER_COMMUNITY)
    text = (ROOT / "examples/stand-in.toml").read_text()
    text = re.sub(r"(?m)^neurons = .*", f"neurons = {neuron_count}", text)
    path.write_text(re.sub(r"(?m)^communities = .*", f"communities = {community_count}", text))


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was false for {TIMEOUT_SECONDS} s")
        time.sleep(POLL_SECONDS)


def is_healthy(cluster: Cluster) -> bool:
    nodes = cluster.fetch_status().get("nodes")
    return bool(nodes) and all(node["health"] == "healthy" for node in nodes)


def get_checkpoint_directory(cluster: Cluster, server: str) -> Path:
    return cluster.directory / "cluster/nodes" / server / "checkpoints"


def age_cluster(cluster: Cluster, model: Path, thread_count: int | None = None) -> None:
    with cluster.start_bench("--score-rate=10", "--train-rate=500", "--duration=1") as bench:
        bench.communicate()
    version: int = cluster.fetch_status()["version"]
    wait_until(lambda: int(cluster.fetch_status()["checkpoint_version"]) >= version)
    data_directory = cluster.directory / "cluster"
    run_neurocut("down", "--data-dir", data_directory)
    directories = [get_checkpoint_directory(cluster, f"server-{index}") for index in range(3)]
    subprocess.run([ROOT / "build/bin/age_checkpoints", model, *directories], check=True)
    options = [f"--threads={thread_count}"] if thread_count else []
    run_neurocut("up", "--data-dir", data_directory, "--port=0", "--detach", *options)
    wait_until(lambda: is_healthy(cluster))


def read_written_bytes(pids: list[int]) -> int:
    texts = (Path(f"/proc/{pid}/io").read_text() for pid in pids)
    return sum(int(re.findall(r"(?m)^write_bytes: (\d+)", text)[0]) for text in texts)


def measure_checkpoints(cluster: Cluster, duration_seconds: float) -> None:
    """A checkpoint's age counts from the first status with its version or a later one."""
    pids = cluster.list_pids("server")
    start_bytes = read_written_bytes(pids)
    start_time = time.monotonic()
    version_times: list[tuple[int, float]] = []
    max_age = 0.0
    while (now := time.monotonic()) < start_time + duration_seconds:
        status = cluster.fetch_status()
        version_times.append((status["version"], now))
        checkpoint_version = status.get("checkpoint_version", status["version"])
        version_times = [entry for entry in version_times if entry[0] >= checkpoint_version]
        max_age = max(max_age, now - version_times[0][1])
        time.sleep(4 * POLL_SECONDS)
    write_rate = (read_written_bytes(pids) - start_bytes) / len(pids) / duration_seconds
    print(f"Maximum age of the newest complete checkpoint: {max_age:.1f} s")
    print(f"A server's mean disk writes: {write_rate / 1e6:.2f} MB/s")


def count_admissions(cluster: Cluster) -> int:
    logs = (cluster.directory / "cluster/logs").glob("controller-*.log")
    return sum(len(re.findall(f"added .*{SERVER}", path.read_text())) for path in logs)


def measure_return(cluster: Cluster, name: str, pause_seconds: float, fault: int) -> None:
    """Pauses the server, sends it the signal `fault`, and times its return."""
    pid = next(node["pid"] for node in cluster.read_nodes() if node["name"] == SERVER)
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(pause_seconds)
        if name == "empty disk":
            for path in get_checkpoint_directory(cluster, SERVER).iterdir():
                path.unlink()
        admission_count = count_admissions(cluster)
    finally:
        os.kill(pid, fault)
    start_time = time.monotonic()
    wait_until(lambda: count_admissions(cluster) > admission_count)
    view_seconds = time.monotonic() - start_time
    wait_until(lambda: is_healthy(cluster))
    health_seconds = time.monotonic() - start_time
    print(f"{name}: in the view after {view_seconds:.2f} s, healthy after {health_seconds:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=2_000_000_000)
    parser.add_argument("--load", type=float, default=1 / 40, help="a multiple of the base load")
    parser.add_argument("--duration", type=float, default=600, help="seconds without a fault")
    parser.add_argument("--pause", type=float, default=60, help="seconds")
    parser.add_argument("--threads", type=int, help="of each node; by default as for neurocut up")
    arguments = parser.parse_args()
    with TemporaryDirectory() as model_directory:
        model = Path(model_directory, "model.toml")
        write_model(model, arguments.connections)
        with run_cluster(model, partition_count=1, replica_count=3) as cluster:
            age_cluster(cluster, model, arguments.threads)
            with cluster.start_bench(f"--load={arguments.load}", "--duration=80000") as bench:
                try:
                    measure_checkpoints(cluster, arguments.duration)
                    measure_return(cluster, "pause", arguments.pause, signal.SIGCONT)
                    measure_checkpoints(cluster, 25)
                    measure_return(cluster, "restart", 5, signal.SIGKILL)
                    measure_checkpoints(cluster, 25)
                    measure_return(cluster, "empty disk", 5, signal.SIGKILL)
                finally:
                    bench.kill()


if __name__ == "__main__":
    main()
