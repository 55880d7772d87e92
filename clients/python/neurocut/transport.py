"""HTTP requests to one gateway, with connection reuse."""

import contextlib
import http.client
import ipaddress
import json
import math
import os
import socket
import ssl
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from neurocut.errors import NeurocutError
from neurocut.sockets import connect_socket, is_signal_timeout, wait_until_readable

# Half of the gateway's idle timeout.
MAX_IDLE_SECONDS = 60.0
STALE_SCORE_AGE_MS = 2000
CLUSTER_ID_HEADER = "Neurocut-Cluster-Id"
COMMIT_HEADER = "Neurocut-Commit"
# By the status code of a response whose body is not a gateway's, such as a proxy's error page.
PROXY_ERROR_CODES = {408: "request_timeout", 413: "limit_exceeded"} | dict.fromkeys(
    (429, 502, 503, 504), "unavailable"
)


def read_clock() -> float:
    """Returns monotonic seconds that, on Linux, also advance while the machine is suspended."""
    if hasattr(time, "CLOCK_BOOTTIME"):
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.monotonic()


def compute_score_age(reported_age_ms: int, elapsed_header: str, send_time: float) -> int:
    """Adds the round trip, less the time that the gateway took before it measured the age."""
    gateway_elapsed_ms = int(elapsed_header) if elapsed_header.isdecimal() else 0
    round_trip_ms = math.ceil((read_clock() - send_time) * 1000)
    age_ms = reported_age_ms + max(0, round_trip_ms - gateway_elapsed_ms)
    if age_ms >= STALE_SCORE_AGE_MS:
        message = f"the response was delayed, so its version is up to {age_ms} ms old"
        raise NeurocutError("stale_version", message)
    return age_ms


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_reusable(connection: http.client.HTTPConnection) -> bool:
    """An idle connection is readable only if the gateway has closed it."""
    if connection.sock is None:
        return False
    return not wait_until_readable(connection.sock, 0)


def read_body(response: http.client.HTTPResponse) -> bytes:
    """http.client takes EOF within the header for a response that ends at EOF and has no body."""
    ends_at_eof = response.length is None and not response.chunked
    content = response.read()
    if ends_at_eof and not content:
        raise http.client.RemoteDisconnected("the connection closed before the response's body")
    return content


@dataclass
class Attempt:
    """A request whose response has not been read."""

    connection: http.client.HTTPConnection
    path: str
    cluster_id: str  # The one that must answer, or "".
    deadline: float  # Of time.monotonic.
    send_time: float = 0  # Of read_clock, or 0 while there is no connection.


