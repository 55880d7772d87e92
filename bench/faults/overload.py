#!/usr/bin/python3
"""Measures overloads and demanding clients beside a passing load (docs/failures.md).

Each of up to three servers gets one of the last available cores. The clients get half of the other
cores, and the gateway and the controllers the rest.
NEUROCUT_BINARY names the binary (default: build/bin/neurocut).
"""

import argparse
import collections
import dataclasses
import functools
import gc
import itertools
import json
import os
import random
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from request_streams import Exchange, format_request, run_stream

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(SOURCE_DIRECTORY / "tests/system"))

from harness.cluster import Cluster  # noqa: E402

# Rows are costly, so that the servers saturate before the gateway and the clients do. Without
# max_active, large input values make a row hundreds of times as costly.
MODEL_TEXT = (
    SOURCE_DIRECTORY / "examples/small.toml"
).read_text() + "fan_out = 250\ndense_neurons = 0\n[training.hidden]\nmax_active = 0\n"
MAX_SERVER_COUNT = 3
MIN_CORE_COUNT = 4
FIELD_NAMES = [f"f{index:02}" for index in range(48)]
ROW_POOL_SIZE = 10_000
FILE_ROW_COUNT = 50_000
MISS_SECONDS = 0.05
PROMPT_SECONDS = 0.1
LEAD_SECONDS = 3  # Of passing load before a sudden overload.
PREPARATION_SECONDS = 2


def draw_transaction() -> dict[str, int]:
    return {name: int(10_000 ** random.random()) for name in FIELD_NAMES}


