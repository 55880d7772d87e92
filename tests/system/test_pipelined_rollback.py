"""The versions on a pipelining connection across a rollback."""

import contextlib
import http.client
import itertools
import json
import socket
from urllib.parse import urlsplit

from harness.processes import TIMEOUT_SECONDS
from harness.workload import PROBE_ROWS, make_batch
from test_admin_requests import ACTIONS_PATH, wait_for_commits

SCORE_REQUEST = {"transactions": PROBE_ROWS, "timeout_ms": 60_000}


@contextlib.contextmanager
def send_pipelined_requests(gateway, *requests):
    """Yields a function that returns the status code and the body of the next response."""
    address = urlsplit(gateway.url)
    text = ""
    for path, request in requests:
        body = json.dumps(request)
        text += f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n"
        text += body

    def read_response():
        status_code = int(stream.readline().split()[1])
        headers = http.client.parse_headers(stream)
        return status_code, json.loads(stream.read(int(headers["Content-Length"])))

    with (
        socket.create_connection((address.hostname, address.port), TIMEOUT_SECONDS) as connection,
        connection.makefile("rb") as stream,
    ):
        connection.sendall(text.encode())
        yield read_response


def test_score_behind_a_rollback_has_its_parameters(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    initial_logits = gateway.score_rows(PROBE_ROWS)["logits"]
    version = gateway.train_batch(make_batch(0))["version"]
    request = {"action": "rollback", "to_version": 0, "request_id": "a", "seen_version": version}
    rollback = (ACTIONS_PATH, request)
    with send_pipelined_requests(gateway, rollback, ("/v1/score", SCORE_REQUEST)) as read_response:
        (_, action), (_, score) = read_response(), read_response()
    assert score["version"] >= action["version"]
    assert score["logits"] == initial_logits


def test_acknowledgement_behind_a_late_score_names_a_version_with_its_batch(start_cluster):
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()
    batch = make_batch(0)
    min_version = gateway.train_batch(batch)["version"] + 300
    score = ("/v1/score", SCORE_REQUEST | {"min_version": min_version})
    with send_pipelined_requests(gateway, score, ("/v1/train", batch)) as read_response:
        wait_for_commits(gateway, 5)
        cluster.run_client("rollback", to_version=0)
        for sequence in itertools.count(1):
            if gateway.train_batch(make_batch(sequence, 1))["version"] >= min_version:
                break
        assert read_response()[0] == 200
        status_code, acknowledgement = read_response()
    assert status_code == 504, acknowledgement
    assert gateway.send_until_decided("/v1/train", batch).status_code == 409


def test_acknowledgement_behind_a_late_score_ignores_an_earlier_rollback(start_cluster):
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(0))
    cluster.run_client("rollback", to_version=0)
    min_version = gateway.train_batch(make_batch(1))["version"] + 10
    score = ("/v1/score", SCORE_REQUEST | {"min_version": min_version})
    with send_pipelined_requests(gateway, score, ("/v1/train", make_batch(2))) as read_response:
        assert read_response()[0] == 200
        status_code, acknowledgement = read_response()
    assert status_code == 200, acknowledgement
    assert acknowledgement["version"] >= min_version