class Gateway:
    """One URL and its idle connections. Thread-safe."""

    def __init__(self, url: str, token: str | None, ca_file: str | os.PathLike[str] | None) -> None:
        parts = urlsplit(url)
        has_extra_parts = parts.path.strip("/") or parts.query or parts.username is not None
        if parts.scheme not in ("http", "https") or not parts.hostname or has_extra_parts:
            raise ValueError("each URL must be http://HOST[:PORT] or https://HOST[:PORT]")
        is_secure = parts.scheme == "https"
        if token and not is_secure and not is_loopback(parts.hostname):
            raise ValueError(f"a token needs https beyond loopback, but the URL is {url!r}")
        if token and not (token.isascii() and token.isprintable()):
            raise ValueError("token must be one line of ASCII text")
        self._url = url
        self._host = parts.hostname
        self._port = parts.port or (443 if is_secure else 80)
        self._tls = ssl.create_default_context(cafile=ca_file) if is_secure else None
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._idle_connections: deque[tuple[http.client.HTTPConnection, float, int]] = deque()

    def send_request(
        self,
        path: str,
        body: bytes | None,
        timeout: float,
        cluster_id: str = "",
        commit_token: str = "",
    ) -> Any:
        """Makes one attempt, and returns the JSON of a successful response, with its "cluster_id".

        If `cluster_id` is given, any other cluster refuses the request. The result also has a
        "commit_token". A cluster that lacks the commit of `commit_token` refuses the request.
        """
        return self.finish_attempt(
            self.start_attempt(path, body, timeout, cluster_id, commit_token)
        )

    def start_attempt(
        self, path: str, body: bytes | None, timeout: float, cluster_id: str, commit_token: str
    ) -> Attempt:
        """The first half of `send_request`, which ends when the request is written."""
        headers = self._headers | {CLUSTER_ID_HEADER: cluster_id} if cluster_id else self._headers
        if commit_token:
            headers = headers | {COMMIT_HEADER: commit_token}
        attempt = Attempt(self._take_connection(), path, cluster_id, time.monotonic() + timeout)
        connection = attempt.connection
        with self._convert_errors(attempt):
            if connection.sock is None:
                self._open_connection(connection, timeout)
            else:
                connection.sock.settimeout(timeout)
            attempt.send_time = read_clock()
            connection.request("GET" if body is None else "POST", path, body, headers)
        return attempt

    def finish_attempt(self, attempt: Attempt) -> Any:
        """The second half of `send_request`. Any thread may call it."""
        with self._convert_errors(attempt):
            response = attempt.connection.getresponse()
            content = read_body(response)
        self._idle_connections.append((attempt.connection, time.monotonic(), os.getpid()))
        cluster_id = attempt.cluster_id
        responding_id = response.getheader(CLUSTER_ID_HEADER, "")
        # A gateway that has just started answers 503 until it is sure of its cluster id.
        if cluster_id and responding_id not in ("", cluster_id) and response.status != 503:
            message = f"{self._url} belongs to cluster {responding_id!r}, and not to {cluster_id!r}"
            raise NeurocutError("cluster_changed", message, may_be_applied=response.status != 400)
        document = self._parse_response(response.status, content)
        document["cluster_id"] = responding_id
        document["commit_token"] = response.getheader(COMMIT_HEADER, "")
        if attempt.path == "/v1/score":
            elapsed_header = response.getheader("Neurocut-Elapsed-Ms", "")
            document["version_age_ms"] = compute_score_age(
                document["version_age_ms"], elapsed_header, attempt.send_time
            )
        return document

    def close(self) -> None:
        """Closes the idle connections."""
        while (connection := self._take_idle_connection()) is not None:
            connection.close()

    @contextlib.contextmanager
    def _convert_errors(self, attempt: Attempt) -> Iterator[None]:
        try:
            yield
        except (OSError, http.client.HTTPException) as error:
            attempt.connection.close()
            if is_signal_timeout(error, attempt.deadline):
                raise
            self.close()
            is_untrusted = isinstance(error, ssl.SSLCertVerificationError)
            code = "unauthenticated" if is_untrusted else "unavailable"
            raise NeurocutError(code, f"{self._url}: {error}", attempt.send_time != 0) from error

    def _open_connection(self, connection: http.client.HTTPConnection, timeout: float) -> None:
        connection.sock = connect_socket(self._host, self._port, timeout)
        connection.sock.settimeout(timeout)
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._tls is not None:
            connection.sock = self._tls.wrap_socket(connection.sock, server_hostname=self._host)

    def _parse_response(self, status_code: int, content: bytes) -> Any:
        try:
            document = json.loads(content)
            if status_code == 200:
                return {**document}
            error = document["error"]
            details = error if isinstance(error, dict) else {**document, "message": error}
            code, message = details["code"], details["message"]
        except (ValueError, LookupError, TypeError):
            code = PROXY_ERROR_CODES.get(status_code, "internal")
            message = f"{self._url} sent status {status_code} with a body that is not a gateway's"
            raise NeurocutError(code, message, may_be_applied=True) from None
        reason = details.get("reason")
        may_be_applied = status_code >= 500 and reason != "training_paused"
        raise NeurocutError(code, message, may_be_applied, reason)

    def _take_idle_connection(self) -> http.client.HTTPConnection | None:
        while True:
            try:
                connection, idle_since, process_id = self._idle_connections.pop()
            except IndexError:
                return None
            is_recent = time.monotonic() - idle_since < MAX_IDLE_SECONDS
            # A forked process must not read its parent's responses.
            if process_id == os.getpid() and is_recent and is_reusable(connection):
                return connection
            connection.close()

    def _take_connection(self) -> http.client.HTTPConnection:
        if (connection := self._take_idle_connection()) is not None:
            return connection
        if self._tls is None:
            return http.client.HTTPConnection(self._host, self._port)
        return http.client.HTTPSConnection(self._host, self._port, context=self._tls)
