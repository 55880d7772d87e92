#!/usr/bin/env python3
"""Prints where the time of each run went, as Markdown, from the files of capture_timeline.py."""

import argparse
import collections
import gzip
import json
import math
import re
import statistics
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

SUFFIX = ".timeline.json.gz"
SHARES = ("half", "p90", "last")
LATENCY_BANDS = ("under_30ms", "from_30ms", "from_50ms")
SCORE_PARTS = (
    *("input", "batching", "pass_wait", "first_reply", "median_reply", "last_reply"),
    *("hedged_reply", "merge", "peer", "version_read", "reply"),
)
REPLY_PARTS = ("send", "transit", "server_queue", "server_compute")
LISTED_NODE_COUNT = 12
# A late node is a slower machine from this share of steal time, or of more CPU time for each visit
# than its group's median. It has more work from this excess over the median of its stage.
MIN_STEAL_SHARE = 0.1
MIN_EXCESS_RATIO = 1.3


class Metrics:
    """The increases of Prometheus series, added over gateways."""

    def __init__(self, gateways: Iterable[dict[str, Any]]) -> None:
        self.families = collections.defaultdict(list)
        for gateway in gateways:
            for series, value in gateway["metrics"].items():
                labels = dict(re.findall(r'(\w+)="([^"]*)"', series))
                self.families[series.partition("{")[0]].append((labels, float(value)))

    def sum_by(self, family: str, label: str, **filters: str) -> dict[str, float]:
        sums: dict[str, float] = collections.defaultdict(float)
        for labels, value in self.families[family]:
            if filters.items() <= labels.items():
                sums[labels.get(label, "")] += value
        return sums

    def sum_series(self, family: str, **filters: str) -> float:
        return sum(self.sum_by(family, "", **filters).values())


class Machine:
    def __init__(self, capture: dict[str, Any]) -> None:
        self.capture = capture
        self.nodes: list[dict[str, Any]] = capture["nodes"]
        self.role = "+".join(sorted({node["role"] for node in self.nodes})) or "no node"
        self.core_count: int = capture["core_count"]
        self.rates: dict[str, float] = collections.defaultdict(float)
        for name, increase in capture["counters"].items():
            self.rates[name] = increase / capture["duration"]

    def sum_node_rates(self, counter: str) -> float:
        return sum(self.rates[f"process/{node['name']}/{counter}"] for node in self.nodes)

    def split_cores(self) -> dict[str, float]:
        """Divides the machine's cores into parts that do not overlap."""
        user, system = self.sum_node_rates("user"), self.sum_node_rates("system")
        busy_states = ("user", "nice", "system", "irq", "softirq")
        busy = sum(self.rates[f"cpu/{state}"] for state in busy_states)
        return {
            "node, user": user,
            "node, kernel": system,
            "other processes and interrupts": max(0, busy - user - system),
            "steal": self.rates["cpu/steal"],
            "idle, for the disk": self.rates["cpu/iowait"],
            "idle": self.rates["cpu/idle"],
        }


class Run:
    def __init__(self, paths: Iterable[Path]) -> None:
        self.machines = [Machine(json.loads(gzip.decompress(path.read_bytes()))) for path in paths]
        self.duration = statistics.median(machine.capture["duration"] for machine in self.machines)
        self.gateways = [
            gateway for machine in self.machines for gateway in machine.capture["gateways"].values()
        ]
        self.gateway_metrics = Metrics(self.gateways)
        # A gateway that missed a scrape has seen fewer attempts.
        self.cluster_gateway: dict[str, Any] = max(
            (gateway for gateway in self.gateways if "placement" in gateway),
            key=lambda gateway: Metrics([gateway]).sum_series("step_attempts_total"),
            default={"metrics": {}},
        )
        self.cluster_metrics = Metrics([self.cluster_gateway])
        self.score_count = self.gateway_metrics.sum_series("http_rows_total", route="score")
        self.row_count = self.cluster_metrics.sum_series("applied_rows_total")
        self.step_count = self.cluster_metrics.sum_series("step_attempts_total", outcome="prepared")

    def get_layers(self, partition: int) -> str:
        layers = "?"
        for partition_range in self.cluster_gateway.get("placement", []):
            if partition_range["first_partition"] <= partition:
                layers = ",".join(map(str, partition_range["layers"]))
        return layers

    def group_machines(self) -> dict[str, list[Machine]]:
        """By role. Machines with one server also appear under its layers."""
        groups = collections.defaultdict(list)
        for machine in self.machines:
            groups[machine.role].append(machine)
            if machine.role == "server" and len(machine.nodes) == 1:
                layers = self.get_layers(machine.nodes[0]["partition"])
                groups[f"server, layers {layers}"].append(machine)
        return dict(sorted(groups.items()))


