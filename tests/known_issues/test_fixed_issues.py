"""Fixed bugs whose real-process tests are slow or depend on timing. CI has C++ tests of them."""

import asyncio
import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.workload import make_batch
from known_issue import check_promise, create_snapshot
from pipelining import encode_request, open_connection, read_status_code

pytestmark = pytest.mark.manual

WIDE_INPUT_COUNT = 280_000
# It has 36 million connections.
WIDE_MODEL = f"""
[network]
neurons = {WIDE_INPUT_COUNT}
layer_shares = [1]
dense_neurons = 128
inputs_per_row = 10
"""


def make_wide_batch(producer_id, sequence, row_count, row_width):
    """Returns a batch for WIDE_MODEL. Consecutive rows have consecutive ranges of inputs."""
    generator = random.Random(sequence)
    rows = []
    for row_index in range(sequence * row_count, (sequence + 1) * row_count):
        start = row_index * row_width % WIDE_INPUT_COUNT
        values = generator.choices([0.01, -0.01, 0.02], k=row_width)
        rows.append({"indices": list(range(start, start + row_width)), "values": values})
    labels = [index % 2 for index in range(row_count)]
    return {"producer_id": producer_id, "sequence": sequence, "inputs": rows, "labels": labels}


async def send_empty_ranges(gateway, producer_count, first_sequence):
    claim = {"sequence": first_sequence, "last_sequence": first_sequence + 1}
    pending_ids = [f"p{index}" for index in range(producer_count)]
    async with open_connection(gateway) as (reader, writer):
        while pending_ids:
            sent_ids, pending_ids = pending_ids[:2000], pending_ids[2000:]
            bodies = (claim | {"producer_id": producer_id} for producer_id in sent_ids)
            writer.write(b"".join(encode_request("/v1/train", body) for body in bodies))
            for producer_id in sent_ids:
                if (status_code := await read_status_code(reader)) != 200:
                    assert status_code in (429, 503, 504)
                    pending_ids.append(producer_id)


def test_idle_producers_do_not_make_a_rollback_uncertain(start_cluster):
    """74,000 producers have a history at each of 15 snapshots, which are then deleted."""
    cluster = start_cluster()
    gateway = cluster.get_gateway()
    versions = []
    for index in range(15):
        asyncio.run(asyncio.wait_for(send_empty_ranges(gateway, 74_000, 2 * index), 240))
        versions.append(create_snapshot(cluster))
    for version in versions:
        cluster.run_client("snapshot", "delete", version)
    versions = []
    for sequence in range(12):
        gateway.train_batch(make_batch(sequence))
        versions.append(create_snapshot(cluster))
    cluster.run_client("rollback", to_version=versions[1])
    reply = gateway.fetch_json("/v1/producers/ledger")
    check_promise(not reply["possibly_rolled_back_ranges"], str(reply))
    assert reply["rolled_back_ranges"] == [{"first": 2, "last": 11}]


def test_rollback_counts_only_the_parameters_that_differ(configure_cluster):
    """The snapshot is a chain of files whose overridden values exceed the limit of 26 million."""
    cluster = configure_cluster(model_text=WIDE_MODEL, replicas=1)
    cluster.start()
    gateway = cluster.get_gateway()
    for sequence in range(56):
        gateway.train_batch(make_wide_batch("ledger", sequence, 40, 1000))
    version = create_snapshot(cluster)
    gateway.train_batch(make_wide_batch("bad-feed", 0, 2, 4))
    result = cluster.run_client("rollback", to_version=version, check=False)
    check_promise("differ from the snapshot" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


def test_slow_replica_does_not_get_a_valid_batch_413(configure_cluster):
    """The batch's gradients exceed the memory budget of one server, but not that of both."""
    cluster = configure_cluster(model_text=WIDE_MODEL)
    cluster.start()
    gateway = cluster.get_gateway()
    sequences = itertools.count()

    def train_small_batches(duration_seconds):
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            gateway.train_batch(make_wide_batch("live", next(sequences), 64, 10))

    def throttle_server(stop_event):
        while not stop_event.wait(0.02):
            with cluster.pause_nodes("server-1", min_seconds=0.04):
                pass

    train_small_batches(2)
    for index in range(5):
        batch = make_wide_batch(f"backfill-{index}", 0, 170, 1000)
        with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
            pool.submit(throttle_server, stop_event := threading.Event())
            stack.callback(stop_event.set)
            train_small_batches(5)
            response = gateway.send_request("/v1/train", batch)
        if response.status_code == 413:
            train_small_batches(11)
            gateway.train_batch(batch)
        check_promise(response.status_code != 413, f"only the resend succeeded: {response.text}")
