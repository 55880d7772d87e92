#!/usr/bin/python3
"""Checks the overload targets of docs/failures.md for each kind of client.

For each case, it finds the highest load at which at most 1% of the scores miss, and then triples
that load at once. `neurocut bench` trains and scores meanwhile, and its history is verified.
The exit status is 0 if every run meets the targets and returns to its usual latency.

Each server gets one of the last available cores. The clients get half of the other cores, and the
gateways and the controllers the rest. Every node has one thread. NEUROCUT_BINARY names the binary.
"""

import argparse
import dataclasses
import gc
import itertools
import json
import math
import os
import resource
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from grpc_stream import GrpcConnection, encode_call
from overload import MISS_SECONDS, MODEL_TEXT, PROMPT_SECONDS, draw_transaction, pin_servers
from request_streams import Connection, ConnectionPool, Exchange, draw_due_times, format_request

# The module `overload` puts these on the path.
# isort: split
from harness.cluster import Cluster
from harness.load import Load

MODEL_NAME = "fraud"
OVERLOAD_FACTOR = 3
MAX_MISS_SHARE = 0.01
MIN_ON_TIME_SHARE = 0.8
MIN_PROMPT_SHARE = 0.99
MAX_RECOVERED_LATENCY_RATIO = 1.5  # Of the medians after and before an overload.
LEAD_SECONDS = 3  # Of passing load before an overload, and for each trial of a rate.
RECOVERY_SECONDS = 2  # Until the latency must be as usual, which is then measured for as long.
IDLE_SECONDS = 2  # Before each load. The clients prepare their requests meanwhile.
# From 300 s on, `verify` also requires a log loss that this little training does not reach.
BENCH_SECONDS = 295
TRIAL_COUNT = 3  # A rate must pass this many times in a row.
RATE_STEP = 0.87
MIN_RATE = 200
ROW_POOL_SIZE = 4000
PIPELINE_COUNT = 8
POOL_CONNECTION_COUNT = 4096
MAX_CLIENT_PROCESS_COUNT = 8

# The rows a second, and the duration in seconds.
Phase = tuple[float, float]


@dataclasses.dataclass(frozen=True)
class Case:
    is_pipelined: bool = True  # Otherwise a connection has one request in flight.
    is_grpc: bool = False
    period_ms: int | None = None  # The due requests are sent together at each multiple of it.
    row_count: int = 1
    timeout_ms: int | None = None

    def encode_request(self) -> bytes:
        rows = [draw_transaction() for _ in range(self.row_count)]
        if self.is_grpc:
            return encode_call(MODEL_NAME, rows, self.timeout_ms)
        timeout = {"timeout_ms": self.timeout_ms} if self.timeout_ms else {}
        return format_request("/v1/score", json.dumps({"transactions": rows, **timeout}))

    def list_due_times(self, phases: list[Phase]) -> list[float]:
        due_times, begin_seconds = [], 0.0
        for rate, seconds in phases:
            due_times += draw_due_times(
                rate / self.row_count, begin_seconds, begin_seconds + seconds
            )
            begin_seconds += seconds
        if not self.period_ms:
            return due_times
        period_seconds = self.period_ms / 1000
        return [math.floor(value / period_seconds) * period_seconds for value in due_times]


CASES = {
    "poisson": Case(is_pipelined=False),
    "pipelined": Case(),
    "timer-10": Case(period_ms=10),
    "timer-40": Case(period_ms=40),
    "timer-100": Case(period_ms=100),
    "grpc": Case(is_grpc=True),
    "grpc-timer-40": Case(is_grpc=True, period_ms=40),
    "8-rows-timer-40": Case(row_count=8, period_ms=40),
    "32-rows": Case(is_pipelined=False, row_count=32),
    "65-rows": Case(is_pipelined=False, row_count=65),
    "timeout-30": Case(timeout_ms=30),
    "timeout-100-timer-40": Case(timeout_ms=100, period_ms=40),
}


