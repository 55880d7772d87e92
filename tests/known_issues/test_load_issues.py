"""Valid traffic that delays or fails other requests."""

import contextlib
import itertools
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_issue import WIDE_MODEL, check_promise, known_issue, make_wide_batch

pytestmark = known_issue


def make_rows(field_count, row_count):
    generator = random.Random(1)
    return [
        {f"f{index:02}": generator.randrange(1000) for index in range(field_count)}
        for _ in range(row_count)
    ]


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
