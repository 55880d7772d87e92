"""Clients that `neurocut bench` does not offer: any request body, on any schedule."""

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

    def record_response(self, now: float, status: int) -> None:
        self.latency_seconds, self.status = now - self.send_seconds, status


class Connection:
    """Pipelines HTTP/1.1 requests."""

    def __init__(self, port: int) -> None:
        self.stream = socket.create_connection(("127.0.0.1", port))
        self.stream.setblocking(False)
        self.stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.output = bytearray()
        self.input_tail = b""
        self.exchanges: collections.deque[Exchange] = collections.deque()

    def is_idle(self) -> bool:
        return not self.exchanges

    def enqueue_request(self, request: bytes, exchange: Exchange) -> None:
        self.exchanges.append(exchange)
        self.output += request

    def write_output(self) -> None:
        try:
            del self.output[: self.stream.send(self.output)]
        except BlockingIOError:
            return

    def read_input(self) -> bytes:
        if data := self.stream.recv(1 << 18):
            return self.input_tail + data
        raise ConnectionError("the gateway closed a connection")

    def read_responses(self, now: float) -> None:
        data = self.read_input()
        for status in STATUS_PATTERN.findall(data):
            self.exchanges.popleft().record_response(now, int(status))
        self.input_tail = data[1 - STATUS_PATTERN_BYTES :]


def format_request(path: str, body: str, method: str = "POST") -> bytes:
    header = f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n"
    return (header + body).encode()


def draw_due_times(rate: float, begin_seconds: float, end_seconds: float) -> list[float]:
    """Returns a Poisson schedule with `rate` requests a second."""
    generator, due_times = random.Random(), []
    due_seconds = begin_seconds
    while due_seconds < end_seconds:
        due_times.append(due_seconds)
        due_seconds += generator.expovariate(rate)
    return due_times


class ConnectionPool:
    def __init__(self, port: int, connection_type: type[Connection], connection_count: int) -> None:
        self.selector = selectors.DefaultSelector()
        self.connections = [connection_type(port) for _ in range(connection_count)]
        for connection in self.connections:
            self.selector.register(connection.stream, selectors.EVENT_READ, connection)
        self.unwritten: set[Connection] = set()
        self.exchanges: list[Exchange] = []

    def enqueue_request(self, connection: Connection, request: bytes, due_seconds: float) -> None:
        self.exchanges.append(Exchange(due_seconds))
        connection.enqueue_request(request, self.exchanges[-1])
        self.unwritten.add(connection)

    def transfer_data(self, start_time: float) -> list[Connection]:
        """Writes, waits for a millisecond, and returns the connections that it then has read."""
        for connection in self.unwritten:
            connection.write_output()
        time.sleep(0.001)
        ready = [key.data for key, _ in self.selector.select(0)]
        for connection in ready:
            connection.read_responses(time.monotonic() - start_time)
        self.unwritten = {item for item in (*self.unwritten, *ready) if item.output}
        return ready

    def drain_connections(self, start_time: float) -> list[Exchange]:
        """Awaits the responses, and closes the connections."""
        deadline = time.monotonic() + DRAIN_SECONDS
        while time.monotonic() < deadline and not all(item.is_idle() for item in self.connections):
            self.transfer_data(start_time)
        for connection in self.connections:
            connection.stream.close()
        return self.exchanges

    def run_open_loop(
        self,
        requests: Iterator[bytes],
        due_times: list[float],
        start_time: float,
        *,
        is_pipelined: bool = True,
    ) -> list[Exchange]:
        """Without `is_pipelined`, a request waits for an idle connection."""
        idle_connections = list(self.connections)
        for index, due_seconds in enumerate(due_times):
            while due_seconds > time.monotonic() - start_time or not idle_connections:
                ready = self.transfer_data(start_time)
                if not is_pipelined:
                    idle_connections += filter(Connection.is_idle, ready)
            if is_pipelined:
                connection = self.connections[index % len(self.connections)]
            else:
                connection = idle_connections.pop()
            self.enqueue_request(connection, next(requests), due_seconds)
        return self.drain_connections(start_time)

    def run_closed_loop(self, requests: Iterator[bytes], seconds: float) -> list[Exchange]:
        """Each connection sends its next request as soon as the last one is answered."""
        start_time, ready = time.monotonic(), self.connections
        while (now := time.monotonic() - start_time) < seconds:
            for connection in ready:
                if connection.is_idle():
                    self.enqueue_request(connection, next(requests), now)
            ready = self.transfer_data(start_time)
        return self.drain_connections(start_time)


def run_stream(
    port: int, requests: Iterator[bytes], rate: float | None, connection_count: int, seconds: float
) -> list[Exchange]:
    """Pipelines `rate` requests a second on a Poisson schedule, or else runs a closed loop."""
    pool = ConnectionPool(port, Connection, connection_count)
    if not rate:
        return pool.run_closed_loop(requests, seconds)
    return pool.run_open_loop(requests, draw_due_times(rate, 0, seconds), time.monotonic())
