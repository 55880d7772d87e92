"""TCP connections to a name that may have several addresses."""

import os
import selectors
import socket
import time

# As RFC 8305 recommends.
ATTEMPT_DELAY_SECONDS = 0.25


def is_signal_timeout(error: Exception, deadline: float) -> bool:
    """A socket's own timeout cannot precede `deadline`, so such a one is from a signal handler."""
    return isinstance(error, TimeoutError) and not error.errno and time.monotonic() < deadline


def wait_until_readable(stream: socket.socket, timeout: float) -> bool:
    """Returns False if `timeout` seconds pass first."""
    with selectors.DefaultSelector() as selector:
        selector.register(stream, selectors.EVENT_READ)
        return bool(selector.select(timeout))


def connect_socket(host: str, port: int, timeout: float) -> socket.socket:
    """Returns a non-blocking socket to the first address that accepts within `timeout` seconds.

    Each attempt starts when the previous one fails or after ATTEMPT_DELAY_SECONDS, and earlier
    attempts continue.
    """
    addresses = list(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    deadline = time.monotonic() + timeout
    last_error = OSError(f"{host} has no address")
    sockets: list[socket.socket] = []
    selector = selectors.DefaultSelector()
    try:
        while addresses or selector.get_map():
            if addresses:
                family, socket_type, protocol, _, address = addresses.pop(0)
                try:
                    sockets.append(socket.socket(family, socket_type, protocol))
                    sockets[-1].setblocking(False)
                    sockets[-1].connect(address)
                except BlockingIOError:
                    pass
                except OSError as error:
                    if is_signal_timeout(error, deadline):
                        raise
                    last_error = error
                    continue
                selector.register(sockets[-1], selectors.EVENT_WRITE, sockets[-1])
            wait_seconds = deadline - time.monotonic()
            if wait_seconds <= 0:
                raise TimeoutError("timed out")
            if addresses:
                wait_seconds = min(wait_seconds / (len(addresses) + 1), ATTEMPT_DELAY_SECONDS)
            for key, _ in selector.select(wait_seconds):
                candidate: socket.socket = key.data
                error_number = candidate.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
                if error_number == 0:
                    sockets.remove(candidate)
                    return candidate
                selector.unregister(candidate)
                last_error = OSError(error_number, os.strerror(error_number))
        raise last_error
    finally:
        selector.close()
        for unused_socket in sockets:
            unused_socket.close()