def divide(numerator: float, denominator: float) -> float:
    return numerator / denominator if denominator else math.nan


def format_cell(value: str | float) -> str:
    if isinstance(value, str):
        return value
    if math.isnan(value):
        return ""
    return f"{value:,.0f}" if abs(value) >= 100 else f"{round(value, 2):.3g}"


def format_spread(values: Iterable[float]) -> str:
    """The median, the 90th percentile and the maximum."""
    ordered = sorted(values)
    ranks = [math.ceil(len(ordered) * percent / 100) for percent in (50, 90, 100)]
    return " / ".join(format_cell(ordered[rank - 1]) for rank in ranks)


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    print(f"\n{title}\n\n| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for row in rows:
        print(f"| {' | '.join(map(format_cell, row))} |")


def print_overview(run: Run) -> None:
    discarded_count = run.cluster_metrics.sum_series("step_attempts_total", outcome="discarded")
    view_change_count = run.cluster_metrics.sum_series("view_changes_total")
    error_count = sum(len(gateway["errors"]) for gateway in run.gateways)
    print(
        f"\n{len(run.machines)} machines for {run.duration:.0f} s: "
        f"{run.score_count / run.duration:,.0f} scores and {run.row_count / run.duration:,.0f} "
        f"training rows a second. The traces cover {run.step_count:.0f} steps and "
        f"{discarded_count:.0f} discarded attempts. The view changed {view_change_count:.0f} "
        f"times, and {error_count} scrapes failed."
    )


def print_steps(run: Run) -> None:
    metrics = run.cluster_metrics
    stages = sorted(metrics.sum_by("step_completions_total", "stage", event="forward"), key=int)

    def make_row(event: str, stage: str | None = None) -> list[str | float]:
        filters = {"event": event, "stage": stage or "0"}
        count = metrics.sum_series("step_completions_total", **filters)
        participant_count = metrics.sum_series("step_completion_participants_total", **filters)
        seconds = metrics.sum_by("step_completion_seconds_total", "share", **filters)
        half, p90, last = (1e3 * divide(seconds[share], count) for share in SHARES)
        name = event if stage is None else f"{event}, stage {stage}"
        return [name, divide(participant_count or math.nan, count), half, p90, last, last - p90]

    def make_hop_rows(suffix: str) -> list[list[str | float]]:
        return [make_row(f"forward{suffix}", stage) for stage in stages] + [
            make_row(f"backward{suffix}", stage) for stage in reversed(stages)
        ]

    header = ["Event", "Participants", "Half", "90%", "Last", "Long tail"]
    final_events = ("pass_report", "gradients", "deltas", "preparation", "commit")
    print_table(
        "Mean ms from a step's start. Participants are passes, then servers, then groups.",
        header,
        [make_row("rows"), *make_hop_rows(""), *map(make_row, final_events)],
    )
    print_table(
        "Mean ms from the start of a training pass's hop until its partitions had replied.",
        ["Hop", *header[2:]],
        ([row[0], *row[2:]] for row in make_hop_rows("_reply")),
    )
    for title, family, label in (
        ("Mean ms of a step's phases.", "step_phase_seconds_total", "phase"),
        ("Mean ms for which a step waited for one node.", "step_delay_seconds_total", "cause"),
    ):
        sums = metrics.sum_by(family, label)
        print_table(title, list(sums), [[1e3 * value / run.step_count for value in sums.values()]])


def print_scores(run: Run) -> None:
    metrics = run.gateway_metrics
    counts = metrics.sum_by("traced_scores_total", "latency")
    local_counts = metrics.sum_by("traced_local_scores_total", "latency")
    part_rows: list[list[str | float]] = []
    reply_rows: list[list[str | float]] = []
    for band in filter(counts.get, LATENCY_BANDS):
        sums = metrics.sum_by("traced_score_seconds_total", "part", latency=band)
        means = [1e3 * sums[part] / counts[band] for part in SCORE_PARTS]
        percentage = 100 * counts[band] / sum(counts.values())
        forwarded_percentage = 100 * (1 - local_counts[band] / counts[band])
        part_rows.append([band, percentage, forwarded_percentage, sum(means), *means])
        family = "traced_reply_seconds_total"
        for stage in sorted(metrics.sum_by(family, "stage", latency=band)):
            for share in SHARES:
                sums = metrics.sum_by(family, "part", latency=band, stage=stage, share=share)
                means = [1e3 * divide(sums[part], local_counts[band]) for part in REPLY_PARTS]
                reply_rows.append([band, stage, share, sum(means), *means])
    print_table(
        f"Mean ms of {sum(counts.values()):,.0f} sampled scores, inside their gateways.",
        ["Latency", "% of scores", "% forwarded", "Total", *SCORE_PARTS],
        part_rows,
    )
    print_table(
        "Mean ms from a hop's start to its reply, for the scores that were not forwarded.",
        ["Latency", "Stage", "Reply", "Total", *REPLY_PARTS],
        reply_rows,
    )


def print_machines(run: Run) -> None:
    time_rows: list[list[str | float]] = []
    spread_rows: list[list[str | float]] = []
    for name, machines in run.group_machines().items():
        shares = [
            {part: 100 * cores / machine.core_count for part, cores in parts.items()}
            for machine in machines
            for parts in [machine.split_cores()]
        ]
        means = [statistics.mean(share[part] for share in shares) for part in shares[0]]
        time_rows.append([name, len(machines), sum(each.core_count for each in machines), *means])
        spread_rows.append(
            [
                name,
                format_spread(
                    100 - share["idle"] - share["idle, for the disk"] for share in shares
                ),
                format_spread(share["steal"] for share in shares),
                format_spread(100 * machine.sum_node_rates("run_queue") for machine in machines),
                format_spread(machine.sum_node_rates("time_slices") for machine in machines),
                format_spread(machine.rates["tcp/RetransSegs"] for machine in machines),
                format_spread(each.capture.get("resident_bytes", 0) / 1e6 for each in machines),
            ]
        )
    print_table(
        "Mean % of the machines' cores.",
        ["Role", "Machines", "Cores", *run.machines[0].split_cores()],
        time_rows,
    )
    print_table(
        "Median / 90% / maximum of the machines.",
        ["Role", "% not idle", "% steal", "% in the run queue", "Slices/s", "Retransmits/s", "MB"],
        spread_rows,
    )


def print_costs(run: Run) -> None:
    rows: list[list[str | float]] = []
    for role in sorted({machine.role for machine in run.machines}):
        totals: dict[str, float] = collections.defaultdict(float)
        for machine in (machine for machine in run.machines if machine.role == role):
            node_names = {node["name"] for node in machine.nodes}
            for counter, rate in machine.rates.items():
                match counter.split("/"):
                    case ["process", name, "user" | "system" as mode]:
                        label = f"node, {mode}" if name in node_names else name
                        totals[f"CPU us of {label}"] += 1e6 * rate
                    case ["network", interface, "tx_bytes" | "tx_packets" as unit]:
                        totals[f"{unit} on {interface}"] += rate
                    case ["disk", _, "written_bytes"]:
                        totals["bytes written to disks"] += rate
        cpu_total = sum(total for name, total in totals.items() if name.startswith("CPU"))
        for name, total in sorted(totals.items()):
            if name.startswith("CPU") and total < cpu_total / 50:
                continue
            amount = total * run.duration
            rows.append(
                [role, name, total, divide(amount, run.score_count), divide(amount, run.row_count)]
            )
    print_table(
        "Sums over each role. Each of the last two columns charges the whole sum to one load.",
        ["Role", "Resource", "A second", "A score", "A training row"],
        rows,
    )


def print_late_nodes(run: Run) -> None:
    delays = run.cluster_metrics.sum_by("node_step_delay_seconds_total", "node")
    visits = run.cluster_metrics.sum_by("server_visits_total", "node")
    sent_bytes = run.cluster_metrics.sum_by("server_sent_bytes_total", "node")
    machines = {node["name"]: machine for machine in run.machines for node in machine.nodes}
    nodes = {node["name"]: node for machine in run.machines for node in machine.nodes}
    servers = [name for name, node in nodes.items() if node["role"] == "server"]
    layers = {name: run.get_layers(nodes[name]["partition"]) for name in servers}
    costs = {
        name: machines[name].rates[f"process/{name}/user"] / max(1, visits[name])
        for name in servers
    }

    def compare(values: dict[str, float], name: str, peers: list[str]) -> float:
        return divide(values[name], statistics.median(values[p] for p in peers)) if peers else 1

    rows: list[list[str | float]] = []
    reason_delays: dict[str, float] = collections.defaultdict(float)
    for name in sorted(delays.keys() & nodes.keys(), key=lambda name: -delays[name]):
        group = [peer for peer in servers if nodes[peer]["partition"] == nodes[name]["partition"]]
        stage = [peer for peer in servers if layers[peer] == layers.get(name)]
        steal_share = machines[name].rates["cpu/steal"] / machines[name].core_count
        cost_ratio = compare(costs, name, group)
        work_ratios = [compare(v, name, p) for v in (visits, sent_bytes) for p in (group, stage)]
        health = run.cluster_gateway.get("unhealthy_nodes", {}).get(name, "healthy")
        if not health.startswith("healthy") or "left the view" in health:
            reason = "fault"
        elif steal_share >= MIN_STEAL_SHARE:
            reason = "steal time"
        elif max(work_ratios[1], work_ratios[3]) >= MIN_EXCESS_RATIO:
            reason = "more work"
        elif cost_ratio >= MIN_EXCESS_RATIO:
            reason = "slower CPU"
        else:
            reason = "none of these" if group else "a controller"
        delay_ms = 1e3 * delays[name] / run.step_count
        reason_delays[reason] += delay_ms
        description = f"{name}, layers {layers[name]}" if group else name
        rows.append([description, delay_ms, 100 * steal_share, cost_ratio, *work_ratios, reason])
    ratio_names = [
        f"{work} / {peers}" for work in ("Visits", "Bytes") for peers in ("group", "stage")
    ]
    print_table(
        "The nodes for which steps waited longest. Ratios are to the median of those peers.",
        ["Node", "ms a step", "% steal", "CPU a visit / group", *ratio_names, "Reason"],
        rows[:LISTED_NODE_COUNT],
    )
    print_table(
        f"Mean ms a step of all {len(rows)} such nodes, by the first reason that applies.",
        list(reason_delays),
        [list(reason_delays.values())],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="with a subdirectory for each machine")
    parser.add_argument("runs", nargs="*", help="default: all")
    arguments = parser.parse_args()
    paths = collections.defaultdict(list)
    for path in sorted(arguments.directory.rglob(f"*{SUFFIX}")):
        paths[path.name.removesuffix(SUFFIX)].append(path)
    names = arguments.runs or sorted(paths)
    if not names or not set(names) <= paths.keys():
        parser.error(f"{arguments.directory} has {SUFFIX} files of the runs {sorted(paths)}")
    for name in names:
        run = Run(paths[name])
        print(f"\n## {name}")
        print_overview(run)
        if run.step_count:
            print_steps(run)
            print_late_nodes(run)
        print_scores(run)
        print_machines(run)
        print_costs(run)


if __name__ == "__main__":
    main()
