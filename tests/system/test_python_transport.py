"""The Python client's handling of truncated responses and of a proxy's error pages."""

import io
import json
from unittest.mock import Mock

import pytest
from neurocut import Client, NeurocutError, Producer

URLS = 2 * ["http://gateway.invalid"]


def format_response(status_code, body, headers=""):
    headers += f"Content-Length: {len(body)}\r\nConnection: close\r\n"
    return f"HTTP/1.1 {status_code} Reason\r\n{headers}\r\n{body}".encode()


def format_gateway_response(**document):
    return format_response(200, json.dumps(document), "Neurocut-Cluster-Id: 3b7e51\r\n")


@pytest.fixture
def responses(monkeypatch):
    """Each mock connection receives the next element of the list, and then EOF."""
    queue = []
    monkeypatch.setattr("neurocut.transport.is_reusable", lambda _connection: False)
    monkeypatch.setattr(
        "neurocut.transport.connect_socket",
        lambda *_arguments: Mock(makefile=lambda _mode: io.BytesIO(queue.pop(0))),
    )
    return queue


def test_response_that_is_truncated_at_any_offset_is_retried(responses):
    response = format_gateway_response(ranges=[])
    client = Client(URLS, token="", retry_timeout=0)
    for offset in range(len(response)):
        responses += [response[:offset], response]
        assert client.get_applied_sequences("ledger") == []
        assert not responses


def test_408_of_a_proxy_is_retried(responses):
    responses += [format_response(408, "<html>"), format_gateway_response(ranges=[])]
    assert Client(URLS, token="", retry_timeout=0).get_applied_sequences("ledger") == []


def test_producer_accepts_a_smaller_batch_after_413_of_a_proxy(responses):
    responses += [
        format_gateway_response(ranges=[]),
        format_response(413, "<html>"),
        format_gateway_response(version=1, applied_version=1, duplicate=False),
    ]
    producer = Producer(Client(URLS, token="", retry_timeout=0), "ledger")
    with pytest.raises(NeurocutError, match="limit_exceeded"):
        producer.send_batch([{}, {}], [0, 1])
    assert producer.send_batch([{}], [0]).sequence == 0
