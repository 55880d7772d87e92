"""A missing or wrong token or certificate gets nothing from any port."""

import contextlib
import dataclasses
import http.client
import json
import re
import socket
import ssl
import struct
import subprocess
from urllib.parse import urlsplit

import pytest
from harness.grpc_call import call_grpc_method
from harness.processes import TIMEOUT_SECONDS, get_error_output, list_descendants, run_neurocut
from harness.proxy import ETCD_HOST_HEADER
from harness.workload import PROBE_ROWS, make_batch

VERSION_REQUEST = b"GET /version HTTP/1.0\r\n\r\n"
ETCD_READ_REQUEST = b'POST /v3/kv/range HTTP/1.0\r\nContent-Length: 14\r\n\r\n{"key":"AA=="}'
# A frame with Handshake.protocol_version = 127. A node answers it with a refusal, whereas it
# answers malformed input with nothing, whatever the certificate.
HANDSHAKE_REQUEST = struct.pack("<I", 2) + b"\x08\x7f"

ALL_RIGHTS = ("score", "train", "monitor", "admin")
# For each path, the request's body and the rights that permit it.
HTTP_ROUTES = {
    "/v1/score": ({"transactions": PROBE_ROWS}, ("score", "admin")),
    "/v1/train": (make_batch(0), ("train", "admin")),
    "/v1/producers/ledger": (None, ("train", "admin")),
    "/v1/status": (None, ("monitor", "admin")),
    "/v1/export": ({}, ("admin",)),
    "/v1/admin/actions": ({"action": "resume", "request_id": "1"}, ("admin",)),
    "/v1/admin/state": (None, ("admin",)),
    "/metrics": (None, ("monitor", "admin")),
    "/v1/model": (None, ALL_RIGHTS),
    "/v2": (None, ALL_RIGHTS),
    "/v2/models/fraud": (None, ALL_RIGHTS),
    "/v2/models/fraud/ready": (None, ALL_RIGHTS),
    "/v2/models/fraud/infer": ({}, ("score", "admin")),
    "/unknown": (None, ALL_RIGHTS),
}
GRPC_METHODS = {
    "inference.GRPCInferenceService/ModelInfer": ("score", "admin"),
    "inference.GRPCInferenceService/ModelStreamInfer": ("score", "admin"),
    "inference.GRPCInferenceService/ServerMetadata": ALL_RIGHTS,
    "inference.GRPCInferenceService/ModelReady": ALL_RIGHTS,
    "inference.GRPCInferenceService/ModelMetadata": ALL_RIGHTS,
    "grpc.reflection.v1.ServerReflection/ServerReflectionInfo": ALL_RIGHTS,
    "grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo": ALL_RIGHTS,
}
GRPC_PERMISSION_DENIED = 7
GRPC_UNAUTHENTICATED = 16


def fetch_application_data(address, context, request):
    """Returns the first bytes that answer `request`, apart from TLS's own messages."""
    with socket.create_connection(address, timeout=TIMEOUT_SECONDS) as connection:
        try:
            with context.wrap_socket(connection) if context else connection as stream:
                stream.sendall(request)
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


def list_listening_addresses(deployment):
    """The TCP and UDP addresses at which the nodes and their etcd members listen."""
    pids = {process.pid for process in deployment.processes.values()}
    pids = pids.union(*map(list_descendants, pids))
    command = ["ss", "--listening", "--tcp", "--udp", "--numeric", "--processes"]
    addresses = set()
    for line in subprocess.check_output(command, text=True).splitlines():
        if pids.intersection(map(int, re.findall(r"pid=(\d+)", line))):
            host, _, port = line.split()[4].rpartition(":")
            addresses.add((host, int(port)))
    return addresses


