"""A missing or wrong token or certificate gets nothing from any port."""

import dataclasses
import socket
import ssl

import pytest
from harness.processes import TIMEOUT_SECONDS, get_error_output
from harness.workload import PROBE_ROWS, make_batch

VERSION_REQUEST = b"GET /version HTTP/1.0\r\n\r\n"


def fetch_application_data(address, context):
    """Returns the first bytes that answer VERSION_REQUEST, apart from TLS's own messages."""
    with socket.create_connection(address, timeout=TIMEOUT_SECONDS) as connection:
        try:
            with context.wrap_socket(connection) if context else connection as stream:
                stream.sendall(VERSION_REQUEST)
                data = stream.recv(4096)
        except (ssl.SSLError, ConnectionError):
            return b""
    is_tls_alert = data.startswith(b"\x15\x03")
    is_tls_hint = b"HTTP request to an HTTPS server" in data
    return b"" if is_tls_alert or is_tls_hint else data


def create_tls_context(deployment=None):
    """Accepts any server, and presents the certificate of a controller of `deployment`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if deployment:
        directory = deployment.get_node_options("controller-0")["cluster"].parent / "credentials"
        context.load_cert_chain(directory / "controller-0.crt", directory / "controller-0.key")
    return context


def test_internal_ports_need_the_clusters_certificate(create_deployment):
    deployment, other_deployment = create_deployment(), create_deployment()
    deployment.start()
    link_addresses = [(node["host"], node["port"]) for node in deployment.list_node_configs()]
    etcd_addresses = []
    for node in deployment.list_node_configs("controller"):
        deployment.wait_until_voting(node["name"])
        etcd_addresses += [(node["host"], node["etcd_port"] + offset) for offset in (0, 1)]

    for address in etcd_addresses:
        assert b"200 OK" in fetch_application_data(address, create_tls_context(deployment))
    for address in link_addresses + etcd_addresses:
        for context in (None, create_tls_context(), create_tls_context(other_deployment)):
            assert fetch_application_data(address, context) == b"", address
    deployment.get_gateway().train_batch(make_batch(0))


def test_gateway_needs_tls_and_a_token_with_the_right(start_cluster, create_deployment):
    cluster = start_cluster(secure=True)
    other_gateway = create_deployment().get_gateway()
    admin, scorer, trainer = (cluster.get_gateway(right=r) for r in ("admin", "score", "train"))
    requests = {
        "/v1/score": {"transactions": PROBE_ROWS},
        "/v1/train": make_batch(0),
        **dict.fromkeys(["/v1/status", "/v1/model", "/v1/producers/ledger", "/metrics"]),
    }
    for token in (None, admin.token[:-1], other_gateway.token):
        for path, body in requests.items():
            response = dataclasses.replace(admin, token=token).send_request(path, body)
            assert (response.status_code, list(response.body)) == (401, ["error"])
    assert scorer.send_request("/v1/train", requests["/v1/train"]).status_code == 403
    assert trainer.send_request("/v1/score", requests["/v1/score"]).status_code == 403
    monitor = cluster.get_gateway(right="monitor")
    for path, body in requests.items():
        expected_code = 200 if path in ("/v1/status", "/v1/model", "/metrics") else 403
        assert monitor.send_request(path, body).status_code == expected_code
    node = cluster.list_node_configs("gateway")[0]
    assert fetch_application_data((node["host"], node["http_port"]), None) == b""
    with pytest.raises(ssl.SSLCertVerificationError):
        dataclasses.replace(admin, ca_file=other_gateway.ca_file).send_request("/v1/status")
    assert admin.get_status()["applied_rows"] == 0

    private_row = {"customer": "private-customer-name"}
    trainer.train_batch(make_batch(0, row_count=1) | {"transactions": [private_row]})
    scorer.score_rows([private_row])
    logs = "".join(path.read_text() for path in cluster.list_log_files())
    for secret in (admin.token[:-1], scorer.token, trainer.token, private_row["customer"]):
        assert secret not in logs


def test_node_without_credentials_stays_on_loopback(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.stop()
    options = {"cluster": cluster.cluster_file, "name": "server-0"}
    options["data_dir"] = cluster.directory / "nodes/server-0"
    assert "loopback" in get_error_output("node", **options, listen="0.0.0.0")
