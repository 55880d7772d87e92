"""A scripted Kafka broker, for what librdkafka's mock cluster lacks.

It speaks enough of the wire protocol for librdkafka, and has transactions, compaction, retention,
added partitions, topic settings, TLS and SASL PLAIN. Every member of a group gets all partitions.
"""

import bisect
import contextlib
import socket
import socketserver
import struct
import threading
import time

from harness.kafka_protocol import (
    RecordBatch,
    RequestReader,
    decode_records,
    encode_array,
    encode_bytes,
    encode_string,
    encode_value,
)

OFFSET_OUT_OF_RANGE = 1
UNKNOWN_TOPIC_OR_PARTITION = 3
MESSAGE_TOO_LARGE = 10
SASL_AUTHENTICATION_FAILED = 58
SASL_AUTHENTICATE_KEY = 36
API_VERSIONS_KEY = 18
SASL_HANDSHAKE_KEY = 17
EARLIEST_TIMESTAMP = -2


class Partition:
    def __init__(self):
        self.batches = []
        self.start_offset = 0
        self.end_offset = 0
        self.open_transactions = {}  # The first offset, by producer id.
        self.aborted_transactions = []  # The producer id, and the first and last offset.

    def append_records(self, records, timestamp=None, **options):
        timestamp_ms = round(1000 * (time.time() if timestamp is None else timestamp))
        batch = RecordBatch(self.end_offset, dict(enumerate(records)), timestamp_ms, **options)
        self.batches.append(batch)
        self.end_offset = batch.end_offset

    def append_values(self, values, timestamp=None, producer_id=-1):
        """Each value is bytes, a JSON value, or None for a tombstone."""
        if producer_id >= 0:
            self.open_transactions.setdefault(producer_id, self.end_offset)
        records = [(None, encode_value(value), {}) for value in values]
        self.append_records(records, timestamp, producer_id=producer_id)

    def end_transaction(self, producer_id, is_committed):
        if not is_committed:
            first_offset = self.open_transactions[producer_id]
            self.aborted_transactions.append((producer_id, first_offset, self.end_offset))
        marker = struct.pack(">hh", 0, is_committed), struct.pack(">hi", 0, 0), {}
        self.append_records([marker], producer_id=producer_id, is_control=True)
        del self.open_transactions[producer_id]

    def compact_offsets(self, offsets):
        self.batches = [batch.remove_offsets(offsets) for batch in self.batches]

    def list_records(self):
        return [record for batch in self.batches for record in batch.records.values()]

    def get_stable_offset(self):
        return min([self.end_offset, *self.open_transactions.values()])

    def read_batches(self, offset, end_offset, max_size):
        index = bisect.bisect_right(self.batches, offset, key=lambda batch: batch.end_offset)
        data = bytearray()
        while index < len(self.batches) and len(data) < max_size:
            if self.batches[index].base_offset >= end_offset:
                break
            data += self.batches[index].encoding
            index += 1
        return bytes(data)


class Connection(socketserver.BaseRequestHandler):
    def handle(self):
        broker = self.server
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            stream = self.request
            if broker.tls_context:
                stream = stack.enter_context(broker.tls_context.wrap_socket(stream, True))
            broker.connections.append(stream)
            source = stack.enter_context(stream.makefile("rb"))
            is_authenticated = broker.credentials is None
            while len(prefix := source.read(4)) == 4:
                request = RequestReader(source.read(int.from_bytes(prefix)))
                key, _, correlation_id = request.read_values("hhi")
                request.read_string()
                if key == SASL_AUTHENTICATE_KEY:
                    is_authenticated = request.read_bytes() == broker.credentials
                    error = 0 if is_authenticated else SASL_AUTHENTICATION_FAILED
                    message = encode_string("invalid credentials")
                    body = struct.pack(">h", error) + message + encode_bytes(b"")
                elif is_authenticated or key in (API_VERSIONS_KEY, SASL_HANDSHAKE_KEY):
                    body = broker.handlers[key][1](request)
                else:
                    return
                stream.sendall(encode_bytes(struct.pack(">i", correlation_id) + body))


