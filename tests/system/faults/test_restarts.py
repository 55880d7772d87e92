"""Nodes that are restarted in turn with SIGTERM cost no client a score."""

import contextlib
import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.workload import BENCH_SCORE_REQUEST, LIGHT_MODEL
from neurocut import Client


def restart_in_turn(scenario, names):
    cluster = scenario.cluster
    for name in names:
        assert cluster.stop_node(name, signal.SIGTERM) == 0
        cluster.start_node(name)
        cluster.poll_status_until_healthy()


@contextlib.contextmanager
def repeat_in_background(function):
    """Calls function for the duration of the `with` statement, and raises its first exception."""
    is_finished = threading.Event()

    def repeat_calls():
        call_count = 0
        while not is_finished.is_set():
            function()
            call_count += 1
        return call_count

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_calls)
        try:
            yield
        finally:
            is_finished.set()
        assert future.result() > 0


def test_every_node_is_restarted_in_turn(start_scenario):
    scenario = start_scenario()
    restart_in_turn(scenario, scenario.cluster.list_names())
    assert scenario.cluster.count_recoveries() == 0
    scenario.finish()


def test_gateways_drain_pipelined_and_blocking_clients(create_scenario, tmp_path):
    scenario = create_scenario(model_text=LIGHT_MODEL)
    cluster = scenario.cluster
    cluster.start()
    # At this rate bench pipelines, so some of its requests cross a "Connection: close".
    scenario.start_load(score_rate=3000)
    gateway = cluster.get_gateway()
    rows = BENCH_SCORE_REQUEST["transactions"]
    rows_file = tmp_path / "rows.jsonl"
    rows_file.write_text(json.dumps(rows[0]) + "\n")
    options = {"token": gateway.token, "ca_file": gateway.ca_file, "retry_timeout": 0}
    with (
        Client(cluster.list_urls(), **options) as client,
        repeat_in_background(lambda: client.score_rows(rows)),
        repeat_in_background(lambda: cluster.run_client("score", rows_file, retry_seconds=0)),
    ):
        restart_in_turn(scenario, 2 * cluster.list_names("gateway"))
    assert cluster.count_log_lines("stopping with 0 open client connections") == 4
    scenario.finish()


def test_python_client_discards_a_connection_that_a_drain_has_closed(create_scenario):
    cluster = create_scenario(model_text=LIGHT_MODEL).cluster
    cluster.start()
    gateway = cluster.get_gateway()
    options = {"token": gateway.token, "ca_file": gateway.ca_file, "retry_timeout": 0}
    with Client(gateway.url, **options) as client:
        cluster.wait_for_scores()
        expected = client.score_rows(BENCH_SCORE_REQUEST["transactions"]).scores
        assert cluster.stop_node("gateway-0", signal.SIGTERM) == 0
        cluster.start_node("gateway-0")
        cluster.wait_for_scores()
        assert client.score_rows(BENCH_SCORE_REQUEST["transactions"]).scores == expected
