#!/usr/bin/python3
"""Measures what the idle nodes of a large local cluster cost, to find what grows with its size.

A TCP segment with data counts as one message.
"""

import argparse
import re
import statistics
import subprocess
import time
from pathlib import Path

from local_cluster import Cluster, read_cpu_seconds, run_cluster

SETTLING_SECONDS = 20
SAMPLE_SECONDS = 20
ROLES = ("server", "controller", "gateway")

# Messages sent, messages received and bytes sent, by the socket's inode.
SocketCounters = dict[str, tuple[int, ...]]


def find_number(pattern: str, text: str) -> int:
    match = re.search(pattern + r"\s*(\d+)", text)
    return int(match[1]) if match else 0


def read_socket_counters() -> SocketCounters:
    text = subprocess.check_output(["ss", "-tineHO", "state", "established"], text=True)
    names = ["data_segs_out:", "data_segs_in:", "bytes_sent:"]
    return {
        f"socket:[{find_number('ino:', line)}]": tuple(find_number(name, line) for name in names)
        for line in text.splitlines()
    }


def measure_processes(pids: list[int]) -> dict[int, dict[str, float]]:
    start_time = time.monotonic()
    start_cpu = {pid: read_cpu_seconds([pid]) for pid in pids}
    before = read_socket_counters()
    time.sleep(SAMPLE_SECONDS)
    seconds = time.monotonic() - start_time
    end_cpu = {pid: read_cpu_seconds([pid]) for pid in pids}
    after = read_socket_counters()
    results = {}
    for pid in pids:
        names = [path.resolve().name for path in Path(f"/proc/{pid}/fd").iterdir()]
        sockets = [name for name in names if name in after]
        sent, received, sent_bytes = (
            sum(after[name][index] - before.get(name, (0, 0, 0))[index] for name in sockets)
            for index in range(3)
        )
        results[pid] = {
            "connections": len(sockets),
            "sent/s": sent / seconds,
            "received/s": received / seconds,
            "sent kB/s": sent_bytes / seconds / 1000,
            "CPU %": 100 * (end_cpu[pid] - start_cpu[pid]) / seconds,
            "private MiB": find_number("RssAnon:", Path(f"/proc/{pid}/status").read_text()) / 1024,
        }
    return results


def measure_cluster(cluster: Cluster) -> None:
    pids = [pid for role in ROLES for pid in cluster.list_pids(role)]
    print(f"CPU until ready: {read_cpu_seconds(pids) / len(pids):.2f} s for each node")
    time.sleep(SETTLING_SECONDS)
    results = measure_processes(pids)
    for role in ROLES:
        rows = [results[pid] for pid in cluster.list_pids(role)]
        print(f"{role}: median and maximum of {len(rows)}")
        for name in rows[0]:
            values = [row[name] for row in rows]
            print(f"  {name:12} {statistics.median(values):9.1f} {max(values):9.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--partitions", type=int, default=40)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--gateways", type=int, default=1)
    arguments = parser.parse_args()
    start_time = time.monotonic()
    layout = (arguments.partitions, arguments.replicas)
    with run_cluster(arguments.model, *layout, gateway_count=arguments.gateways) as cluster:
        print(f"Ready after {time.monotonic() - start_time:.1f} s")
        measure_cluster(cluster)


if __name__ == "__main__":
    main()
