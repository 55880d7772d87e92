#!/usr/bin/python3
"""Measures the throughput and the memory of one `neurocut ingest` process (docs/ingest.md).

The scripted broker of the tests serves generated messages, so that a topic needs no memory.
NEUROCUT_BINARY names the binary (default: build/bin/neurocut).
"""

import argparse
import http.server
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))

from harness.cluster import Cluster
from harness.gateway import Gateway
from harness.kafka_broker import Partition, ScriptedBroker
from harness.kafka_protocol import encode_batch, encode_record
from harness.processes import build_command

FIELDS = [f"f{index:02}" for index in range(48)]
LINEAR_MODEL = f"""
[features]
categorical = {FIELDS}
[network]
neurons = 2_000_000
layer_shares = [1]
dense_neurons = 0
"""
BATCH_SIZE = 1000
TEMPLATE_COUNT = 50
ID_DIGITS = 10
ID_PLACEHOLDER = ID_DIGITS * "#"
START_TIME_MS = 1_700_000_000_000
DURATION_MS = 30_000  # The timestamps of each topic span this time.


class GeneratedPartition(Partition):  # type: ignore[misc]
    """Cycles through `values`. Their id at offset N is `first_id + N * id_stride`."""

    def __init__(
        self, values: list[bytes], size: int, first_id: int, id_stride: int, timestamp_ms: int
    ) -> None:
        super().__init__()
        self.end_offset = size // BATCH_SIZE * BATCH_SIZE
        self.first_id, self.id_stride, self.timestamp_ms = first_id, id_stride, timestamp_ms
        self.templates = []
        for start in range(0, len(values), BATCH_SIZE):
            records = enumerate(values[start : start + BATCH_SIZE])
            data = b"".join(encode_record(index, None, value, {}) for index, value in records)
            template = np.frombuffer(data, np.uint8).copy()
            starts = [match.start() for match in re.finditer(ID_PLACEHOLDER.encode(), data)]
            self.templates.append((template, np.add.outer(starts, np.arange(ID_DIGITS))))

    def read_batches(self, offset: int, end_offset: int, max_size: int) -> bytes:
        output = bytearray()
        for base in range(offset - offset % BATCH_SIZE, end_offset, BATCH_SIZE):
            if len(output) >= max_size:
                break
            template, digit_indices = self.templates[base // BATCH_SIZE % len(self.templates)]
            data = template.copy()
            ids = self.first_id + (base + np.arange(BATCH_SIZE)) * self.id_stride
            data[digit_indices] = ids[:, None] // 10 ** np.arange(ID_DIGITS) % 10 + ord("0")
            attributes = self.timestamp_ms + base * DURATION_MS // self.end_offset, -1, 0
            output += encode_batch(base, BATCH_SIZE, BATCH_SIZE, data.tobytes(), *attributes)
        return bytes(output)


def encode_message(fields: dict[str, object]) -> bytes:
    return json.dumps({"id": ID_PLACEHOLDER} | fields, separators=(",", ":")).encode()


def generate_payments() -> list[bytes]:
    generator = random.Random(1)
    return [
        encode_message(
            {field: str(int(10 ** generator.uniform(0, 6))) for field in FIELDS}
            | {"fraud": int(generator.random() < 0.02)}
        )
        for _ in range(TEMPLATE_COUNT * BATCH_SIZE)
    ]


def create_topics(broker: ScriptedBroker, options: argparse.Namespace) -> None:
    # Row N has the id N * stride, so with labels each row finds one, anywhere in the table.
    stride, count = max(1, options.labels // options.rows), options.partitions
    first = GeneratedPartition(generate_payments(), options.rows // count, 0, 0, START_TIME_MS)
    partitions = broker.create_topic("payments", count)
    for index in range(count):
        partitions[index] = GeneratedPartition(
            [], first.end_offset, index * stride, count * stride, START_TIME_MS
        )
        shift = index * TEMPLATE_COUNT // count
        partitions[index].templates = first.templates[shift:] + first.templates[:shift]
    labels = [encode_message({"fraud": int(index % 47 == 0)}) for index in range(BATCH_SIZE)]
    label_time_ms = START_TIME_MS + 86_400_000
    broker.create_topic("labels")[0] = GeneratedPartition(
        labels, options.labels, 0, 1, label_time_ms
    )


def start_discarding_proxy(gateway: Gateway) -> str:
    """Returns the URL of a proxy that acknowledges batches itself, so only `ingest` is timed."""
    last_sequences: dict[str, int] = {}

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if batch := re.match(rb'{"producer_id":"(.*?)".{0,50}?(\d+),"no_rollback', body):
                last_sequences[f"/v1/producers/{batch[1].decode()}"] = int(batch[2])
                content = json.dumps({"duplicate": False}).encode()
            else:
                data = body if self.command == "POST" else None
                with urllib.request.urlopen(gateway.url + self.path, data) as response:
                    content = response.read()
            if self.path in last_sequences:
                ranges = [{"first": 0, "last": last_sequences[self.path]}]
                content = json.dumps(json.loads(content) | {"ranges": ranges}).encode()
            header = f"HTTP/1.1 200 OK\r\nContent-Length: {len(content)}\r\n\r\n"
            self.wfile.write(header.encode() + content)

        do_GET = do_POST  # noqa: N815

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def run_ingest(cluster: Cluster, address: str, options: argparse.Namespace) -> None:
    gateway = cluster.get_gateway()
    url = start_discarding_proxy(gateway) if options.discard else gateway.url
    command = build_command("ingest", brokers=address, topic="payments", label="fraud", url=url)
    command += ["--until-end", *options.ingest_options]
    label_directory = cluster.directory.parent / "labels"
    if options.labels:
        command += ["--labels-topic=labels", "--id-field=id", "--label-delay=1h"]
        command += ["--default-label=0", f"--label-directory={label_directory}"]
        command += ["--has-earlier-labels"]
    start_time = time.monotonic()
    process = subprocess.Popen(command)
    _, exit_status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start_time
    if exit_status != 0:
        sys.exit(f"ingest ended with the wait status {exit_status}")
    row_count = options.rows if options.discard else gateway.get_status()["applied_rows"]
    table_size = sum(path.stat().st_size for path in label_directory.glob("*/table/*"))
    print(
        f"{row_count} rows in {seconds:.1f} s, {row_count / seconds:.0f} a second; "
        f"CPU {usage.ru_utime + usage.ru_stime:.1f} s; peak memory {usage.ru_maxrss / 1e3:.0f} MB; "
        f"label table {table_size / 1e6:.0f} MB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--partitions", type=int, default=4)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--discard", action="store_true", help="acknowledges rows unlearned")
    parser.add_argument("--labels", type=int, default=0, help="joins this many labels")
    parser.add_argument("ingest_options", nargs="*", help="after --")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ScriptedBroker() as broker:
        create_topics(broker, options)
        model = Path(directory) / "model.toml"
        model.write_text(LINEAR_MODEL)
        cluster = Cluster(Path(directory) / "data")
        try:
            cluster.start(model=model, servers=options.servers, replicas=1, port=0, threads=2)
            run_ingest(cluster, broker.address, options)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
