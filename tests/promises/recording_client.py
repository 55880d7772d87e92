"""A pipelining HTTP/1.1 client that writes every request and its outcome to a history."""

import asyncio
import itertools
import json
import ssl
import time
import urllib.parse
from dataclasses import dataclass

from request_rows import generate_content

DEFAULT_TIMEOUT_SECONDS = 20
CONNECT_TIMEOUT_SECONDS = 3
STATUS_KEYS = ("version", "version_age_ms", "digest", "applied_rows", "is_fresh", "phase", "epoch")


@dataclass
class Connection:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    connection_id: int
    request_count: int = 0


async def read_response(reader):
    """Returns the status, the headers in lower case, and the parsed body."""
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = dict(line.lower().split(": ", 1) for line in lines)
    body = await reader.readexactly(int(headers["content-length"]))
    return int(status_line.split()[1]), headers, json.loads(body)


class RecordingClient:
    def __init__(self, urls, token, ca_file, history_file):
        self.urls = [urllib.parse.urlsplit(url) for url in urls]
        self.highest_version = 0
        # One for each gateway. All are set when highest_version increases.
        self.new_version_events = [asyncio.Event() for _ in urls]
        self._authorization = f"Authorization: Bearer {token}\r\n" if token else ""
        self._tls_context = ssl.create_default_context(cafile=ca_file)
        self._history_file = history_file
        self._idle_connections = [[] for _ in urls]
        self._connection_ids = itertools.count()
        self._start_time = time.clock_gettime(time.CLOCK_BOOTTIME)

    def get_time(self):
        return round(time.clock_gettime(time.CLOCK_BOOTTIME) - self._start_time, 6)

    async def send_requests(self, gateway_index, operations, timeout=DEFAULT_TIMEOUT_SECONDS):
        """Pipelines `operations` on one connection, and stores the outcome in each.

        Closes the connection after `timeout` seconds. Records nothing if it cannot connect.
        """
        try:
            connection = await self._acquire_connection(gateway_index)
        except OSError:
            return
        data = b"".join(self._encode_request(gateway_index, operation) for operation in operations)
        for operation in operations:
            operation.gateway_index = gateway_index
            operation.connection_id = connection.connection_id
            operation.request_index = connection.request_count
            operation.send_time = self.get_time()
            connection.request_count += 1
        is_reusable = False
        try:
            connection.writer.write(data)
            async with asyncio.timeout(timeout):
                is_reusable = await self._read_responses(connection, operations)
        except (OSError, asyncio.IncompleteReadError):
            pass  # The unanswered operations keep the status NO_RESPONSE.
        finally:
            if is_reusable:
                self._idle_connections[gateway_index].append(connection)
            else:
                connection.writer.transport.abort()
            for operation in operations:
                operation.receive_time = operation.receive_time or self.get_time()
                print(operation, file=self._history_file)

    async def _read_responses(self, connection, operations):
        """Returns whether the connection stays open."""
        for operation in operations:
            operation.status, headers, response = await read_response(connection.reader)
            operation.receive_time = self.get_time()
            if operation.route == "status" and operation.status == 200:
                response = {key: response.get(key) for key in STATUS_KEYS}
            if "retry-after" in headers:
                response["retry_after"] = headers["retry-after"]
            operation.response = response
            if (operation.version or 0) > self.highest_version:
                self.highest_version = operation.version
                for event in self.new_version_events:
                    event.set()
            if headers.get("connection") == "close":
                return False
        return True

    async def _acquire_connection(self, gateway_index):
        idle_connections = self._idle_connections[gateway_index]
        while idle_connections:
            connection = idle_connections.pop()
            if not connection.reader.at_eof() and not connection.writer.is_closing():
                return connection
            connection.writer.transport.abort()
        url = self.urls[gateway_index]
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection(
                url.hostname, url.port, ssl=self._tls_context if url.scheme == "https" else None
            )
        return Connection(reader, writer, next(self._connection_ids))

    def _encode_request(self, gateway_index, operation):
        method, path, body = "GET", f"/v1/{operation.route}", b""
        if operation.route == "producers":
            path += "/" + urllib.parse.quote(operation.options["producer_id"], safe="")
        elif operation.route != "status":
            content = generate_content(operation.content_seed)
            document = operation.options | {content.rows_key: content.rows}
            if operation.route == "train":
                document["labels"] = content.labels
            method, body = "POST", json.dumps(document).encode()
        header = (
            f"{method} {path} HTTP/1.1\r\nHost: {self.urls[gateway_index].netloc}\r\n"
            f"{self._authorization}Content-Length: {len(body)}\r\n\r\n"
        )
        return header.encode() + body
