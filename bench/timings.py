#!/usr/bin/python3
"""Times everything beside the main job, through the public interfaces (docs/performance.md).

It prints one line for each figure. NEUROCUT names the binary (default: build/bin/neurocut).
The load during the recoveries is interrupted, so `neurocut bench` says that it missed its gates.
"""

import argparse
import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent / "partition"))

from local_cluster import Cluster, build_command, read_cpu_seconds, run_cluster

ROLES = ("gateway", "controller", "server")
# From the rows of a request to the number of repetitions.
REPETITION_COUNTS = {1: 100, 100: 30, 10_000: 3}
POLL_INTERVAL_SECONDS = 0.05
TIMEOUT_SECONDS = 300
STAGE_BUCKET_PATTERN = r'neurocut_score_stage_seconds_bucket\{stage="(\w+)",le="(\S+)"\} (\d+)'


def print_figure(name: str, text: str) -> None:
    print(f"{name:28}{text}", flush=True)


def time_command(*arguments: object, output_path: Path = Path(os.devnull)) -> None:
    start_time = time.monotonic()
    with output_path.open("wb") as output:
        process = subprocess.Popen(build_command(*arguments), stdout=output)
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"neurocut {arguments[0]} exited with {os.waitstatus_to_exitcode(status)}")
    print_figure(
        str(arguments[0]),
        f"{time.monotonic() - start_time:.2f} s, {usage.ru_utime + usage.ru_stime:.2f} CPU s",
    )