def test_internal_ports_need_the_clusters_certificate(create_deployment):
    deployment, other_deployment = create_deployment(), create_deployment()
    deployment.start()
    # Tuples of an address, a request, and a part of the reply to a controller's certificate.
    probes = [
        ((node["host"], node["port"]), HANDSHAKE_REQUEST, b"protocol version")
        for node in deployment.list_node_configs()
    ]
    for node in deployment.list_node_configs("controller"):
        deployment.wait_until_voting(node["name"])
        host, port = node["host"], node["etcd_port"]
        probes.append(((host, port), ETCD_READ_REQUEST, b"200 OK"))
        probes += [((host, port + offset), VERSION_REQUEST, b"200 OK") for offset in (0, 1)]
    public_addresses = {
        (n["host"], n["http_port"]) for n in deployment.list_node_configs("gateway")
    }
    assert list_listening_addresses(deployment) == public_addresses | {p[0] for p in probes}

    for address, request, expected_text in probes:
        reply = fetch_application_data(address, create_tls_context(deployment), request)
        assert expected_text in reply, address
        for context in (None, create_tls_context(), create_tls_context(other_deployment)):
            assert fetch_application_data(address, context, request) == b"", address
    deployment.get_gateway().train_batch(make_batch(0))


def check_refusals(gateway, right, http_status_code, grpc_status_code):
    """Sends every request that `right` does not permit."""
    for path, (body, rights) in HTTP_ROUTES.items():
        if right not in rights:
            response = gateway.send_request(path, body)
            assert response.status_code == http_status_code, path
            assert set(response.body) <= {"error", "code"}, path
    for method, rights in GRPC_METHODS.items():
        if right not in rights:
            assert call_grpc_method(gateway, method) == (grpc_status_code, b""), method


def test_gateway_needs_tls_and_a_token_with_the_right(start_cluster, create_deployment):
    cluster = start_cluster(secure=True)
    other_gateway = create_deployment().get_gateway()
    scorer, trainer, monitor, admin = (cluster.get_gateway(right=right) for right in ALL_RIGHTS)
    status_code, reply = call_grpc_method(scorer, "inference.GRPCInferenceService/ServerMetadata")
    assert status_code == 0
    assert b"neurocut" in reply
    for token in (None, admin.token[:-1], admin.token + "0", other_gateway.token):
        check_refusals(dataclasses.replace(admin, token=token), None, 401, GRPC_UNAUTHENTICATED)
    check_refusals(scorer, "score", 403, GRPC_PERMISSION_DENIED)
    check_refusals(trainer, "train", 403, GRPC_PERMISSION_DENIED)
    check_refusals(monitor, "monitor", 403, GRPC_PERMISSION_DENIED)
    for path in ("/v1/status", "/v1/model", "/metrics"):
        assert monitor.send_request(path).status_code == 200
    node = cluster.list_node_configs("gateway")[0]
    assert fetch_application_data((node["host"], node["http_port"]), None, VERSION_REQUEST) == b""
    with pytest.raises(ssl.SSLCertVerificationError):
        dataclasses.replace(admin, ca_file=other_gateway.ca_file).send_request("/v1/status")
    assert admin.get_status()["applied_rows"] == 0

    private_row = {"customer": "private-customer-name"}
    trainer.train_batch(make_batch(0, row_count=1) | {"transactions": [private_row]})
    scorer.score_rows([private_row])
    logs = "".join(path.read_text() for path in cluster.list_log_files())
    for secret in (admin.token[:-1], scorer.token, trainer.token, private_row["customer"]):
        assert secret not in logs


