"""Pipelined HTTP requests over asyncio streams."""

import asyncio
import contextlib
import json
import re
from urllib.parse import urlsplit

from harness.processes import TIMEOUT_SECONDS


@contextlib.asynccontextmanager
async def open_connection(gateway):
    url = urlsplit(gateway.url)
    reader, writer = await asyncio.open_connection(url.hostname, url.port)
    with contextlib.closing(writer):
        yield reader, writer


def encode_request(path, body):
    text = json.dumps(body)
    head = f"POST {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(text)}\r\n\r\n"
    return (head + text).encode()


async def read_status_code(reader):
    """Reads one whole response."""
    async with asyncio.timeout(TIMEOUT_SECONDS):
        head = await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", head)[1]))
    return int(head[9:12])
