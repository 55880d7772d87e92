"""The metrics port of `ingest` has the rules of a gateway's port."""

import contextlib
import dataclasses
import http.client
import socket

import pytest
from harness.gateway import Gateway
from harness.ingest import IngestProcess
from harness.processes import get_error_output, wait_until


@pytest.fixture
def ingest_options(stream):
    stream.broker.create_topic("payments")
    url = stream.cluster.list_urls()[0]
    return {"brokers": stream.broker.address, "topic": "payments", "label": "fraud", "url": url}


def test_metrics_beyond_loopback_need_credentials(ingest_options):
    error = get_error_output("ingest", metrics_address="0.0.0.0:0", **ingest_options)
    assert "is not loopback" in error
    options = ingest_options | {"metrics_cert_file": "a.crt", "metrics_key_file": "a.key"}
    assert "--metrics-token-file" in get_error_output(
        "ingest", metrics_address="0.0.0.0:0", **options
    )


def test_metrics_without_tokens_refuse_foreign_host_names(ingest_options, tmp_path):
    ingest = IngestProcess(tmp_path / "ingest.log", **ingest_options)
    try:
        url = ingest.wait_for_output(r"Metrics: (\S+)/metrics\n")[1]
        assert Gateway(url).send_request("/metrics").status_code == 200
        assert Gateway(url, host_header="example.com").send_request("/metrics").status_code == 403
    finally:
        ingest.stop()


def test_metrics_with_credentials_need_tls_and_a_token(ingest_options, create_deployment, tmp_path):
    deployment = create_deployment()
    node = deployment.list_node_configs("gateway")[0]
    directory = deployment.get_host_directory(node["host"]) / "credentials"
    ingest_options["metrics_cert_file"] = directory / f"{node['name']}.crt"
    ingest_options["metrics_key_file"] = directory / f"{node['name']}.key"
    token_file = directory / "monitor.token"
    ingest = IngestProcess(tmp_path / "ingest.log", metrics_token_file=token_file, **ingest_options)
    with contextlib.ExitStack() as stack:
        stack.callback(ingest.stop)
        port = int(ingest.wait_for_output(r"Metrics: https://127.0.0.1:(\d+)/metrics\n")[1])
        # More idle connections than the server keeps.
        for _ in range(70):
            stack.enter_context(socket.create_connection(("127.0.0.1", port)))
        monitor = deployment.get_gateway(right="monitor")
        monitor = dataclasses.replace(monitor, url=f"https://127.0.0.1:{port}")
        wait_until(lambda: "neurocut_ingest_" in monitor.send_request("/metrics").text, "metrics")
        score_token = deployment.get_gateway(right="score").token
        for token in (None, score_token, token_file.read_text().strip()):
            response = dataclasses.replace(monitor, token=token).send_request("/metrics")
            assert response.status_code == 401
        with pytest.raises((OSError, http.client.HTTPException)):
            Gateway(f"http://127.0.0.1:{port}", token=monitor.token).send_request("/metrics")