def test_gateway_without_tokens_refuses_posts_from_web_pages(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    # A browser sends this content type to any origin without a preflight request.
    headers = {"Origin": "https://example.com", "Content-Type": "text/plain"}
    connection = http.client.HTTPConnection(urlsplit(gateway.url).netloc, timeout=TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request("POST", "/v1/train", json.dumps(make_batch(0)), headers)
        assert connection.getresponse().status == 403
    assert not gateway.train_batch(make_batch(0))["duplicate"]


def fetch_status_code(address, method, path, body, headers):
    connection = http.client.HTTPConnection(*address, timeout=TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request(method, path, body, headers)
        return connection.getresponse().status


def test_gateway_without_tokens_refuses_foreign_host_names(start_cluster):
    node = start_cluster(servers=1).list_node_configs("gateway")[0]
    address = node["host"], node["http_port"]
    for host, expected_code in (("localhost", 200), ("example.com", 403)):
        assert fetch_status_code(address, "GET", "/v1/model", None, {"Host": host}) == expected_code


def test_etcd_of_a_default_cluster_needs_a_controllers_key(start_cluster):
    cluster = start_cluster(servers=1)
    directory = cluster.cluster_file.parent / "etcd-credentials"
    own_context = create_tls_context()
    own_context.load_cert_chain(directory / "controller-0.crt", directory / "controller-0.key")
    plain_request = f"GET /version HTTP/1.0\r\nHost: {ETCD_HOST_HEADER}\r\n\r\n".encode()
    for node in cluster.list_node_configs("controller"):
        for offset, request in enumerate((ETCD_READ_REQUEST, VERSION_REQUEST)):
            address = node["host"], node["etcd_port"] + offset
            assert b"200 OK" in fetch_application_data(address, own_context, request)
            assert fetch_application_data(address, create_tls_context(), request) == b""
            assert fetch_application_data(address, None, plain_request) == b""


@pytest.fixture
def controller_without_keys(create_deployment):
    """A controller of a cluster file without credentials, which `up` has not written."""
    deployment = create_deployment()
    for path in deployment.output_directory.glob("hosts/*/cluster.toml"):
        path.write_text(re.sub(r"(?m)^credentials = .*\n", "", path.read_text()))
    controllers = deployment.list_node_configs("controller")
    for node in controllers:
        deployment.start_node(node["name"])
    for node in controllers:
        deployment.wait_until_voting(node["name"])
    assert "etcd accepts every local user" in deployment.get_log_file("controller-0").read_text()
    return controllers[0]


def test_etcd_without_tls_refuses_posts_from_web_pages(controller_without_keys):
    node = controller_without_keys

    def put_key(headers):
        address = node["host"], node["etcd_port"]
        return fetch_status_code(address, "POST", "/v3/kv/put", '{"key":"AA=="}', headers)

    for host in (f"{node['host']}:{node['etcd_port']}", "localhost", "example.com"):
        assert put_key({"Host": host, "Origin": "https://example.com"}) == 421
    assert put_key({"Host": ETCD_HOST_HEADER}) == 200


def test_etcd_peer_port_without_credentials_is_closed_to_web_pages(controller_without_keys):
    node = controller_without_keys
    address = node["host"], node["etcd_port"] + 1
    with pytest.raises((ConnectionError, http.client.BadStatusLine)):
        fetch_status_code(address, "GET", "/members", None, {"Host": "example.com"})
    with (
        socket.create_connection(address, timeout=TIMEOUT_SECONDS) as connection,
        pytest.raises(ssl.SSLCertVerificationError),
    ):
        ssl.create_default_context().wrap_socket(connection, server_hostname="example.com")


def test_browser_certificate_is_valid_only_for_the_gateways(create_deployment, tmp_path):
    deployment = create_deployment()
    old_host = deployment.list_node_configs("gateway")[0]["host"]
    authority = deployment.output_directory / "authority"
    browser_file = deployment.client_directory / "browser.crt"

    def is_trusted(certificate, trusted_file=browser_file):
        command = ["openssl", "verify", "-purpose", "sslserver", "-trusted", trusted_file]
        return subprocess.run([*command, certificate], capture_output=True).returncode == 0

    def issue_certificate(name):
        command = ["openssl", "req", "-x509", "-subj", "/CN=test", "-key", authority / "ca.key"]
        command += ["-CA", authority / "ca.crt", "-CAkey", authority / "ca.key"]
        command += ["-addext", f"subjectAltName={name}", "-out", tmp_path / "issued.crt"]
        subprocess.run(command, check=True)
        assert is_trusted(tmp_path / "issued.crt", authority / "ca.crt")
        return tmp_path / "issued.crt"

    assert is_trusted(deployment.get_host_directory(old_host) / "credentials/gateway-0.crt")
    # No node starts, so the name is never resolved.
    run_neurocut("replace", deployment.output_directory, old_host=old_host, new_host="invalid")
    assert is_trusted(deployment.get_host_directory("invalid") / "credentials/gateway-0.crt")
    for name in ("DNS:example.com", "DNS:bank.invalid", f"IP:{old_host}", "IP:2001:db8::1"):
        assert not is_trusted(issue_certificate(name)), name


def test_node_without_credentials_stays_on_loopback(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.stop()
    options = {"cluster": cluster.cluster_file, "name": "server-0"}
    options["data_dir"] = cluster.directory / "nodes/server-0"
    assert "loopback" in get_error_output("node", **options, listen="0.0.0.0")
