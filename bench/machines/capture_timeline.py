#!/usr/bin/env python3
"""Records what one machine did during one run, for report_timeline.py.

Run the bundle's copy on every machine, in the background. It sleeps between samples, and writes
OUTPUT_DIRECTORY/RUN.timeline.json.gz with the increase of each counter during the run.
"""

import argparse
import collections
import contextlib
import gzip
import json
import os
import re
import ssl
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

BUNDLE = Path(__file__).resolve().parent
SAMPLE_INTERVAL_SECONDS = 10
SCRAPE_TIMEOUT_SECONDS = 3
SECONDS_PER_TICK = 1 / os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# Every gateway reports the same series of the cluster, so only these record them.
CLUSTER_GATEWAYS = ("gateway-0", "gateway-1")
GATEWAY_SERIES = re.compile(
    r'traced_|link_|http_(rows|responses)_total|http_latency_seconds.*route="score"'
)
CLUSTER_SERIES = re.compile(
    r"(node_)?step_\w+_total|applied_rows_total|view_changes_total|server_visits_total"
    r"|server_sent_bytes_total|epoch$"
)
# A new coordinator starts these at 0.
COORDINATOR_SERIES = re.compile(r"(node_)?step_|view_changes_total")

Counters = dict[str, float]


def read_text(path: Path) -> str:
    """Returns an empty string for a process that has ended, or a file that the kernel lacks."""
    try:
        return path.read_text(errors="replace")
    except OSError:
        return ""


def read_machine_counters() -> Counters:
    ticks = read_text(Path("/proc/stat")).split()[1:]
    counters = {
        f"cpu/{state}": int(count) * SECONDS_PER_TICK
        for state, count in zip(CPU_STATES, ticks, strict=False)
    }
    for line in read_text(Path("/proc/net/dev")).splitlines()[2:]:
        interface, *fields = line.replace(":", " ").split()
        for name, index in (("rx_bytes", 0), ("rx_packets", 1), ("tx_bytes", 8), ("tx_packets", 9)):
            counters[f"network/{interface}/{name}"] = int(fields[index])
    for line in read_text(Path("/proc/diskstats")).splitlines():
        _, _, device, *fields = line.split()
        if Path("/sys/block", device, "device").exists():
            counters[f"disk/{device}/written_bytes"] = int(fields[6]) * 512
            counters[f"disk/{device}/busy_seconds"] = int(fields[9]) / 1e3
    tcp_lines = re.findall(r"^Tcp: (.*)", read_text(Path("/proc/net/snmp")), re.MULTILINE)
    for name, value in zip(*map(str.split, tcp_lines), strict=True):
        if name in ("OutSegs", "RetransSegs"):
            counters[f"tcp/{name}"] = int(value)
    return counters


def read_process_counters(node_names: list[str]) -> dict[tuple[str, str, str], float]:
    """The keys are a process id, the name of its node or else of its program, and a counter."""
    counters: dict[tuple[str, str, str], float] = collections.defaultdict(float)
    for directory in Path("/proc").glob("[0-9]*"):
        match = re.fullmatch(r"(\d+) \((.*)\) (.*)\n", read_text(directory / "stat"), re.DOTALL)
        if match is None:
            continue
        pid, name, fields = match[1], match[2], match[3].split()
        arguments = read_text(directory / "cmdline").split("\0") if name == "neurocut" else [""]
        nodes = [argument for argument in arguments if argument in node_names]
        if nodes and Path(arguments[0]).resolve().is_relative_to(BUNDLE):
            name = nodes[0]
            counters[pid, name, "resident_bytes"] = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
            for task in directory.glob("task/*"):
                if scheduler_fields := read_text(task / "schedstat").split():
                    counters[pid, name, "run_queue"] += int(scheduler_fields[1]) / 1e9
                    counters[pid, name, "time_slices"] += int(scheduler_fields[2])
        name = name.split("/")[0]  # Such as kworker/0:1.
        counters[pid, name, "user"] = int(fields[11]) * SECONDS_PER_TICK
        counters[pid, name, "system"] = int(fields[12]) * SECONDS_PER_TICK
    return counters


