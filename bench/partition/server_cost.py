#!/usr/bin/python3
"""Measures the servers' busy cores under several loads, beside `neurocut inspect`'s estimate."""

import argparse
import json
import random
import re
import subprocess
import time
import tomllib
from pathlib import Path

from local_cluster import Cluster, build_command, read_cpu_seconds, run_cluster

WARMUP_SECONDS = 3
MEASURED_SECONDS = 5
SAMPLE_ROW_COUNT = 300


def make_sample(model: Path) -> str:
    fields = tomllib.loads(model.read_text())["features"]["categorical"]
    generator = random.Random(1)
    rows = (
        {field: generator.randrange(10**6) for field in fields} for _ in range(SAMPLE_ROW_COUNT)
    )
    return "".join(json.dumps(row) + "\n" for row in rows)


def estimate_busy_cores(arguments: argparse.Namespace, rates: list[str]) -> float:
    layout = [f"--partitions={arguments.partitions}", f"--replicas={arguments.replicas}"]
    command = build_command("inspect", arguments.model, "--sample=-", *layout, *rates)
    report = subprocess.check_output(command, input=make_sample(arguments.model), text=True)
    return float(re.findall(r"about ([\d.]+) of their", report)[0])


def measure_busy_cores(cluster: Cluster, rates: list[str]) -> float:
    pids = cluster.list_pids("server")
    schedule = [f"--warmup={WARMUP_SECONDS}", f"--duration={MEASURED_SECONDS}"]
    with cluster.start_bench(*rates, *schedule) as bench:
        time.sleep(WARMUP_SECONDS)
        start_cpu_seconds = read_cpu_seconds(pids)
        time.sleep(MEASURED_SECONDS)
        cpu_seconds = read_cpu_seconds(pids) - start_cpu_seconds
        bench.communicate()
    return cpu_seconds / MEASURED_SECONDS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="a model file with categorical fields")
    parser.add_argument("loads", nargs="+", metavar="SCORE_RATE,TRAIN_RATE")
    parser.add_argument("--partitions", type=int, default=8)
    parser.add_argument("--replicas", type=int, default=3)
    arguments = parser.parse_args()
    with run_cluster(arguments.model, arguments.partitions, arguments.replicas) as cluster:
        for load in arguments.loads:
            score_rate, train_rate = load.split(",")
            rates = [f"--score-rate={score_rate}", f"--train-rate={train_rate}"]
            print(
                f"{score_rate} scored and {train_rate} trained rows a second:"
                f" {measure_busy_cores(cluster, rates):.2f} busy cores,"
                f" {estimate_busy_cores(arguments, rates):.1f} estimated"
            )


if __name__ == "__main__":
    main()
