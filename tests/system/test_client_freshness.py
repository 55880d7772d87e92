"""Our clients count the time that a score spends between the gateway's age check and the caller."""

import threading
import time
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness.processes import TIMEOUT_SECONDS, run_neurocut
from neurocut import Client, NeurocutError

ELAPSED_HEADER = "Neurocut-Elapsed-Ms"
STALE_DELAY_MS = 2000


class DelayingHandler(BaseHTTPRequestHandler):
    """Forwards requests, and holds the next score for server.delay_ms, like a stopped gateway."""

    protocol_version = "HTTP/1.1"

    def forward_request(self):
        proxy = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
        try:
            response = urllib.request.urlopen(proxy.gateway_url + self.path, body, TIMEOUT_SECONDS)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            content, headers = response.read(), dict(response.headers)
        if self.path == "/v1/score" and response.status == 200:
            proxy.score_count += 1
            delay_ms, proxy.delay_ms = proxy.delay_ms, 0
            time.sleep(delay_ms / 1000)
            if proxy.is_delay_before_age_check:
                headers[ELAPSED_HEADER] = int(headers[ELAPSED_HEADER]) + delay_ms
        self.send_response_only(response.status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    def do_GET(self):
        self.forward_request()

    def do_POST(self):
        self.forward_request()


@pytest.fixture
def proxy(start_cluster):
    with ThreadingHTTPServer(("127.0.0.1", 0), DelayingHandler) as server:
        server.gateway_url = start_cluster(servers=1).get_gateway().url
        server.url = f"http://127.0.0.1:{server.server_port}"
        server.score_count, server.delay_ms, server.is_delay_before_age_check = 0, 0, False
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def rows_file(tmp_path):
    (tmp_path / "rows.csv").write_text("customer,terminal,amount\nc1,t1,5\n")
    return tmp_path / "rows.csv"


def test_python_client_adds_the_delay_and_retries_a_stale_score(proxy):
    client = Client(proxy.url)
    proxy.delay_ms = 700
    assert client.score_rows({}).version_age_ms >= 700 or proxy.score_count > 1
    proxy.score_count, proxy.delay_ms = 0, STALE_DELAY_MS
    assert client.score_rows({}).version_age_ms < 2000
    assert proxy.score_count > 1
    proxy.delay_ms = STALE_DELAY_MS
    with pytest.raises(NeurocutError, match="stale_version"):
        Client(proxy.url, retry_timeout=0).score_rows({})


def test_score_command_retries_a_stale_score(proxy, rows_file):
    proxy.delay_ms = STALE_DELAY_MS
    assert len(run_neurocut("score", rows_file, url=proxy.url).stdout.splitlines()) == 2
    assert proxy.score_count > 1


def test_wait_before_the_age_check_does_not_make_a_score_stale(proxy, rows_file):
    proxy.is_delay_before_age_check = True
    proxy.delay_ms = STALE_DELAY_MS
    Client(proxy.url).score_rows({})
    proxy.delay_ms = STALE_DELAY_MS
    run_neurocut("score", rows_file, url=proxy.url)
    assert proxy.score_count == 2
