"""The configurations in examples/proxies, with unmodified nginx and HAProxy."""

import contextlib
import dataclasses
import http.server
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time

import pytest
from harness.grpc_call import call_grpc_method
from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from harness.workload import make_batch, make_transactions

SERVING_MESSAGE = b"\0\0\0\0\x02\x08\x01"


def build_nginx_arguments(directory, config):
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    paths = "".join(f"{kind}_temp_path {directory}/{kind};\n" for kind in kinds)
    user = "user root;" if os.geteuid() == 0 else ""
    (directory / "nginx.conf").write_text(
        f"{user} daemon off; pid {directory}/pid; events {{}}\n"
        f"http {{ access_log off; {paths} {config} }}\n"
    )
    return ["-e", "stderr", "-c", directory / "nginx.conf"]


def build_haproxy_arguments(directory, config):
    # The global section needs root and a high limit of open files.
    (directory / "haproxy.cfg").write_text(re.sub(r"global\n(    .*\n)+", "", config))
    return ["-db", "-n", "100", "-f", directory / "haproxy.cfg"]


PROXIES = {
    "nginx": ("nginx.conf", build_nginx_arguments),
    "haproxy": ("haproxy.cfg", build_haproxy_arguments),
}


@pytest.fixture
def start_proxy(tmp_path):
    """Starts a proxy on the first gateway's host, with that gateway's certificate."""
    processes = []

    def start_new_proxy(name, deployment):
        file_name, build_arguments = PROXIES[name]
        nodes = deployment.list_node_configs("gateway")
        host = nodes[0]["host"]
        credentials = deployment.get_host_directory(host) / "credentials"
        shutil.copy(credentials / "ca.crt", tmp_path)
        identity = [(credentials / f"gateway-0.{suffix}").read_text() for suffix in ("crt", "key")]
        (tmp_path / "proxy.pem").write_text("".join(identity))
        config = (SOURCE_DIRECTORY / "examples/proxies" / file_name).read_text()
        config = config.replace("/etc/neurocut/proxy", str(tmp_path)).replace("0.0.0.0", host)
        for node in nodes:
            config = config.replace(f"{node['name']}.example.com", node["host"])
        assert "example.com" not in config
        program = shutil.which(name) or f"/usr/sbin/{name}"
        process = subprocess.Popen([program, *build_arguments(tmp_path, config)])
        processes.append(process)

        def is_listening():
            assert process.poll() is None
            with socket.create_connection((host, 8443)):
                return True

        wait_until(is_listening, f"{name} listens")
        return host

    yield start_new_proxy
    for process in processes:
        process.terminate()
        process.wait(TIMEOUT_SECONDS)


@pytest.mark.parametrize(("name", "grpc_port"), [("nginx", 8444), ("haproxy", 8443)])
def test_proxy_serves_http_and_grpc_and_fails_over(create_deployment, start_proxy, name, grpc_port):
    deployment = create_deployment()
    deployment.start()
    gateway = deployment.get_gateway(1)
    gateway.wait_until_healthy()
    host = start_proxy(name, deployment)
    proxy = dataclasses.replace(gateway, url=f"https://{host}:8443")
    grpc_proxy = dataclasses.replace(gateway, url=f"https://{host}:{grpc_port}")
    rows = make_transactions("proxy", 1000)

    def check_service(sequence):
        assert not proxy.train_batch(make_batch(sequence))["duplicate"]
        assert proxy.score_rows(rows)["logits"] == gateway.score_rows(rows)["logits"]
        anonymous_proxy = dataclasses.replace(proxy, token=None)
        assert anonymous_proxy.send_request("/v1/status").status_code == 401
        assert anonymous_proxy.send_until_decided("/v2/health/ready").status_code == 200
        assert call_grpc_method(grpc_proxy, "inference.GRPCInferenceService/ServerMetadata")[0] == 0
        anonymous_proxy = dataclasses.replace(grpc_proxy, token=None)
        health = call_grpc_method(anonymous_proxy, "grpc.health.v1.Health/Check")
        assert health == (0, SERVING_MESSAGE)

    check_service(0)
    deployment.stop_node("gateway-0")
    for _ in range(4):
        assert proxy.send_request("/v1/model").status_code == 200
    check_service(1)