class ScriptedBroker(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, tls_context=None, credentials=None):
        """`credentials` are a user name and a password."""
        super().__init__(("127.0.0.1", 0), Connection)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.tls_context = tls_context
        self.credentials = credentials and "\0".join(["", *credentials]).encode()
        self.cluster_id = "scripted-1"
        self.topics = {}
        self.settings = {}  # By topic.
        self.connections = []
        # The highest version and the handler of each request type.
        self.handlers = {
            0: (3, self.handle_produce),
            1: (4, self.handle_fetch),
            2: (2, self.handle_list_offsets),
            3: (4, self.handle_metadata),
            8: (2, lambda _: encode_array([])),  # OffsetCommit
            9: (1, lambda _: encode_array([])),  # OffsetFetch
            10: (0, lambda _: bytes(2) + self.encode_node()),  # FindCoordinator
            11: (1, self.handle_join_group),
            12: (0, lambda _: bytes(2)),  # Heartbeat
            13: (0, lambda _: bytes(2)),  # LeaveGroup
            14: (0, self.handle_sync_group),
            SASL_HANDSHAKE_KEY: (1, lambda _: bytes(2) + encode_array([encode_string("PLAIN")])),
            API_VERSIONS_KEY: (3, self.handle_api_versions),
            32: (0, self.handle_describe_configs),
            SASL_AUTHENTICATE_KEY: (0, None),
        }
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def server_close(self):
        self.shutdown()
        self.close_connections()
        super().server_close()

    def close_connections(self):
        for connection in list(self.connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def create_topic(self, name, partition_count=1, **settings):
        """Replaces any topic of that name, and returns the list of partitions."""
        settings = {key.replace("_", "."): value for key, value in settings.items()}
        self.settings[name] = {"retention.ms": -1, "max.message.bytes": 1 << 20} | settings
        self.topics[name] = [Partition() for _ in range(partition_count)]
        return self.topics[name]

    def encode_node(self):
        host, port = self.server_address
        return struct.pack(">i", 1) + encode_string(host) + struct.pack(">i", port)

    def read_partitions(self, request, read_arguments):
        """Returns each topic's name, with each partition's index, Partition and arguments."""

        def read_topic():
            name = request.read_string()
            partitions = dict(enumerate(self.topics.get(name, [])))
            entries = request.read_array(lambda: (*request.read_values("i"), read_arguments()))
            return name, [(index, partitions.get(index), value) for index, value in entries]

        return request.read_array(read_topic)

    def encode_partitions(self, topics, encode_result):
        return encode_array(
            encode_string(name)
            + encode_array(
                struct.pack(">i", index) + encode_result(name, partition, arguments)
                for index, partition, arguments in entries
            )
            for name, entries in topics
        )

    def handle_api_versions(self, _request):
        entries = [struct.pack(">hhhx", key, 0, value[0]) for key, value in self.handlers.items()]
        return struct.pack(">hB", 0, len(entries) + 1) + b"".join(entries) + bytes(5)

    def handle_metadata(self, request):
        def encode_topic(name):
            error = 0 if name in self.topics else UNKNOWN_TOPIC_OR_PARTITION
            indices = range(len(self.topics.get(name, [])))
            partitions = [struct.pack(">h6i", 0, index, 1, 1, 1, 1, 1) for index in indices]
            return struct.pack(">h", error) + encode_string(name) + b"\0" + encode_array(partitions)

        return (
            bytes(4)
            + encode_array([self.encode_node() + encode_string("")])
            + encode_string(self.cluster_id)
            + struct.pack(">i", 1)
            + encode_array(map(encode_topic, request.read_array(request.read_string)))
        )

    def handle_list_offsets(self, request):
        _, reads_committed = request.read_values("ib")

        def encode_result(_name, partition, arguments):
            if partition is None:
                return struct.pack(">hqq", UNKNOWN_TOPIC_OR_PARTITION, -1, -1)
            end = partition.get_stable_offset() if reads_committed else partition.end_offset
            offset = partition.start_offset if arguments == (EARLIEST_TIMESTAMP,) else end
            return struct.pack(">hqq", 0, -1, offset)

        topics = self.read_partitions(request, lambda: request.read_values("q"))
        return bytes(4) + self.encode_partitions(topics, encode_result)

    def handle_fetch(self, request):
        _, wait_ms, _, max_total_size, reads_committed = request.read_values("iiiib")
        sizes = []

        def encode_result(_name, partition, arguments):
            offset, max_size = arguments
            if partition is None or not partition.start_offset <= offset <= partition.end_offset:
                error = OFFSET_OUT_OF_RANGE if partition else UNKNOWN_TOPIC_OR_PARTITION
                return struct.pack(">hqqii", error, -1, -1, 0, 0)
            stable_offset, end_offset = partition.get_stable_offset(), partition.end_offset
            visible_end = stable_offset if reads_committed else end_offset
            data = partition.read_batches(
                offset, visible_end, min(max_size, max_total_size - sum(sizes))
            )
            sizes.append(len(data))
            aborted = [
                struct.pack(">qq", producer_id, first)
                for producer_id, first, last in partition.aborted_transactions
                if last >= offset
            ]
            header = struct.pack(">hqq", 0, end_offset, stable_offset)
            return header + encode_array(aborted) + encode_bytes(data)

        topics = self.read_partitions(request, lambda: request.read_values("qi"))
        body = self.encode_partitions(topics, encode_result)
        if not any(sizes):
            time.sleep(min(wait_ms, 10) / 1000)
        return bytes(4) + body

    def handle_produce(self, request):
        request.read_string()
        request.read_values("hi")

        def encode_result(name, partition, data):
            if partition is None:
                return struct.pack(">hqq", UNKNOWN_TOPIC_OR_PARTITION, -1, -1)
            if len(data) > self.settings[name]["max.message.bytes"]:
                return struct.pack(">hqq", MESSAGE_TOO_LARGE, -1, -1)
            base_offset = partition.end_offset
            partition.append_records(decode_records(data))
            return struct.pack(">hqq", 0, base_offset, -1)

        topics = self.read_partitions(request, request.read_bytes)
        return self.encode_partitions(topics, encode_result) + bytes(4)

    def handle_describe_configs(self, request):
        request.read_values("ib")
        name = request.read_string()
        entries = [
            encode_string(key) + encode_string(str(value)) + bytes(3)
            for key, value in self.settings[name].items()
        ]
        result = bytes(2) + encode_string("") + b"\2" + encode_string(name) + encode_array(entries)
        return bytes(4) + encode_array([result])

    def handle_join_group(self, request):
        request.read_string()
        request.read_values("ii")
        request.read_string()
        request.read_string()
        protocols = request.read_array(lambda: (request.read_string(), request.read_bytes()))
        protocol, metadata = protocols[0]
        member = encode_string("member")
        header = struct.pack(">hi", 0, 1) + encode_string(protocol) + member + member
        return header + encode_array([member + encode_bytes(metadata)])

    def handle_sync_group(self, request):
        request.read_string()
        request.read_values("i")
        request.read_string()
        assignments = request.read_array(lambda: (request.read_string(), request.read_bytes()))
        return bytes(2) + encode_bytes(assignments[0][1])
