"""Runs `neurocut export` during `neurocut bench`, and compares that time with the time before."""

import argparse
import json
import math
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from local_cluster import Cluster, build_command, run_cluster

WARMUP_SECONDS = 5
EXPORT_START_SECOND = 20


def sum_parameter_bytes(cluster: Cluster) -> int:
    return sum(node.get("parameter_bytes", 0) for node in cluster.fetch_status()["nodes"])


def run_export(cluster: Cluster) -> int:
    """Returns the exit status of the command."""
    initial_bytes = peak_bytes = sum_parameter_bytes(cluster)
    start_time = time.monotonic()
    command = build_command("export", cluster.directory / "export", f"--url={cluster.get_url()}")
    process = subprocess.Popen(command)
    while not (result := os.wait4(process.pid, os.WNOHANG))[0]:
        peak_bytes = max(peak_bytes, sum_parameter_bytes(cluster))
        time.sleep(0.1)
    _, wait_status, usage = result
    print(
        f"Export: {time.monotonic() - start_time:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} s of"
        f" CPU, peak memory {usage.ru_maxrss * 1024 / 1e6:.0f} MB. The parameters of all servers"
        f" grew from {initial_bytes / 1e6:.0f} MB to {peak_bytes / 1e6:.0f} MB."
    )
    return os.waitstatus_to_exitcode(wait_status)


def print_interval(name: str, seconds: list[Any]) -> None:
    def list_values(key: str) -> list[float]:
        return sorted(math.inf if second[key] is None else second[key] for second in seconds)

    latencies = list_values("p99_ms")
    print(
        f"{name}: {sum(list_values('miss_count'))} of {sum(list_values('request_count'))} scores"
        f" missed; p99 {latencies[len(latencies) // 2]:.0f} ms in the median second and"
        f" {latencies[-1]:.0f} ms in the worst; acknowledgement p99"
        f" {list_values('acknowledgement_p99_ms')[-1]:.0f} ms in the worst second"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--partitions", type=int, default=8)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--load", type=float, default=1)
    arguments = parser.parse_args()
    with run_cluster(arguments.model, arguments.partitions, arguments.replicas) as cluster:
        start_time = math.ceil(time.time()) + 2
        schedule = [f"--start-time={start_time}", f"--warmup={WARMUP_SECONDS}", "--duration=3600"]
        with cluster.start_bench(f"--load={arguments.load}", *schedule) as bench:
            try:
                time.sleep(start_time + EXPORT_START_SECOND - time.time())
                exit_status = run_export(cluster)
                end_second = math.ceil(time.time() - start_time)
                time.sleep(2)
            finally:
                bench.send_signal(signal.SIGINT)
            report = json.loads(bench.communicate()[0])
    print_interval("Before", report["timeline"][WARMUP_SECONDS:EXPORT_START_SECOND])
    print_interval("During", report["timeline"][EXPORT_START_SECOND:end_second])
    print(f"Longest gap between versions: {report['longest_version_gap_ms']:.0f} ms")
    return exit_status


if __name__ == "__main__":
    raise SystemExit(main())