@contextlib.contextmanager
def serve_as_gateway(deployment, node, handler_class):
    credentials = deployment.get_host_directory(node["host"]) / "credentials"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*(credentials / f"{node['name']}.{end}" for end in ("crt", "key")))
    with http.server.ThreadingHTTPServer((node["host"], 8470), handler_class) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def serve_as_crashing_gateway(deployment, node, paths, delay_seconds=0):
    """Passes health checks, but adds each POST to `paths` and closes its connection.

    The first POST waits for `delay_seconds`.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            paths.append(self.path)
            time.sleep(delay_seconds if len(paths) == 1 else 0)

    return serve_as_gateway(deployment, node, Handler)


@pytest.mark.parametrize("name", PROXIES)
def test_proxy_never_resends_a_request_that_may_take_effect(create_deployment, start_proxy, name):
    """The second gateway could refuse it, which tells the client that nothing was applied."""
    deployment = create_deployment()
    paths = []
    with contextlib.ExitStack() as stack:
        for node in deployment.list_node_configs("gateway"):
            stack.enter_context(serve_as_crashing_gateway(deployment, node, paths))
        host = start_proxy(name, deployment)
        proxy = dataclasses.replace(deployment.get_gateway(), url=f"https://{host}:8443")
        for path in "/v1/train", "/v1/admin/actions":
            assert proxy.send_request(path, {}).status_code == 502
            assert paths.count(path) == 1


def test_nginx_resends_a_score_that_fails_late(create_deployment, start_proxy):
    deployment = create_deployment()
    paths = []
    with contextlib.ExitStack() as stack:
        for node in deployment.list_node_configs("gateway"):
            stack.enter_context(serve_as_crashing_gateway(deployment, node, paths, delay_seconds=5))
        host = start_proxy("nginx", deployment)
        proxy = dataclasses.replace(deployment.get_gateway(), url=f"https://{host}:8443")
        assert proxy.send_request("/v1/score", {}).status_code == 502
        assert len(paths) > 1


@pytest.mark.parametrize("name", PROXIES)
def test_status_and_admin_paths_pass_while_no_gateway_is_ready(
    create_deployment, start_proxy, name
):
    deployment = create_deployment(partitions=1, replicas=1, memory="8G")
    deployment.start()
    gateway = deployment.get_gateway()
    proxy = dataclasses.replace(gateway, url=f"https://{start_proxy(name, deployment)}:8443")
    deployment.stop_node("server-0")
    # HAProxy then answers for the gateways, while nginx passes their refusals on.
    path = "/v1/model" if name == "haproxy" else "/v2/health/ready"
    wait_until(lambda: proxy.send_request(path).status_code == 503, "no gateway is ready")
    for path in ("/v1/status", "/metrics", "/v2/health/live"):
        assert proxy.send_request(path).status_code == 200
    assert "action is missing" in proxy.send_request("/v1/admin/actions", {}).text


def test_nginx_serves_grpc_while_gateways_restart_in_turn(create_deployment, start_proxy):
    deployment = create_deployment()
    deployment.start()
    host = start_proxy("nginx", deployment)
    proxy = dataclasses.replace(deployment.get_gateway(), url=f"https://{host}:8444")
    for index in range(2):
        deployment.stop_node(f"gateway-{index}", signal.SIGTERM)
        for _ in range(4):
            assert call_grpc_method(proxy, "inference.GRPCInferenceService/ServerMetadata")[0] == 0
        deployment.start_node(f"gateway-{index}")
        deployment.get_gateway(index).wait_until_healthy()


def test_nginx_allows_a_stream_the_idle_time_of_the_gateway():
    """Both directives default to 60 s."""
    grpc_server = (SOURCE_DIRECTORY / "examples/proxies/nginx.conf").read_text().split("http2;")[1]
    for directive in ("client_body_timeout", "grpc_read_timeout"):
        assert f"{directive} 120s;" in grpc_server


def test_nginx_stops_using_a_hung_gateway(create_deployment, start_proxy, capfd):
    deployment = create_deployment()
    deployment.start()
    deployment.get_gateway(1).wait_until_healthy()
    deployment.processes["gateway-0"].send_signal(signal.SIGSTOP)
    host = start_proxy("nginx", deployment)
    proxy = dataclasses.replace(deployment.get_gateway(), url=f"https://{host}:8443")
    for _ in range(20):
        proxy.score_rows([{}])
    # Round robin alone would try it for every second score.
    assert 1 <= capfd.readouterr().err.count("upstream timed out") < 5
