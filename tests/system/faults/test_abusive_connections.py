"""Connections that hold or flood a gateway leave the other clients their service."""

import contextlib
import http.client
import json
import re
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from harness.gateway import Response
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.workload import BENCH_SCORE_REQUEST, PROBE_ROWS

SCORE_REQUEST = {"transactions": PROBE_ROWS}


def open_connection(gateway):
    url = urlsplit(gateway.url)
    return socket.create_connection((url.hostname, url.port), timeout=TIMEOUT_SECONDS)


def parse_metric(text, series):
    return float(re.search(f"^neurocut_{re.escape(series)} (.*)", text, re.MULTILINE)[1])


def read_metric(gateway, series):
    return parse_metric(gateway.send_request("/metrics").text, series)


def read_response(reader):
    status_code = int(reader.readline().split()[1])
    body = reader.read(int(http.client.parse_headers(reader)["Content-Length"]))
    return Response(status_code, body.decode())


def test_unread_pipelined_pages(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    with contextlib.ExitStack() as stack:
        for _ in range(140):
            connection = stack.enter_context(open_connection(gateway))
            connection.sendall(b"GET / HTTP/1.1\r\n\r\n" * 5000)
            connection.recv(1, socket.MSG_PEEK)
        assert gateway.send_request("/v1/score", SCORE_REQUEST).status_code == 200
        assert read_metric(gateway, "http_buffered_bytes") < 140 * (128 << 10)


def test_idle_connections_beyond_the_descriptor_limit(create_scenario):
    cluster = create_scenario(partitions=1, replicas=1, gateways=1).cluster
    cluster.command_prefixes["gateway-0"] = ["prlimit", "--nofile=256"]
    cluster.start()
    gateway = cluster.get_gateway()

    def can_score():
        with contextlib.suppress(OSError):
            return gateway.send_request("/v1/score", BENCH_SCORE_REQUEST).status_code == 200

    with contextlib.ExitStack() as stack:
        for _ in range(400):
            stack.enter_context(open_connection(gateway))
        cluster.kill_nodes("server-0")
        cluster.start_nodes("server-0")
        # Shorter than the idle timeout, which would free the descriptors.
        wait_until(can_score, "the gateway scores", timeout_seconds=60)
        assert 10 < read_metric(gateway, "http_connections") < 128


@pytest.mark.parametrize("is_reset", [False, True])
def test_requests_that_wait_for_a_future_version(start_cluster, is_reset):
    gateway = start_cluster(servers=1).get_gateway()
    body = json.dumps({"transactions": [{}] * 6250, "min_version": 10**9, "timeout_ms": 60_000})
    request = f"POST /v1/score HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    with contextlib.ExitStack() as stack:
        for _ in range(32):
            connection = stack.enter_context(open_connection(gateway))
            connection.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_reset, 0)
            )
            connection.sendall(request)
        # The gateway has one HTTP thread, so this request is served after the 32 others.
        assert read_metric(gateway, "http_buffered_bytes") > 32 * 6250 * 8
        assert gateway.send_request("/v1/score", SCORE_REQUEST).status_code == 200
        assert gateway.send_request("/v2/health/ready").status_code == 200
    wait_until(
        lambda: read_metric(gateway, "http_buffered_bytes") < 6250 * 8,
        "the requests are dropped before their timeout",
        timeout_seconds=30,
    )
    min_version = gateway.get_status()["version"] + 3
    assert gateway.score_rows(PROBE_ROWS, min_version=min_version)["version"] >= min_version


@pytest.mark.parametrize("path", ["/metrics", "/v1/status", "/v1/producers/p", "/v2/health/ready"])
def test_flood_of_queries(start_cluster, path):
    """A score waits behind the queries that the gateway holds, so this bounds their number."""
    gateway = start_cluster(servers=1).get_gateway()
    with open_connection(gateway) as connection, ThreadPoolExecutor() as pool:
        reader = connection.makefile("rb")
        requests = [f"GET {target} HTTP/1.1\r\n\r\n" for target in ["/metrics"] + [path] * 4000]
        pool.submit(connection.sendall, "".join(requests).encode())
        assert parse_metric(read_response(reader).text, "http_buffered_bytes") < 64 << 10
        status_codes = pool.submit(lambda: {read_response(reader).status_code for _ in range(4000)})
        while not status_codes.done():
            assert gateway.send_request("/v1/score", SCORE_REQUEST).status_code == 200
        assert status_codes.result() == {200}
