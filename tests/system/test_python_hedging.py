"""The Python client's hedges, against gateways whose responses the test holds back."""

import http.server
import json
import threading

import pytest
from harness.processes import TIMEOUT_SECONDS, wait_until
from neurocut import Client, NeurocutError
from neurocut.hedging import MAX_CREDIT, MAX_HEDGED_ROW_COUNT, HedgePolicy

ROW = {"amount": 1}
LONG_TIMEOUT_MS = TIMEOUT_SECONDS * 1000


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def setup(self):
        super().setup()
        self.server.connection_count += 1

    def do_POST(self):
        gateway = self.server
        self.rfile.read(int(self.headers["Content-Length"]))
        gateway.request_count += 1
        assert gateway.may_respond.wait(TIMEOUT_SECONDS)
        score = {"version": 1, "version_age_ms": 0, "scores": [gateway.index], "logits": [0]}
        error = {"error": {"code": "invalid_argument", "message": "refused"}}
        body = json.dumps(score if gateway.status_code == 200 else error).encode()
        self.send_response(gateway.status_code)
        self.send_header("Neurocut-Cluster-Id", gateway.cluster_id)
        self.send_header("Neurocut-Elapsed-Ms", str(LONG_TIMEOUT_MS))
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_arguments):
        pass


class MockGateway(http.server.ThreadingHTTPServer):
    """Its score is its index."""

    def __init__(self, index):
        super().__init__(("127.0.0.1", 0), Handler)
        self.index, self.status_code, self.cluster_id = index, 200, "3b7e51"
        self.request_count = self.connection_count = 0
        self.may_respond = threading.Event()
        self.may_respond.set()
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()


@pytest.fixture
def client_and_gateways():
    """The client has had one response, from the first of the two gateways."""
    gateways = [MockGateway(0), MockGateway(1)]
    with Client([f"http://127.0.0.1:{item.server_port}" for item in gateways], token="") as client:
        first_index = get_responding_index(client)
        yield client, gateways[first_index], gateways[1 - first_index]
    for gateway in gateways:
        gateway.may_respond.set()
        gateway.shutdown()
        gateway.server_close()


def get_responding_index(client, rows=ROW, **options):
    return int(client.score_rows(rows, timeout_ms=LONG_TIMEOUT_MS, **options).scores[0])


def release_after(gateway, has_happened):
    """Holds back the gateway's responses until `has_happened()`."""

    def release_responses():
        wait_until(has_happened, "the condition for the held response holds")
        gateway.may_respond.set()

    gateway.may_respond.clear()
    threading.Thread(target=release_responses, daemon=True).start()


def test_late_score_comes_from_another_gateway_which_then_gets_the_requests(client_and_gateways):
    client, first, second = client_and_gateways
    first.may_respond.clear()
    assert get_responding_index(client) == second.index
    # Such a request is not hedged, so the first gateway would never answer it.
    assert get_responding_index(client, min_version=1) == second.index


def test_connection_of_the_slower_attempt_is_not_read_by_a_later_request(client_and_gateways):
    client, first, second = client_and_gateways
    for slow, fast in 3 * [(first, second), (second, first)]:
        slow.may_respond.clear()
        fast.may_respond.set()
        assert get_responding_index(client) == fast.index


@pytest.mark.parametrize(("name", "value"), [("status_code", 400), ("cluster_id", "other")])
def test_failed_hedge_leaves_the_first_attempt_running(client_and_gateways, name, value):
    client, first, second = client_and_gateways
    setattr(second, name, value)
    release_after(first, lambda: second.request_count == 1)
    assert get_responding_index(client) == first.index


def test_error_of_the_first_attempt_does_not_wait_for_the_hedge(client_and_gateways):
    client, first, second = client_and_gateways
    first.status_code = 400
    second.may_respond.clear()
    release_after(first, lambda: second.request_count == 1)
    with pytest.raises(NeurocutError, match="invalid_argument"):
        get_responding_index(client)


@pytest.mark.parametrize(
    ("row_count", "min_version", "is_hedged"),
    [(MAX_HEDGED_ROW_COUNT, 0, True), (MAX_HEDGED_ROW_COUNT + 1, 0, False), (1, 1, False)],
)
def test_only_small_requests_without_min_version_are_hedged(
    client_and_gateways, monkeypatch, row_count, min_version, is_hedged
):
    client, _, _ = client_and_gateways
    latencies = []
    monkeypatch.setattr(HedgePolicy, "observe_latency", latencies.append)
    get_responding_index(client, row_count * [ROW], min_version=min_version)
    assert len(latencies) == is_hedged


def test_hedges_stay_within_their_share_of_the_requests():
    policy = HedgePolicy(0.125)
    hedge_count = 0
    for _ in range(8000):
        hedge_count += policy.take_credit()
        policy.observe_latency(1)
    assert 1000 <= hedge_count <= 1000 + MAX_CREDIT


@pytest.mark.parametrize("share", [-0.1, 1.5, float("nan")])
def test_invalid_share_is_refused(share):
    with pytest.raises(ValueError, match="max_hedge_share"):
        Client("http://gateway.invalid", token="", max_hedge_share=share)