def send_phases(
    case: Case, phases: list[Phase], port: int, start_time: float, process_count: int
) -> list[tuple[float, float, int]]:
    """Sends one process's share of `phases`. Tuples are faster to pickle than exchanges."""
    gc.disable()  # A collection would count as the cluster's latency.
    requests = [case.encode_request() for _ in range(ROW_POOL_SIZE // case.row_count)]
    due_times = case.list_due_times([(rate / process_count, seconds) for rate, seconds in phases])
    connection_count = PIPELINE_COUNT if case.is_pipelined else POOL_CONNECTION_COUNT
    connection_type = GrpcConnection if case.is_grpc else Connection
    pool = ConnectionPool(port, connection_type, math.ceil(connection_count / process_count))
    exchanges = pool.run_open_loop(
        itertools.cycle(requests), due_times, start_time, is_pipelined=case.is_pipelined
    )
    return [(item.send_seconds, item.latency_seconds, item.status) for item in exchanges]


def select_exchanges(exchanges: list[Exchange], begin: float, seconds: float) -> list[Exchange]:
    return [item for item in exchanges if begin <= item.send_seconds < begin + seconds]


def count_on_time(exchanges: list[Exchange]) -> int:
    return sum(item.status == 200 and item.latency_seconds < MISS_SECONDS for item in exchanges)


def is_passing(exchanges: list[Exchange]) -> bool:
    return count_on_time(exchanges) >= (1 - MAX_MISS_SHARE) * len(exchanges)


def compute_prompt_share(exchanges: list[Exchange]) -> float:
    return sum(item.latency_seconds < PROMPT_SECONDS for item in exchanges) / len(exchanges)


def compute_median_ms(exchanges: list[Exchange]) -> float:
    return 1000 * statistics.median(item.latency_seconds for item in exchanges)


@dataclasses.dataclass
class Clients:
    ports: list[int]  # Each process sends to one gateway.
    process_count: int

    def run_phases(self, case: Case, phases: list[Phase]) -> list[Exchange]:
        start_time = time.monotonic() + IDLE_SECONDS
        with ProcessPoolExecutor(self.process_count) as pool:
            futures = [
                pool.submit(send_phases, case, phases, port, start_time, self.process_count)
                for port in itertools.islice(itertools.cycle(self.ports), self.process_count)
            ]
            return [Exchange(*fields) for future in futures for fields in future.result()]

    def measure_capacity(self) -> float:
        """Returns the rows a second that a closed loop gets."""
        case = Case(row_count=16)
        requests = [case.encode_request() for _ in range(ROW_POOL_SIZE // case.row_count)]
        pool = ConnectionPool(self.ports[0], Connection, connection_count=32)
        exchanges = pool.run_closed_loop(itertools.cycle(requests), LEAD_SECONDS)
        return sum(item.status == 200 for item in exchanges) * case.row_count / LEAD_SECONDS

    def find_passing_rate(self, case: Case, capacity: float) -> float | None:
        rate = capacity * min(1, 1000 * MISS_SECONDS / (case.period_ms or 1))
        while (rate := RATE_STEP * rate) >= MIN_RATE:
            trials = (self.run_phases(case, [(rate, LEAD_SECONDS)]) for _ in range(TRIAL_COUNT))
            if all(map(is_passing, trials)):
                return rate
        return None

    def check_overload(self, case: Case, rate: float, seconds: float) -> bool:
        phases = [(rate, LEAD_SECONDS), (OVERLOAD_FACTOR * rate, seconds)]
        exchanges = self.run_phases(case, [*phases, (rate, 2 * RECOVERY_SECONDS)])
        before = select_exchanges(exchanges, 1, LEAD_SECONDS - 1)
        overload = select_exchanges(exchanges, LEAD_SECONDS, seconds)
        after = select_exchanges(
            exchanges, LEAD_SECONDS + seconds + RECOVERY_SECONDS, RECOVERY_SECONDS
        )
        on_time_share = count_on_time(overload) * case.row_count / seconds / rate
        prompt_share = compute_prompt_share(overload)
        first_share = compute_prompt_share(select_exchanges(overload, LEAD_SECONDS, 1))
        before_ms, after_ms = compute_median_ms(before), compute_median_ms(after)
        failed_count = sum(item.status != 200 for item in after)
        has_passed = (
            on_time_share >= MIN_ON_TIME_SHARE
            and prompt_share >= MIN_PROMPT_SHARE
            and failed_count <= MAX_MISS_SHARE * len(after)
            and after_ms <= MAX_RECOVERED_LATENCY_RATIO * before_ms
        )
        print(
            f"  {'pass' if has_passed else 'FAIL'}: on time {on_time_share:.0%} of passing;"
            f" within 100 ms {prompt_share:.2%} (first second {first_share:.1%});"
            f" p50 {before_ms:.1f} ms before, {after_ms:.1f} ms after;"
            f" {failed_count} of {len(after)} failed after"
            + ("" if is_passing(before) else "; the load had not passed just before"),
            flush=True,
        )
        return has_passed


def run_case(clients: Clients, name: str, capacity: float, arguments: argparse.Namespace) -> int:
    """Returns how many runs have passed."""
    rate = arguments.rate or clients.find_passing_rate(CASES[name], capacity)
    if rate is None:
        print(f"{name}: FAIL: no load from {MIN_RATE} rows a second passes", flush=True)
        return 0
    print(f"{name}: {rate:.0f} rows a second pass", flush=True)
    return sum(
        clients.check_overload(CASES[name], rate, arguments.seconds) for _ in range(arguments.runs)
    )


def run_cases(cluster: Cluster, clients: Clients, arguments: argparse.Namespace) -> bool:
    clients.measure_capacity()  # The first rows load the servers' memory.
    capacity = clients.measure_capacity()
    print(f"capacity: {capacity:.0f} rows a second", flush=True)
    passed_count, run_count = 0, arguments.runs * len(arguments.cases)
    for name in arguments.cases:
        load = Load(
            cluster, score_rate=100, train_rate=arguments.train_rate, duration=BENCH_SECONDS
        )
        try:
            passed_count += run_case(clients, name, capacity, arguments)
        finally:
            load.stop()
    print(f"{passed_count} of {run_count} runs passed")
    return bool(passed_count == run_count)


def main() -> int:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--runs", type=int, default=3, help="overloads for each case")
    parser.add_argument("--seconds", type=int, default=10, help="duration of each overload")
    parser.add_argument("--servers", type=int, default=min(3, len(cores) // 3))
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--rate", type=float, help="the passing rows a second; default: measured")
    parser.add_argument("--train-rate", type=float, default=300, help="training rows a second")
    arguments = parser.parse_args()
    if not 1 <= arguments.servers <= len(cores) - 2:
        parser.error(f"--servers must be at least 1, and leave 2 of the {len(cores)} cores")
    if arguments.runs * (arguments.seconds + 10) > BENCH_SECONDS / 2:
        parser.error(f"--runs * (--seconds + 10) must be at most {BENCH_SECONDS // 2}")
    client_core_count = (len(cores) - arguments.servers) // 2
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    os.sched_setaffinity(0, cores[client_core_count : -arguments.servers])
    with tempfile.TemporaryDirectory() as directory:
        cluster, model = Cluster(Path(directory) / "cluster"), Path(directory) / "model.toml"
        model.write_text(MODEL_TEXT)
        try:
            layout = {
                "partitions": 1,
                "replicas": arguments.servers,
                "gateways": arguments.gateways,
            }
            cluster.start(model=model, threads=1, port=0, **layout)
            pin_servers(cluster, cores[-arguments.servers :])
            os.sched_setaffinity(0, cores[:client_core_count])
            ports = [int(url.rpartition(":")[2]) for url in cluster.list_urls()]
            clients = Clients(ports, min(client_core_count, MAX_CLIENT_PROCESS_COUNT))
            has_passed = run_cases(cluster, clients, arguments)
        finally:
            cluster.stop()
        os.sched_setaffinity(0, cores)
        result = cluster.verify_histories(threads=len(cores), check=False)
        print(result.stdout, result.stderr, sep="", end="")
        return 0 if has_passed and result.returncode == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
