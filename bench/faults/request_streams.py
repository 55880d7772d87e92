"""HTTP clients that `neurocut bench` does not offer: any request body, on any schedule."""

import collections
import dataclasses
import random
import re
import selectors
import socket
import time
from collections.abc import Iterator

STATUS_PATTERN = re.compile(rb"HTTP/1\.1 (\d\d\d) ")
STATUS_PATTERN_BYTES = len(b"HTTP/1.1 200 ")
DRAIN_SECONDS = 11


@dataclasses.dataclass(slots=True)
class Exchange:
    send_seconds: float  # When the request was due, from the start of the stream.
    latency_seconds: float = float("inf")
    status: int = 0


@dataclasses.dataclass
class Connection:
    stream: socket.socket
    output: bytearray = dataclasses.field(default_factory=bytearray)
    input_tail: bytes = b""
    exchanges: collections.deque[Exchange] = dataclasses.field(default_factory=collections.deque)

    def write_output(self) -> None:
        try:
            del self.output[: self.stream.send(self.output)]
        except BlockingIOError:
            return

    def read_responses(self, now: float) -> None:
        data = self.input_tail + self.stream.recv(1 << 18)
        for status in STATUS_PATTERN.findall(data):
            exchange = self.exchanges.popleft()
            exchange.latency_seconds, exchange.status = now - exchange.send_seconds, int(status)
        self.input_tail = data[1 - STATUS_PATTERN_BYTES :]


def format_request(path: str, body: str, method: str = "POST") -> bytes:
    header = f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n"
    return (header + body).encode()


def run_stream(
    port: int, requests: Iterator[bytes], rate: float | None, connection_count: int, seconds: float
) -> list[Exchange]:
    """Pipelines `rate` requests a second on a Poisson schedule.

    Without a rate, each connection sends its next request as soon as the last one is answered.
    """
    connections = [
        Connection(socket.create_connection(("127.0.0.1", port))) for _ in range(connection_count)
    ]
    selector = selectors.DefaultSelector()
    for connection in connections:
        connection.stream.setblocking(False)
        connection.stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        selector.register(connection.stream, selectors.EVENT_READ, connection)
    exchanges = []

    def enqueue_request(connection: Connection, due_seconds: float) -> None:
        exchanges.append(Exchange(due_seconds))
        connection.exchanges.append(exchanges[-1])
        connection.output += next(requests)

    generator = random.Random()
    start_time, due_seconds = time.monotonic(), 0.0
    while (now := time.monotonic() - start_time) < seconds + DRAIN_SECONDS:
        while rate and due_seconds < min(now, seconds):
            enqueue_request(connections[len(exchanges) % connection_count], due_seconds)
            due_seconds += generator.expovariate(rate)
        for connection in connections:
            if not rate and now < seconds and not connection.exchanges:
                enqueue_request(connection, now)
            if connection.output:
                connection.write_output()
        if now >= seconds and not any(connection.exchanges for connection in connections):
            break
        time.sleep(0.001)
        for key, _ in selector.select(0):
            key.data.read_responses(time.monotonic() - start_time)
    for connection in connections:
        connection.stream.close()
    return exchanges
