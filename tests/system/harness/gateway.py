"""An HTTP client for one gateway."""

import functools
import http.client
import json
import ssl
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from harness.processes import TIMEOUT_SECONDS, wait_until

RETRYABLE_STATUS_CODES = (429, 503, 504)


@functools.cache
def load_tls_context(ca_text):
    """Cached by content, because pytest reuses the path of a removed directory."""
    return ssl.create_default_context(cadata=ca_text)


@dataclass(frozen=True)
class Response:
    status_code: int
    text: str
    cluster_id: str | None = field(default=None, compare=False)

    @property
    def body(self):
        return json.loads(self.text)


@dataclass(frozen=True)
class Gateway:
    url: str
    ca_file: Path | None = None
    token: str | None = None
    host_header: str | None = None

    def send_request(self, path, body=None):
        """Sends one GET, or one POST of `body`, which is bytes or a JSON value."""
        address = urlsplit(self.url).netloc
        if self.url.startswith("https:"):
            context = load_tls_context(self.ca_file.read_text())
            connection = http.client.HTTPSConnection(
                address, timeout=TIMEOUT_SECONDS, context=context
            )
        else:
            connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
        if self.host_header:
            headers["Host"] = self.host_header
        try:
            connection.request("GET" if body is None else "POST", path, body, headers)
            response = connection.getresponse()
            cluster_id = response.getheader("Neurocut-Cluster-Id")
            return Response(response.status, response.read().decode(), cluster_id)
        finally:
            connection.close()

    def send_until_decided(self, path, body=None):
        """Resends after each response that asks for it, as the interface tells clients to."""
        responses = []

        def is_decided():
            responses.append(self.send_request(path, body))
            return responses[-1].status_code not in RETRYABLE_STATUS_CODES

        wait_until(is_decided, f"{path} gets a final response")
        return responses[-1]

    def fetch_json(self, path, body=None):
        response = self.send_until_decided(path, body)
        assert response.status_code == 200, response
        return response.body

    def score_rows(self, transactions, **parameters):
        return self.fetch_json("/v1/score", {"transactions": transactions, **parameters})

    def train_batch(self, batch):
        return self.fetch_json("/v1/train", batch)

    def get_status(self):
        """Waits for a status that has a version."""

        def fetch_known_status():
            status = self.fetch_json("/v1/status")
            return status if status["version"] is not None else None

        return wait_until(fetch_known_status, "the status has a version")

    def get_model_state(self):
        status = self.get_status()
        return status["digest"], status["applied_rows"]

    def wait_until_healthy(self):
        def is_healthy():
            status = self.get_status()
            return status["is_fresh"] and {n["health"] for n in status["nodes"]} == {"healthy"}

        wait_until(is_healthy, "every node is healthy")
        self.check_metrics()

    def check_metrics(self):
        """Prometheus rejects a scrape that has a series twice."""
        response = self.send_request("/metrics")
        assert response.status_code == 200, response
        series = [line.rpartition(" ")[0] for line in response.text.splitlines() if line[0] != "#"]
        assert len(set(series)) == len(series) > 0, response

    def wait_for_checkpoint(self, version):
        wait_until(
            lambda: self.get_status().get("checkpoint_version", 0) >= version,
            f"a checkpoint covers version {version}",
        )