@dataclasses.dataclass
class Client:
    name: str
    rows_per_second: float | None  # None sends as fast as the answers arrive.
    row_count: int = 1
    is_producer: bool = False
    timeout_ms: int | None = None
    input_value: float | None = None
    connection_count: int = 8
    start_seconds: float = 0
    query_path: str | None = None  # Sends GET requests in place of rows.

    def draw_rows(self) -> str:
        if self.input_value is None:
            return '"transactions":' + json.dumps(
                [draw_transaction() for _ in range(self.row_count)]
            )
        values = [self.input_value] * len(FIELD_NAMES)
        indices = (random.sample(range(10_000), len(values)) for _ in range(self.row_count))
        return '"inputs":' + json.dumps([{"indices": row, "values": values} for row in indices])

    def make_requests(self) -> Iterator[bytes]:
        if self.query_path:
            return itertools.repeat(format_request(self.query_path, "", method="GET"))
        pool = [self.draw_rows() for _ in range(ROW_POOL_SIZE // self.row_count)]
        if not self.is_producer:
            timeout = f',"timeout_ms":{self.timeout_ms}' if self.timeout_ms else ""
            return itertools.cycle(
                [format_request("/v1/score", f"{{{rows}{timeout}}}") for rows in pool]
            )
        labels = [int(random.random() < 0.03) for _ in range(self.row_count)]
        members = f'"producer_id":"{uuid.uuid4()}","labels":{labels}'
        return (
            format_request("/v1/train", f'{{{members},"sequence":{sequence},{rows}}}')
            for sequence, rows in enumerate(itertools.cycle(pool))
        )

    def send_requests(self, port: int, start_time: float, seconds: float) -> list[Exchange]:
        gc.disable()  # A collection would count as the cluster's latency.
        requests = self.make_requests()
        time.sleep(max(0, start_time + self.start_seconds - time.monotonic()))
        rate = self.rows_per_second and self.rows_per_second / self.row_count
        exchanges = run_stream(
            port, requests, rate, self.connection_count, seconds - self.start_seconds
        )
        for exchange in exchanges:
            exchange.send_seconds += self.start_seconds
        return [exchange for exchange in exchanges if exchange.send_seconds >= 0]


def print_result(
    client: Client, exchanges: list[Exchange], seconds: float, passing_rate: float
) -> None:
    def format_prompt_share(end_seconds: float) -> str:
        latencies = [item.latency_seconds for item in exchanges if item.send_seconds < end_seconds]
        return f"{sum(value < PROMPT_SECONDS for value in latencies) / max(1, len(latencies)):.2%}"

    served = sorted(item.latency_seconds for item in exchanges if item.status == 200)
    text = f"  {client.name}: {dict(collections.Counter(item.status for item in exchanges))}"
    if served:
        text += f"; {len(served) * client.row_count / seconds:.0f} rows/s"
        text += f", p50 {served[len(served) // 2] * 1000:.0f} ms"
        text += f", p99 {served[len(served) * 99 // 100] * 1000:.0f} ms"
    if not client.is_producer:
        on_time_count = sum(latency < MISS_SECONDS for latency in served)
        on_time_rate = on_time_count * client.row_count / seconds
        text += (
            f"; on time {on_time_rate:.0f} rows/s ({on_time_rate / passing_rate:.0%} of passing)"
        )
        text += f", misses {1 - on_time_count / len(exchanges):.2%}"
        text += f"; answered in 100 ms {format_prompt_share(seconds)}"
        text += f" (first second {format_prompt_share(1)})"
    print(text, flush=True)


def run_case(
    cluster: Cluster,
    clients: list[Client],
    seconds: float,
    passing_rate: float,
    action: Callable[[], None] | None,
) -> None:
    """Reports on the time from 0 to `seconds`, with one line for all clients of equal name."""
    port = int(cluster.list_urls()[0].rpartition(":")[2])
    start_time = time.monotonic() + PREPARATION_SECONDS
    start_time -= min(client.start_seconds for client in clients)
    with ProcessPoolExecutor(len(clients)) as pool:
        futures = [
            pool.submit(client.send_requests, port, start_time, seconds) for client in clients
        ]
        if action:
            time.sleep(start_time + 1 - time.monotonic())
            action()
        exchanges = collections.defaultdict(list)
        for client, future in zip(clients, futures, strict=True):
            exchanges[client.name].extend(future.result())
    for name, client in {client.name: client for client in clients}.items():
        print_result(client, exchanges[name], seconds, passing_rate)


def pause_server(cluster: Cluster) -> None:
    with cluster.pause_node("server-1"):
        time.sleep(2)


def score_file(cluster: Cluster, path: Path) -> None:
    start_time = time.monotonic()
    cluster.run_client("score", path)
    print(f"  file: {FILE_ROW_COUNT / (time.monotonic() - start_time):.0f} rows/s")


def list_cases(score_rate: float, train_rate: float) -> dict[str, list[Client]]:
    producer = Client("producer", train_rate, 100, is_producer=True, start_seconds=-LEAD_SECONDS)

    def make_load(rate: float, row_count: int = 1, timeout_ms: int | None = None) -> list[Client]:
        return [
            Client("scores", rate, row_count, timeout_ms=timeout_ms, start_seconds=-LEAD_SECONDS),
            producer,
        ]

    def make_overload(row_count: int = 1, timeout_ms: int | None = None) -> list[Client]:
        excess = Client("scores", 2 * score_rate, row_count, timeout_ms=timeout_ms)
        return [*make_load(score_rate, row_count, timeout_ms), excess]

    others = make_load(score_rate / 2)
    return {
        "passing": make_load(score_rate),
        "pause": make_load(score_rate),
        "3x": make_overload(),
        "3x-from-idle": [Client("scores", 3 * score_rate), producer],
        "3x-8-rows": make_overload(row_count=8),
        "3x-64-rows": make_overload(row_count=64),
        "3x-65-rows": make_overload(row_count=65),
        "3x-200-rows": make_overload(row_count=200),
        "3x-timeout-20": make_overload(timeout_ms=20),
        "3x-timeout-50": make_overload(timeout_ms=50),
        "3x-timeout-100": make_overload(timeout_ms=100),
        "one-connection": [*others, Client("excess", 3 * score_rate, connection_count=1)],
        "idle-file": [producer],
        "file": others,
        "large-requests": [*others, Client("large", None, 5000, connection_count=2)],
        "costly-scores": [*others, Client("costly", None, input_value=1000)],
        "costly-batch": [
            *others,
            Client("costly", 1, 1000, is_producer=True, input_value=1000),
        ],
        "large-batches": [
            *others,
            Client("large", None, 10_000, is_producer=True, connection_count=4),
        ],
        "backfill": [
            *others,
            Client("backfill", 40_000, 100, is_producer=True, connection_count=400),
        ],
        "training-flood": [
            *others,
            Client("flood", None, 100, is_producer=True, connection_count=400),
        ],
        "queries": [
            *others,
            Client("metrics", 4000, connection_count=1, query_path="/metrics"),
            Client("queries", 4000, connection_count=1, query_path="/v1/producers/unknown"),
        ],
    }


def pin_servers(cluster: Cluster, cores: list[int]) -> None:
    for node, core in zip(cluster.list_nodes("server"), cores, strict=True):
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            os.sched_setaffinity(int(thread.name), [core])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("score_rate", type=float, help="scores a second of the passing load")
    parser.add_argument("train_rate", type=float, help="its training rows a second")
    parser.add_argument("--seconds", type=int, default=20, help="duration of each case")
    parser.add_argument("--cases", nargs="+", choices=list_cases(1, 1), help="default: all")
    arguments = parser.parse_args()
    cases = list_cases(arguments.score_rate, arguments.train_rate)
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < MIN_CORE_COUNT:
        parser.error(f"needs {MIN_CORE_COUNT} cores, but {len(cores)} are available")
    server_count = min(MAX_SERVER_COUNT, len(cores) - 2)
    client_core_count = (len(cores) - server_count) // 2
    os.sched_setaffinity(0, cores[client_core_count:-server_count])
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        model, table = Path(directory) / "model.toml", Path(directory) / "rows.jsonl"
        model.write_text(MODEL_TEXT)
        table.write_text(
            "".join(json.dumps(draw_transaction()) + "\n" for _ in range(FILE_ROW_COUNT))
        )
        actions = {
            "pause": functools.partial(pause_server, cluster),
            "idle-file": functools.partial(score_file, cluster, table),
            "file": functools.partial(score_file, cluster, table),
        }
        try:
            cluster.start(model=model, partitions=1, replicas=server_count, threads=1, port=0)
            pin_servers(cluster, cores[-server_count:])
            os.sched_setaffinity(0, cores[:client_core_count])
            for name in arguments.cases or cases:
                print(f"{name} (load average {os.getloadavg()[0]:.0f}):", flush=True)
                run_case(
                    cluster, cases[name], arguments.seconds, arguments.score_rate, actions.get(name)
                )
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