def wait_for_status(cluster: Cluster, predicate: Callable[[Any], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate(status := cluster.fetch_status()):
        if time.monotonic() > deadline:
            sys.exit(f"timeout after {TIMEOUT_SECONDS} s; the last status was {status}")
        time.sleep(POLL_INTERVAL_SECONDS)


def is_healthy(status: Any) -> bool:
    return status["phase"] == "running" and all(
        node["health"] == "healthy" for node in status["nodes"]
    )


def start_load(
    cluster: Cluster, score_rate: float, train_rate: float, seconds: int
) -> subprocess.Popen[bytes]:
    rates = [f"--score-rate={score_rate}", f"--train-rate={train_rate}"]
    return cluster.start_bench(*rates, f"--duration={seconds}", "--warmup=0")


def finish_load(cluster: Cluster, load: subprocess.Popen[bytes], history_directory: Path) -> Any:
    """Returns the report of `load`, and moves its history to `history_directory`."""
    report = json.loads(load.communicate()[0])
    shutil.move(cluster.directory / "history", history_directory / f"{report['seed']}.history")
    return report


def measure_cpu_per_row(
    cluster: Cluster, score_rate: float, train_rate: float, seconds: int, history_directory: Path
) -> None:
    """One of `score_rate` and `train_rate` must be 0. The figures include the idle CPU time."""
    start_seconds = {role: read_cpu_seconds(cluster.list_pids(role)) for role in ROLES}
    load = start_load(cluster, score_rate, train_rate, seconds)
    report = finish_load(cluster, load, history_directory)
    row_count = seconds * report["scoring"]["admitted_per_second"]
    row_count += 100 * report["training"]["batch_count"]
    costs = {
        role: 1e6 * (read_cpu_seconds(cluster.list_pids(role)) - start) / row_count
        for role, start in start_seconds.items()
    }
    print_figure(
        "CPU for a score" if score_rate else "CPU for a training row",
        ", ".join(f"{role}s {cost:.1f} us" for role, cost in costs.items()),
    )


def fetch_stage_buckets(cluster: Cluster) -> Counter[tuple[str, float]]:
    """Returns the cumulative counts by stage and upper bound."""
    matches = re.findall(STAGE_BUCKET_PATTERN, cluster.fetch_text("/metrics"))
    return Counter({(stage, float(bound)): int(count) for stage, bound, count in matches})


def interpolate_quantile(buckets: list[tuple[float, int]], fraction: float) -> float:
    """`buckets` holds (upper bound, cumulative count) in ascending order."""
    rank = fraction * buckets[-1][1]
    return next(
        lower + (upper - lower) * (rank - lower_count) / (upper_count - lower_count)
        for (lower, lower_count), (upper, upper_count) in itertools.pairwise([(0.0, 0), *buckets])
        if upper_count >= rank
    )


def read_written_bytes(pids: list[int]) -> int:
    texts = "".join(Path(f"/proc/{pid}/io").read_text() for pid in pids)
    return sum(map(int, re.findall(r"^write_bytes: (\d+)", texts, re.MULTILINE)))


def measure_mixed_load(
    cluster: Cluster, arguments: argparse.Namespace, history_directory: Path
) -> None:
    start_buckets = fetch_stage_buckets(cluster)
    start_bytes = read_written_bytes(cluster.list_pids("server"))
    load = start_load(cluster, arguments.score_rate, arguments.train_rate, arguments.seconds)
    first_status = cluster.fetch_status()
    commit_times: dict[int, float] = {}
    checkpoint_seconds: dict[int, float] = {}
    while load.poll() is None:
        status = cluster.fetch_status()
        for version in range(first_status["version"] + len(commit_times), status["version"] + 1):
            commit_times[version] = time.monotonic()
        if (version := status.get("checkpoint_version")) in commit_times:
            checkpoint_seconds.setdefault(version, time.monotonic() - commit_times[version])
        time.sleep(POLL_INTERVAL_SECONDS)
    report = finish_load(cluster, load, history_directory)
    for name, latency in (
        ("acknowledgement under load", report["training"]["latency"]),
        ("score under load", report["scoring"]["latency"]),
    ):
        print_figure(name, f"p50 {latency['p50_ms']} ms, p99 {latency['p99_ms']} ms")
    counts = fetch_stage_buckets(cluster)
    counts.subtract(start_buckets)
    for stage, items in itertools.groupby(sorted(counts.items()), lambda item: item[0][0]):
        buckets = [(bound, count) for (_, bound), count in items]
        median, tail = (1000 * interpolate_quantile(buckets, share) for share in (0.5, 0.99))
        print_figure(f"  {stage}", f"p50 {median:.3f} ms, p99 {tail:.3f} ms")
    written_bytes = read_written_bytes(cluster.list_pids("server")) - start_bytes
    print_figure(
        "checkpoints",
        f"{[round(seconds, 1) for seconds in checkpoint_seconds.values()]} s from commit to "
        f"completion, {written_bytes / 1e6 / arguments.seconds:.0f} MB/s",
    )


def measure_recovery(cluster: Cluster, server_names: list[str], erases_disks: bool) -> None:
    """Kills the servers, which the supervisor then restarts, and times each phase."""
    for node in cluster.read_nodes():
        if node["name"] not in server_names:
            continue
        if erases_disks:
            os.kill(node["pid"], signal.SIGSTOP)
            shutil.rmtree(node["data_dir"])
        os.kill(node["pid"], signal.SIGKILL)
    start_time = time.monotonic()
    start_times: list[tuple[str, float]] = []

    def get_health(status: Any) -> str:
        nodes = (node for node in status["nodes"] if node["name"] == server_names[0])
        return next((node["health"] for node in nodes), "down")

    def record_state(status: Any) -> bool:
        state = get_health(status) if status["phase"] != "replaying" else "replaying"
        if not start_times or state != start_times[-1][0]:
            start_times.append((state, time.monotonic() - start_time))
        return is_healthy(status)

    time.sleep(0.5)  # Until then, the status may show the killed processes as healthy.
    wait_for_status(cluster, record_state)
    print_figure(
        "rejoin with an empty disk" if erases_disks else "all servers killed",
        ", ".join(f"{state} at {seconds:.1f} s" for state, seconds in start_times),
    )


def measure_recoveries(
    cluster: Cluster, arguments: argparse.Namespace, history_directory: Path
) -> None:
    server_names = [node["name"] for node in cluster.read_nodes() if node["role"] == "server"]
    load = start_load(cluster, arguments.score_rate, arguments.train_rate, TIMEOUT_SECONDS - 1)
    try:
        if arguments.replicas > 1:
            measure_recovery(cluster, server_names[:1], erases_disks=True)
        # The log is longest shortly before the next checkpoint, which is due after 10 seconds.
        old_version = cluster.fetch_status()["checkpoint_version"]
        wait_for_status(cluster, lambda status: status.get("checkpoint_version", 0) > old_version)
        time.sleep(7)
    finally:
        load.send_signal(signal.SIGINT)
        finish_load(cluster, load, history_directory)
    measure_recovery(cluster, server_names, erases_disks=False)


def create_rows(features: Any, row_count: int) -> list[dict[str, int]]:
    """Field values are log-uniform up to a million, and so unlike those of `neurocut bench`."""
    names = features["categorical"] + features["numeric"]
    return [{name: int(1e6 ** random.random()) for name in names} for _ in range(row_count)]


def create_batch(features: Any, row_count: int, sequence: int) -> dict[str, object]:
    return {
        "transactions": create_rows(features, row_count),
        "labels": [random.random() < 0.02 for _ in range(row_count)],
        "producer_id": "timings",
        "sequence": sequence,
    }


def time_request(
    connection: http.client.HTTPConnection, headers: dict[str, str], route: str, request: object
) -> float:
    """Returns the milliseconds from the request's first byte to the response's last."""
    body = json.dumps(request, separators=(",", ":")).encode()
    # A random delay makes the request independent of the cluster's timers.
    time.sleep(random.uniform(0.01, 0.11))
    start_time = time.perf_counter()
    connection.request("POST", f"/v1/{route}", body, headers)
    response = connection.getresponse()
    content = response.read()
    if response.status != 200:
        sys.exit(f"/v1/{route} returned {response.status}: {content.decode()}")
    return 1000 * (time.perf_counter() - start_time)


def measure_idle_requests(cluster: Cluster, max_row_count: int) -> None:
    features = json.loads(cluster.fetch_text("/v1/model"))["features"]
    connection, headers = cluster.open_connection()
    sequences = itertools.count()
    for route, (row_count, repetition_count) in itertools.product(
        ("score", "train"), REPETITION_COUNTS.items()
    ):
        row_count = min(row_count, max_row_count)
        durations_ms = []
        for _ in range(repetition_count):
            if route == "train":
                request = create_batch(features, row_count, next(sequences))
            else:
                request = {"transactions": create_rows(features, row_count), "timeout_ms": 60_000}
            durations_ms.append(time_request(connection, headers, route, request))
        print_figure(
            f"idle {route}, {row_count} rows",
            f"median {statistics.median(durations_ms):.2f} ms, max {max(durations_ms):.2f} ms",
        )


def time_cluster(arguments: argparse.Namespace, directory: Path) -> None:
    start_time = time.monotonic()
    with run_cluster(arguments.model, arguments.partitions, arguments.replicas, True) as cluster:
        cpu_seconds = read_cpu_seconds(cluster.list_pids("server"))
        print_figure("up", f"{time.monotonic() - start_time:.2f} s, {cpu_seconds:.2f} server CPU s")
        warmup = start_load(cluster, arguments.score_rate, arguments.train_rate, 5)
        finish_load(cluster, warmup, directory)
        measure_cpu_per_row(cluster, 0, 2 * arguments.train_rate, 10, directory)
        measure_cpu_per_row(cluster, 4 * arguments.score_rate, 0, 10, directory)
        measure_mixed_load(cluster, arguments, directory)
        measure_recoveries(cluster, arguments, directory)
        # This comes last, because no history records its batches.
        measure_idle_requests(cluster, arguments.max_rows)
    time_command("inspect", arguments.model)
    time_command("verify", directory, output_path=directory / "report.txt")
    print((directory / "report.txt").read_text())


def time_large_batches(arguments: argparse.Namespace, directory: Path) -> None:
    with run_cluster(arguments.model, arguments.partitions, arguments.replicas, True) as cluster:
        features = json.loads(cluster.fetch_text("/v1/model"))["features"]
        connection, headers = cluster.open_connection()
        random.seed(1)
        load = start_load(cluster, 50, 0, TIMEOUT_SECONDS - 1)
        try:
            for sequence in range(5):
                request = create_batch(features, arguments.row_count, sequence)
                duration_ms = time_request(connection, headers, "train", request)
                print_figure(f"train, {arguments.row_count} rows", f"{duration_ms:.0f} ms")
        finally:
            load.send_signal(signal.SIGINT)
            scoring = finish_load(cluster, load, directory)["scoring"]
            print_figure("refused scores", f"{scoring['failures']} of {scoring['request_count']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True)
    cluster = subparsers.add_parser("cluster", help="start-up, requests, recovery and verify")
    cluster.set_defaults(run=time_cluster)
    cluster.add_argument("model", type=Path)
    cluster.add_argument("score_rate", type=float, help="scores a second; 4 times that run alone")
    cluster.add_argument("train_rate", type=float, help="rows a second; twice that run alone")
    cluster.add_argument("--seconds", type=int, default=25, help="duration of the mixed load")
    cluster.add_argument("--max-rows", type=int, default=10_000, help="limit for one request")
    batch = subparsers.add_parser("batch", help="five large batches during 50 scores a second")
    batch.set_defaults(run=time_large_batches)
    batch.add_argument("model", type=Path)
    batch.add_argument("row_count", type=int, help="rows in each batch")
    for subparser in (cluster, batch):
        subparser.add_argument("--partitions", type=int, default=2)
        subparser.add_argument("--replicas", type=int, default=2)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        arguments.run(arguments, Path(directory))


if __name__ == "__main__":
    main()
