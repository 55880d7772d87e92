#!/usr/bin/python3
"""Measures admitted scores at a multiple of a passing load (docs/failures.md).

Each of three servers gets one of the last available cores, and all other processes share the rest.
NEUROCUT_BINARY names the binary (default: build/bin/neurocut).
"""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(SOURCE_DIRECTORY / "tests/system"))

from harness.fault_cluster import FaultCluster  # noqa: E402
from harness.load import Load  # noqa: E402

# Rows are costly, so that the servers saturate before the gateway and the load generator do.
MODEL_TEXT = (
    SOURCE_DIRECTORY / "examples/small.toml"
).read_text() + "fan_out = 250\ndense_neurons = 0\n"
SERVER_COUNT = 3
WARMUP_SECONDS = 5


def print_report(label: str, report: dict[str, Any]) -> None:
    scoring = report["scoring"]
    latency = scoring["admitted_latency"]
    print(
        f"{label}: {scoring['admitted_per_second']:.0f} scores admitted a second,",
        f"p50 {latency['p50_ms']:.0f} ms, p99 {latency['p99_ms']:.0f} ms,",
        f"failures {scoring['failures']};",
        f"{report['training']['acknowledged_rows_per_second']:.0f} rows trained a second,",
        f"gap {report['longest_version_gap_ms']:.0f} ms",
    )


def measure_overload(cluster: FaultCluster, arguments: argparse.Namespace) -> None:
    def start_load(multiple: int) -> Load:
        return Load(
            cluster,
            score_rate=multiple * arguments.score_rate,
            train_rate=multiple * arguments.train_rate,
            warmup=WARMUP_SECONDS,
            drain_timeout=3,
        )

    load = start_load(1)
    time.sleep(WARMUP_SECONDS + 4)
    with cluster.pause_nodes("server-1"):
        time.sleep(2)
    time.sleep(4)
    print_report("1x, with a pause", load.stop())
    load = start_load(3)
    time.sleep(WARMUP_SECONDS + arguments.seconds)
    print_report("3x", load.stop())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("score_rate", type=float, help="scores a second of the passing load")
    parser.add_argument("train_rate", type=float, help="its training rows a second")
    parser.add_argument("--seconds", type=int, default=30, help="duration of the overload")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= SERVER_COUNT:
        parser.error(f"needs {SERVER_COUNT + 1} cores, but {len(cores)} are available")
    os.sched_setaffinity(0, cores[:-SERVER_COUNT])
    with tempfile.TemporaryDirectory() as directory:
        cluster = FaultCluster(Path(directory) / "cluster")
        model = Path(directory) / "model.toml"
        model.write_text(MODEL_TEXT)
        cluster.configure(model, partitions=1, replicas=SERVER_COUNT, gateways=1)
        for name, core in zip(cluster.list_names("server"), cores[-SERVER_COUNT:], strict=True):
            cluster.command_prefixes[name] = ["taskset", "--cpu-list", str(core)]
        try:
            cluster.start()
            measure_overload(cluster, arguments)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
