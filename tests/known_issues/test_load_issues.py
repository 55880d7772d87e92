"""Valid traffic that delays or fails other requests."""

import asyncio
import contextlib
import itertools
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.workload import BENCH_MODEL
from known_issue import WIDE_MODEL, check_promise, known_issue, make_wide_batch
from pipelining import encode_request, open_connection, read_status_code

pytestmark = known_issue

# The rows are costly enough that the server, and not the gateway or the client, limits the rate.
COSTLY_MODEL = BENCH_MODEL.replace("5_000", "100_000") + "fan_out = 600\n"


def make_rows(field_count, row_count):
    generator = random.Random(1)
    return [
        {f"f{index:02}": generator.randrange(1000) for index in range(field_count)}
        for _ in range(row_count)
    ]


def encode_scores(request_count):
    rows = make_rows(48, request_count)
    return [encode_request("/v1/score", {"transactions": [row]}) for row in rows]


@pytest.mark.usefixtures("three_cores")
def test_pipelined_burst_does_not_delay_another_connection(start_cluster):
    gateway = start_cluster(COSTLY_MODEL).get_gateway()
    requests = encode_scores(2000)

    async def send_score_during_burst():
        """Returns whether the other connection's score is served within 0.1 s."""
        async with open_connection(gateway) as burst, open_connection(gateway) as other:
            burst[1].write(b"".join(requests))
            for _ in range(20):
                await read_status_code(burst[0])
            start_time = time.monotonic()
            other[1].write(requests[0])
            status_code = await read_status_code(other[0])
            seconds = time.monotonic() - start_time
            for _ in requests[20:]:
                await read_status_code(burst[0])
        return status_code == 200 and seconds < 0.1

    late_count = 0
    for round_index in range(40):
        time.sleep(1)
        late_count += not asyncio.run(send_score_during_burst())
        check_promise(
            late_count < 3, f"{late_count} of {round_index + 1} scores failed or were late"
        )


@pytest.mark.manual
def test_wide_batch_does_not_stop_scores(start_cluster):
    """With a cross for each pair of 80 fields, 10,000 rows have 32 million inputs, in 10 MB."""
    rows = make_rows(80, 10_000)
    pairs = itertools.combinations(rows[0], 2)
    crosses = ", ".join(f"{{fields = {json.dumps(pair)}, weight = 0.1}}" for pair in pairs)
    model_text = (
        f"[features]\ncategorical = {list(rows[0])}\nlinear_inputs = 1_000_000\n"
        f"crosses = [{crosses}]\n[network]\nneurons = 1_100_000\nlayer_shares = [1]\n"
    )
    gateway = start_cluster(model_text, servers=2, replicas=2, gateway_threads=None).get_gateway()
    labels = [int(index % 10 == 0) for index in range(len(rows))]
    with ThreadPoolExecutor(1) as pool:
        for sequence in range(3):
            batch = {"producer_id": "backfill", "sequence": sequence, "labels": labels}
            request = pool.submit(gateway.send_request, "/v1/train", batch | {"transactions": rows})
            while not request.done():
                start_time = time.monotonic()
                response = gateway.send_request("/v1/score", {"transactions": rows[:1]})
                seconds = time.monotonic() - start_time
                check_promise(
                    response.status_code == 200 and seconds < 1,
                    f"a score got {response.status_code} after {seconds:.1f} s",
                )
                time.sleep(0.05)


@pytest.mark.manual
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
