"""Valid traffic that delays or fails other requests."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_issue import WIDE_MODEL, check_promise, known_issue, make_wide_batch

pytestmark = known_issue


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
