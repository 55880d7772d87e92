"""One gRPC call over TLS, without generated code."""

import socket
import ssl
from urllib.parse import urlsplit

import h2.connection

from harness.processes import TIMEOUT_SECONDS


def call_grpc_method(gateway, method, message=b""):
    """Sends one serialized message, and returns the gRPC status code and the reply's bytes."""
    url = urlsplit(gateway.url)
    headers = {":method": "POST", ":scheme": "https", ":authority": url.netloc}
    headers |= {":path": f"/{method}", "content-type": "application/grpc"}
    if gateway.token:
        headers["authorization"] = f"Bearer {gateway.token}"
    session = h2.connection.H2Connection()
    session.initiate_connection()
    session.send_headers(1, headers.items())
    session.send_data(1, len(message).to_bytes(5, "big") + message, end_stream=True)
    context = ssl.create_default_context(cafile=gateway.ca_file)
    context.set_alpn_protocols(["h2"])
    connection = socket.create_connection((url.hostname, url.port), timeout=TIMEOUT_SECONDS)
    reply = b""
    with context.wrap_socket(connection, server_hostname=url.hostname) as stream:
        stream.sendall(session.data_to_send())
        while chunk := stream.recv(1 << 16):
            for event in session.receive_data(chunk):
                reply += getattr(event, "data", b"")
                if status_code := dict(getattr(event, "headers", ())).get(b"grpc-status"):
                    return int(status_code), reply
    raise AssertionError(f"{method} ended without a grpc-status")
