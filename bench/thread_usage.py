#!/usr/bin/env python3
"""Prints where the threads and the steps of a running `up --secure` cluster spend their time."""

import argparse
import collections
import json
import os
import ssl
import time
import urllib.request
from pathlib import Path

# Nanoseconds on a core, nanoseconds in the run queue, and times scheduled, by node and thread kind.
ThreadCounters = collections.Counter[tuple[str, str, int]]


def read_thread_counters(nodes: list[dict[str, str]]) -> ThreadCounters:
    counters: ThreadCounters = collections.Counter()
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            kind = "first" if task.name == str(node["pid"]) else "others"
            for index, field in enumerate((task / "schedstat").read_text().split()):
                counters[node["name"], kind, index] += int(field)
    return counters


def read_idle_and_steal_seconds() -> tuple[float, float]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return (ticks[3] + ticks[4]) / os.sysconf("SC_CLK_TCK"), ticks[7] / os.sysconf("SC_CLK_TCK")


def read_metrics(url: str, client_directory: Path) -> dict[str, float]:
    token = (client_directory / "admin.token").read_text().strip()
    request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": f"Bearer {token}"})
    context = ssl.create_default_context(cafile=client_directory / "ca.crt")
    with urllib.request.urlopen(request, context=context) as response:
        lines = response.read().decode().splitlines()
    series = (line.rsplit(" ", 1) for line in lines if line.startswith("neurocut_"))
    return {name.removeprefix("neurocut_"): float(value) for name, value in series}


def format_means(increases: dict[str, float], prefix: str, condition: str, count: float) -> str:
    """Formats the family's seconds as milliseconds for each of `count` events."""
    parts = []
    for name, seconds in increases.items():
        if name.startswith(prefix) and condition in name and seconds >= count / 10000 > 0:
            label = name.replace(condition, "").split('"')[1]
            parts.append(f"{label} {1000 * seconds / count:.1f}")
    return ", ".join(parts)


def print_completions(increases: dict[str, float]) -> None:
    parts = []
    for name, count in increases.items():
        if not name.startswith("step_completions_total") or count <= 0:
            continue
        _, event, _, stage, _ = name.split('"')
        prefix = name.replace("completions_total", "completion_seconds_total").rstrip("}")
        times = (increases[f'{prefix},share="{share}"}}'] for share in ("half", "p90", "last"))
        parts.append(
            f"{event}{stage} " + "/".join(f"{1000 * total / count:.0f}" for total in times)
        )
    print("half/90%/last, ms:", ", ".join(parts))


def print_latencies(increases: dict[str, float]) -> None:
    step_count = increases['step_attempts_total{outcome="prepared"}']
    row_count = increases["applied_rows_total"] / max(step_count, 1)
    phases = format_means(increases, "step_phase_seconds_total", "", step_count)
    print(f"{step_count:.0f} steps of {row_count:.0f} rows, ms: {phases}")
    print_completions(increases)
    print("waits, ms:", format_means(increases, "step_delay_seconds_total", "", step_count))
    for name, count in increases.items():
        if name.startswith("traced_scores_total") and count > 0:
            condition = name.split("{")[1].rstrip("}")
            parts = format_means(increases, "traced_score_seconds_total", condition, count)
            print(f"{count:.0f} scores with {condition}, ms: {parts}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    nodes = json.loads((arguments.data_directory / "nodes.json").read_text())
    url = next(node["url"] for node in nodes if "url" in node)
    client_directory = arguments.data_directory / "cluster" / "client"

    first_metrics = read_metrics(url, client_directory)
    first_counters, first_seconds = read_thread_counters(nodes), read_idle_and_steal_seconds()
    time.sleep(arguments.seconds)
    counters, last_seconds = read_thread_counters(nodes), read_idle_and_steal_seconds()
    metrics = read_metrics(url, client_directory)

    counters.subtract(first_counters)
    idle, steal = (
        (last_seconds[index] - first_seconds[index]) / arguments.seconds for index in (0, 1)
    )
    print(f"cores idle {idle:.1f}, stolen {steal:.1f}; first/other threads, running+runnable %:")
    for node in nodes:
        parts = []
        for kind in ("first", "others"):
            running, runnable = (
                counters[node["name"], kind, index] / arguments.seconds / 1e7 for index in (0, 1)
            )
            parts.append(f"{running:.0f}+{runnable:.0f}")
        print(f"{node['name'][0]}{node['name'].rsplit('-', 1)[1]} {'/'.join(parts)}", end=", ")
    print()
    print_latencies({name: value - first_metrics.get(name, 0) for name, value in metrics.items()})


if __name__ == "__main__":
    main()