class GatewayScraper:
    """Sums the increases of one gateway's counters, across restarts and changes of coordinator."""

    def __init__(self, node: dict[str, Any]) -> None:
        client_directory = BUNDLE / "deployment" / "client"
        self.url = f"https://{node['host']}:{node['http_port']}"
        self.context = ssl.create_default_context(cafile=client_directory / "ca.crt")
        self.token = (client_directory / "monitor.token").read_text().strip()
        self.has_cluster_series = node["name"] in CLUSTER_GATEWAYS
        self.previous_values: Counters = {}
        self.increases: Counters = collections.defaultdict(float)
        self.errors: list[str] = []

    def fetch_text(self, path: str) -> str:
        request = urllib.request.Request(
            self.url + path, headers={"Authorization": f"Bearer {self.token}"}
        )
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.context)
        )
        try:
            with opener.open(request, timeout=SCRAPE_TIMEOUT_SECONDS) as response:
                return str(response.read().decode())
        except OSError as error:
            self.errors.append(f"{path}: {error}")
            return ""

    def scrape_metrics(self) -> None:
        values = {
            series: float(value)
            for series, value in re.findall(
                r"^neurocut_(.*) (\S+)$", self.fetch_text("/metrics"), re.MULTILINE
            )
            if GATEWAY_SERIES.match(series)
            or (self.has_cluster_series and CLUSTER_SERIES.match(series))
        }
        previous_epoch = self.previous_values.get("epoch")
        if values.get("epoch", previous_epoch) != previous_epoch:
            for series in filter(COORDINATOR_SERIES.match, list(self.previous_values)):
                del self.previous_values[series]
        for series, value in values.items():
            starts_at_zero = previous_epoch is not None and COORDINATOR_SERIES.match(series)
            previous_value = self.previous_values.get(series, 0 if starts_at_zero else value)
            self.increases[series] += value - previous_value if value >= previous_value else value
        self.previous_values |= values

    def summarize_run(self) -> dict[str, Any]:
        summary: dict[str, Any] = {"metrics": round_counters(self.increases), "errors": self.errors}
        if self.has_cluster_series:
            with contextlib.suppress(ValueError):
                status = json.loads(self.fetch_text("/v1/status"))
                summary["placement"] = status["placement"]
                summary["unhealthy_nodes"] = {
                    node["name"]: f"{node['health']} {node['detail']}".strip()
                    for node in status.get("nodes", [])
                    if node["health"] != "healthy" or node["is_slow"]
                }
        return summary


def round_counters(counters: Counters) -> Counters:
    """Leaves out zeros, and keeps six digits."""
    return {name: float(f"{value:.6g}") for name, value in counters.items() if value > 0}


def subtract_counters(counters: Counters, previous_counters: Counters) -> Counters:
    return round_counters(
        {name: value - previous_counters.get(name, 0) for name, value in counters.items()}
    )


def list_nodes(host: str) -> list[dict[str, Any]]:
    """Returns the cluster file's entries of the nodes on `host`."""
    host_directory = BUNDLE / "deployment" / "hosts" / host
    if not host_directory.is_dir():
        return []
    names = (host_directory / "nodes").read_text().split()
    cluster = tomllib.loads((host_directory / "cluster.toml").read_text())
    return [node for node in cluster["nodes"] if node["name"] in names]


def capture_run(host: str, start_time: float, duration: float) -> dict[str, Any]:
    nodes = list_nodes(host)
    node_names = [node["name"] for node in nodes]
    scrapers = {node["name"]: GatewayScraper(node) for node in nodes if node["role"] == "gateway"}
    time.sleep(max(0, start_time - time.time()))
    initial_time = time.time()
    initial_counters = counters = read_machine_counters()
    initial_processes = read_process_counters(node_names)
    steal_seconds = []
    sample_time = initial_time
    while sample_time < start_time + duration:
        for scraper in scrapers.values():
            if sample_time == initial_time or scraper.has_cluster_series:
                scraper.scrape_metrics()
        sample_time = min(sample_time + SAMPLE_INTERVAL_SECONDS, start_time + duration)
        time.sleep(max(0, sample_time - time.time()))
        previous_counters, counters = counters, read_machine_counters()
        steal_seconds.append(round(counters["cpu/steal"] - previous_counters["cpu/steal"], 2))
    measured_duration = time.time() - initial_time
    increases = subtract_counters(counters, initial_counters)
    process_increases: Counters = collections.defaultdict(float)
    resident_bytes = 0.0
    for key, value in read_process_counters(node_names).items():
        if key[2] == "resident_bytes":
            resident_bytes += value
        else:
            process_increases[f"process/{key[1]}/{key[2]}"] += value - initial_processes.get(key, 0)
    for scraper in scrapers.values():
        scraper.scrape_metrics()
    processor = re.search(r"model name\s*: (.*)", read_text(Path("/proc/cpuinfo")))
    return {
        "host": host,
        "nodes": [{key: node.get(key) for key in ("name", "role", "partition")} for node in nodes],
        "processor": processor[1] if processor else "",
        "core_count": os.cpu_count(),
        "start_delay": round(initial_time - start_time, 2),
        "duration": round(measured_duration, 3),
        "counters": increases | round_counters(process_increases),
        "resident_bytes": resident_bytes,  # Of the nodes, at the end.
        "steal_seconds": steal_seconds,  # For each sample interval.
        "gateways": {name: scraper.summarize_run() for name, scraper in scrapers.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True, help="as for start-nodes; any other has no nodes")
    parser.add_argument("--run", required=True, help="a name, the same on every machine")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--duration", type=float, required=True, help="seconds")
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    if arguments.duration <= 0 or arguments.start_time + arguments.duration <= time.time():
        parser.error("--duration must be positive, and end in the future")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    capture = capture_run(arguments.host, arguments.start_time, arguments.duration)
    path = arguments.output_directory / f"{arguments.run}.timeline.json.gz"
    path.write_bytes(gzip.compress(json.dumps(capture, separators=(",", ":")).encode()))


if __name__ == "__main__":
    main()
