"""Unary ModelInfer calls over HTTP/2, at a rate that a general gRPC library does not reach."""

import collections
import struct

from request_streams import Connection, Exchange

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, RST_STREAM, SETTINGS, WINDOW_UPDATE = 0, 1, 3, 4, 8
END_STREAM = ACK = 1
END_HEADERS = 4
FRAME_HEADER = struct.Struct(">IBI")  # The length with the type, the flags, and the stream id.
MAX_FRAME_BYTES = 16_384
INITIAL_WINDOW_BYTES = 65_535
MAX_WINDOW_BYTES = 2**31 - 1
MAX_CALL_COUNT = 1024  # docs/api.md
# HPACK literals without indexing.
HEADER_BLOCK = b"".join(
    bytes([0, len(name), *name, len(value), *value])
    for name, value in (
        (b":method", b"POST"),
        (b":scheme", b"http"),
        (b":authority", b"127.0.0.1"),
        (b":path", b"/inference.GRPCInferenceService/ModelInfer"),
        (b"content-type", b"application/grpc"),
    )
)


def encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_field(number: int, content: bytes) -> bytes:
    return bytes([number << 3 | 2]) + encode_varint(len(content)) + content


def encode_call(model_name: str, rows: list[dict[str, int]], timeout_ms: int | None) -> bytes:
    """Returns a length-prefixed ModelInferRequest with one INT64 tensor for each field."""
    message = encode_field(1, model_name.encode())
    if timeout_ms:
        parameter = bytes([2 << 3]) + encode_varint(timeout_ms)
        message += encode_field(4, encode_field(1, b"timeout_ms") + encode_field(2, parameter))
    for name in rows[0]:
        values = b"".join(encode_varint(row[name]) for row in rows)
        tensor = encode_field(1, name.encode()) + encode_field(2, b"INT64")
        tensor += encode_field(3, encode_varint(len(rows)))
        message += encode_field(5, tensor + encode_field(5, encode_field(3, values)))
    return len(message).to_bytes(5, "big") + message


class GrpcConnection(Connection):
    """A call that gets a response message has the status 200, and any other one has 429.

    Each request must fit the initial window of a stream.
    """

    def __init__(self, port: int) -> None:
        super().__init__(port)
        self.requests: collections.deque[bytes] = collections.deque()  # Of `exchanges`: unsent.
        self.calls: dict[int, Exchange] = {}  # By stream id.
        self.next_stream_id = 1
        self.window_bytes = INITIAL_WINDOW_BYTES
        self.output += PREFACE
        self.append_frame(SETTINGS, 0, 0, b"")
        increment = MAX_WINDOW_BYTES - INITIAL_WINDOW_BYTES
        self.append_frame(WINDOW_UPDATE, 0, 0, increment.to_bytes(4, "big"))
        self.write_output()

    def append_frame(self, frame_type: int, flags: int, stream_id: int, payload: bytes) -> None:
        self.output += FRAME_HEADER.pack(len(payload) << 8 | frame_type, flags, stream_id) + payload

    def is_idle(self) -> bool:
        return not self.exchanges and not self.calls

    def enqueue_request(self, request: bytes, exchange: Exchange) -> None:
        self.exchanges.append(exchange)
        self.requests.append(request)
        self.start_calls()

    def start_calls(self) -> None:
        while (
            self.requests
            and len(self.requests[0]) <= self.window_bytes
            and len(self.calls) < MAX_CALL_COUNT
        ):
            request, stream_id = self.requests.popleft(), self.next_stream_id
            self.next_stream_id += 2
            self.window_bytes -= len(request)
            self.calls[stream_id] = self.exchanges.popleft()
            self.append_frame(HEADERS, END_HEADERS, stream_id, HEADER_BLOCK)
            for offset in range(0, len(request), MAX_FRAME_BYTES):
                end = offset + MAX_FRAME_BYTES
                flags = END_STREAM if end >= len(request) else 0
                self.append_frame(DATA, flags, stream_id, request[offset:end])

    def read_responses(self, now: float) -> None:
        data, offset = self.read_input(), 0
        while offset + FRAME_HEADER.size <= len(data):
            prefix, flags, stream_id = FRAME_HEADER.unpack_from(data, offset)
            frame_type, end = prefix & 0xFF, offset + FRAME_HEADER.size + (prefix >> 8)
            if end > len(data):
                break
            if frame_type == DATA:
                self.calls[stream_id].status = 200
            elif frame_type == RST_STREAM or (frame_type == HEADERS and flags & END_STREAM):
                if exchange := self.calls.pop(stream_id, None):
                    exchange.record_response(now, exchange.status or 429)
            elif frame_type == WINDOW_UPDATE and stream_id == 0:
                self.window_bytes += int.from_bytes(data[end - 4 : end], "big")
            elif frame_type == SETTINGS and not flags & ACK:
                self.append_frame(SETTINGS, ACK, 0, b"")
            offset = end
        self.input_tail = data[offset:]
        self.start_calls()
