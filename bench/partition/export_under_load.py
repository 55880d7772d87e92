#!/usr/bin/python3
"""Runs `neurocut export` during `neurocut bench`, and compares that time with the time before."""

import argparse
import json
import math
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from local_cluster import Cluster, build_command, run_cluster

WARMUP_SECONDS = 10
BASELINE_SECONDS = 15
WINDOW_SECONDS = 10


def sum_parameter_bytes(cluster: Cluster) -> int:
    return sum(node.get("parameter_bytes", 0) for node in cluster.fetch_status()["nodes"])


def find_passing_load(cluster: Cluster, loads: list[float]) -> float:
    """Returns the highest of `loads` that passes without an export. The lowest is not tested."""
    *higher_loads, lowest_load = sorted(loads, reverse=True)
    for load in higher_loads:
        with cluster.start_bench(f"--load={load}", f"--duration={WINDOW_SECONDS}") as bench:
            bench.communicate()
        if bench.returncode == 0:
            return load
    return lowest_load


def run_export(cluster: Cluster, output_directory: Path, options: list[str]) -> None:
    initial_bytes = peak_bytes = sum_parameter_bytes(cluster)
    start_time = time.monotonic()
    command = build_command("export", output_directory, f"--url={cluster.get_url()}", *options)
    process = subprocess.Popen(command)
    while not (result := os.wait4(process.pid, os.WNOHANG))[0]:
        peak_bytes = max(peak_bytes, sum_parameter_bytes(cluster))
        time.sleep(0.1)
    _, wait_status, usage = result
    if exit_status := os.waitstatus_to_exitcode(wait_status):
        raise subprocess.CalledProcessError(exit_status, command)
    print(
        f"Export: {time.monotonic() - start_time:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} s of"
        f" CPU, peak memory {usage.ru_maxrss * 1024 / 1e6:.0f} MB. The parameters of all servers"
        f" grew from {initial_bytes / 1e6:.0f} MB to {peak_bytes / 1e6:.0f} MB."
    )


def print_interval(name: str, seconds: list[Any]) -> None:
    def list_values(key: str) -> list[float]:
        return sorted(math.inf if second[key] is None else second[key] for second in seconds)

    def compute_miss_share(window: list[Any]) -> float:
        miss_count: int = sum(second["miss_count"] for second in window)
        request_count: int = sum(second["request_count"] for second in window)
        return miss_count / request_count

    window_starts = range(max(1, len(seconds) - WINDOW_SECONDS + 1))
    worst_share = max(
        compute_miss_share(seconds[start : start + WINDOW_SECONDS]) for start in window_starts
    )
    latencies = list_values("p99_ms")
    print(
        f"{name}: {sum(list_values('miss_count'))} of {sum(list_values('request_count'))} scores"
        f" missed, {worst_share:.2%} in the worst window; p99 {latencies[len(latencies) // 2]:.0f}"
        f" ms in the median second and {latencies[-1]:.0f} ms in the worst; acknowledgement p99"
        f" {list_values('acknowledgement_p99_ms')[-1]:.0f} ms in the worst second"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--partitions", type=int, default=8)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument(
        "--load", type=float, nargs="+", default=[1], help="of several, the highest that passes"
    )
    parser.add_argument("--output-directory", type=Path, help="where to write the temporary export")
    parser.add_argument(
        "--export", action="append", help="the options of one export; repeat it for more exports"
    )
    arguments = parser.parse_args()
    intervals = []
    with run_cluster(arguments.model, arguments.partitions, arguments.replicas) as cluster:
        load = find_passing_load(cluster, arguments.load)
        print(f"Load: {load}")
        start_time = math.ceil(time.time()) + 2
        schedule = [f"--start-time={start_time}", f"--warmup={WARMUP_SECONDS}", "--duration=3600"]
        with cluster.start_bench(f"--load={load}", *schedule) as bench:
            try:
                time.sleep(start_time + WARMUP_SECONDS - time.time())
                for options in arguments.export or [""]:
                    start_second = math.ceil(time.time() - start_time) + BASELINE_SECONDS
                    time.sleep(start_time + start_second - time.time())
                    with tempfile.TemporaryDirectory(dir=arguments.output_directory) as directory:
                        run_export(cluster, Path(directory, "export"), options.split())
                        intervals.append((start_second, math.ceil(time.time() - start_time)))
                        time.sleep(2)
            finally:
                bench.send_signal(signal.SIGINT)
            report = json.loads(bench.communicate()[0])
    for start_second, end_second in intervals:
        print_interval("Before", report["timeline"][start_second - BASELINE_SECONDS : start_second])
        print_interval("During", report["timeline"][start_second:end_second])
    print(f"Longest gap between versions: {report['longest_version_gap_ms']:.0f} ms")


if __name__ == "__main__":
    main()
