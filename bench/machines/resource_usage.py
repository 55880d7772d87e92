#!/usr/bin/env python3
"""Measures one machine's CPU, memory and traffic, and summarizes such measurements by role."""

import argparse
import collections
import json
import os
import statistics
import subprocess
import time
from pathlib import Path


def read_process_statistics() -> list[list[str]]:
    """Returns the fields of /proc/PID/stat for each neurocut process."""
    pids = subprocess.run(["pgrep", "--exact", "neurocut"], capture_output=True, text=True).stdout
    return [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids.split()]


def read_counters(interface: str) -> dict[str, float]:
    """The units make each counter's rate a percentage of one core, MB/s or packets a second."""
    percent_per_tick = 100 / os.sysconf("SC_CLK_TCK")
    user, nice, system, _, _, interrupt, soft_interrupt, steal = (
        int(field) for field in Path("/proc/stat").read_text().split()[1:9]
    )
    process_ticks = sum(int(fields[13]) + int(fields[14]) for fields in read_process_statistics())
    traffic = Path("/sys/class/net", interface, "statistics")
    return {
        "machine_cpu": (user + nice + system + interrupt + soft_interrupt) * percent_per_tick,
        "process_cpu": process_ticks * percent_per_tick,
        "steal": steal * percent_per_tick,
        "sent_mb": int((traffic / "tx_bytes").read_text()) / 1e6,
        "sent_packets": int((traffic / "tx_packets").read_text()),
    }


def measure_usage(arguments: argparse.Namespace) -> None:
    time.sleep(max(0, arguments.start_time - time.time()))
    initial_counters = read_counters(arguments.interface)
    time.sleep(arguments.duration)
    usage = {
        name: (value - initial_counters[name]) / arguments.duration
        for name, value in read_counters(arguments.interface).items()
    }
    page_count = sum(int(fields[23]) for fields in read_process_statistics())
    usage["resident_mb"] = page_count * os.sysconf("SC_PAGE_SIZE") / 1e6
    print(json.dumps({"role": arguments.role, "usage": usage}))


def print_summary(arguments: argparse.Namespace) -> None:
    usages = collections.defaultdict(list)
    for path in arguments.files:
        measurement = json.loads(path.read_text())
        usages[measurement["role"]].append(measurement["usage"])
    print("Median / maximum of each role's machines")
    for role, machines in sorted(usages.items()):
        columns = {name: [machine[name] for machine in machines] for name in machines[0]}
        cells = [
            f"{name} {statistics.median(values):.0f} / {max(values):.0f}"
            for name, values in columns.items()
        ]
        print(f"{len(machines)} x {role}: {', '.join(cells)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    measure = commands.add_parser("measure", help="print this machine's usage as JSON")
    measure.add_argument("--role", required=True)
    measure.add_argument("--interface", required=True, help="the cluster's network interface")
    measure.add_argument("--start-time", type=float, required=True, help="Unix time")
    measure.add_argument("--duration", type=float, required=True, help="seconds")
    measure.set_defaults(run_command=measure_usage)
    summarize = commands.add_parser("summarize", help="combine the outputs of `measure`")
    summarize.add_argument("files", type=Path, nargs="+")
    summarize.set_defaults(run_command=print_summary)
    arguments = parser.parse_args()
    arguments.run_command(arguments)


if __name__ == "__main__":
    main()
