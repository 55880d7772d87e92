"""How clients connect and wait, against listeners that stand for a gateway or a proxy."""

import contextlib
import signal
import socket
import ssl
import subprocess
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.mounts import require_namespaces, write_binary_wrapper
from harness.processes import TIMEOUT_SECONDS, build_command
from neurocut import Client
from neurocut.transport import Gateway

STATUS_REQUEST = b"GET /v1/status "


@contextlib.contextmanager
def start_status_command(**options):
    with subprocess.Popen(build_command("status", **options), stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def create_listener(host="127.0.0.1", port=0, backlog=1):
    listener = socket.create_server((host, port), backlog=backlog)
    listener.settimeout(TIMEOUT_SECONDS)
    return listener


def test_command_skips_an_address_that_drops_packets(tmp_path):
    require_namespaces()
    hosts = "127.0.0.1 gateway.test\n127.0.0.2 gateway.test\n"
    files = {"/etc/hosts": hosts, "/etc/host.conf": "multi on\n"}
    binary = write_binary_wrapper(tmp_path / "mounts", files)
    with create_listener(backlog=0) as full_listener:
        address = full_listener.getsockname()
        with (
            # It fills the backlog, so the kernel drops every later SYN.
            socket.create_connection(address),
            create_listener("127.0.0.2", address[1]) as listener,
            start_status_command(binary=binary, url=f"http://gateway.test:{address[1]}"),
            listener.accept()[0] as connection,
        ):
            assert connection.recv(4096).startswith(STATUS_REQUEST)


def test_command_connects_to_a_proxy_that_offers_only_tls_1_2(tmp_path):
    certificate, key = tmp_path / "proxy.crt", tmp_path / "proxy.key"
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=proxy"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
    subprocess.run(command, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.load_cert_chain(certificate, key)
    with create_listener() as listener:
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        with (
            start_status_command(url=url, ca_file=certificate),
            context.wrap_socket(listener.accept()[0], server_side=True) as connection,
        ):
            assert connection.recv(4096).startswith(STATUS_REQUEST)


def test_drain_ends_an_idle_tls_connection_with_close_notify(start_cluster):
    cluster = start_cluster(secure=True, servers=1)
    gateway = cluster.get_gateway()
    url = urllib.parse.urlsplit(gateway.url)
    context = ssl.create_default_context(cafile=gateway.ca_file)
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    with context.wrap_socket(
        socket.create_connection((url.hostname, url.port), TIMEOUT_SECONDS),
        server_hostname=url.hostname,
        suppress_ragged_eofs=False,
    ) as connection:
        connection.sendall(b"GET /v2/health/live HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert connection.recv(4096).endswith(b'{"live":true}\n')
        cluster.signal_node("gateway-0", signal.SIGTERM)
        assert connection.recv(4096) == b""


def raise_timeout(*_):
    raise TimeoutError("the caller's deadline")


def set_addresses(monkeypatch, hosts, port):
    entries = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (host, port)) for host in hosts]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: entries)


def test_python_client_skips_addresses_that_drop_packets_or_refuse(monkeypatch):
    with create_listener(backlog=0) as full_listener, ThreadPoolExecutor(1) as threads:
        address = full_listener.getsockname()
        with (
            socket.create_connection(address),
            create_listener("127.0.0.3", address[1]) as listener,
        ):
            set_addresses(monkeypatch, ("127.0.0.1", "127.0.0.2", "127.0.0.3"), address[1])
            gateway = Gateway(f"http://gateway.test:{address[1]}", token=None, ca_file=None)
            status = threads.submit(gateway.send_request, "/v1/status", None, TIMEOUT_SECONDS + 5)
            with listener.accept()[0] as connection:
                assert connection.recv(4096).startswith(STATUS_REQUEST)
                connection.sendall(b'HTTP/1.0 200 OK\r\n\r\n{"version": 7}')
            assert status.result()["version"] == 7


def test_python_client_passes_on_a_timeout_error_between_two_addresses(monkeypatch):
    def connect_socket(_socket, address):
        if address[0] == "127.0.0.1":
            raise_timeout()  # As a signal handler would during this call.
        raise ConnectionRefusedError

    set_addresses(monkeypatch, ("127.0.0.1", "127.0.0.2"), port=1)
    monkeypatch.setattr(socket.socket, "connect", connect_socket)
    with pytest.raises(TimeoutError, match="the caller's deadline"):
        Client("http://gateway.test:1", retry_timeout=0).get_status()


def test_python_client_passes_on_the_timeout_error_of_a_signal_handler():
    def interrupt_request():
        with listener.accept()[0] as connection:
            connection.recv(4096)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            connection.recv(1)  # Until the client closes.

    previous_handler = signal.signal(signal.SIGUSR1, raise_timeout)
    try:
        with create_listener() as listener:
            threading.Thread(target=interrupt_request, daemon=True).start()
            client = Client(f"http://127.0.0.1:{listener.getsockname()[1]}", retry_timeout=0)
            with pytest.raises(TimeoutError, match="the caller's deadline"):
                client.get_status()
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
