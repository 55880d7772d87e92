"""Several scripted Kafka brokers that share topics, with leaders and faults of single requests."""

import collections
import contextlib
import functools
import struct
import threading

from harness.kafka_broker import UNKNOWN_TOPIC_OR_PARTITION, ScriptedBroker
from harness.kafka_protocol import encode_array, encode_string

LEADER_NOT_AVAILABLE = 5
NOT_LEADER_OR_FOLLOWER = 6
NO_LEADER = -1
REQUEST_KEYS = {
    "Produce": 0,
    "Fetch": 1,
    "ListOffsets": 2,
    "Metadata": 3,
    "OffsetCommit": 8,
    "FindCoordinator": 10,
    "JoinGroup": 11,
    "Heartbeat": 12,
    "LeaveGroup": 13,
    "SyncGroup": 14,
    "ApiVersions": 18,
    "DescribeConfigs": 32,
}


class BrokerNode(ScriptedBroker):
    """It serves only the partitions that it leads."""

    def __init__(self, cluster, node_id):
        super().__init__()
        self.cluster, self.node_id = cluster, node_id
        self.topics, self.settings = cluster.topics, cluster.settings
        self.faults = {}  # "hang" or "disconnect", by the request's name.
        self.fault_counts = collections.Counter()  # Of the affected requests, likewise.
        self.faults_changed = threading.Condition()
        for name, key in REQUEST_KEYS.items():
            version, handler = self.handlers[key]
            self.handlers[key] = version, functools.partial(self.apply_fault, name, handler)

    def apply_fault(self, name, handler, request):
        with self.faults_changed:
            self.fault_counts[name] += name in self.faults
            self.faults_changed.wait_for(lambda: self.faults.get(name) != "hang")
            if self.faults.get(name) == "disconnect":
                raise ConnectionResetError
        return handler(request)

    def clear_faults(self):
        with self.faults_changed:
            self.faults.clear()
            self.faults_changed.notify_all()

    def encode_address(self):
        host, port = self.server_address
        return struct.pack(">i", self.node_id) + encode_string(host) + struct.pack(">i", port)

    def encode_node(self):
        """The first broker coordinates the groups."""
        return self.cluster.nodes[1].encode_address()

    def handle_metadata(self, request):
        def encode_partition(name, index):
            leader = self.cluster.get_leader(name, index)
            error = LEADER_NOT_AVAILABLE if leader == NO_LEADER else 0
            return struct.pack(">h6i", error, index, leader, 1, 1, 1, 1)

        def encode_topic(name):
            error = 0 if name in self.topics else UNKNOWN_TOPIC_OR_PARTITION
            indices = range(len(self.topics.get(name, [])))
            partitions = encode_array(encode_partition(name, index) for index in indices)
            return struct.pack(">h", error) + encode_string(name) + b"\0" + partitions

        nodes = self.cluster.nodes.values()
        return (
            bytes(4)
            + encode_array(node.encode_address() + encode_string("") for node in nodes)
            + encode_string(self.cluster_id)
            + struct.pack(">i", 1)
            + encode_array(map(encode_topic, request.read_array(request.read_string)))
        )

    def encode_partitions(self, topics, encode_result):
        def encode_entry(name, index, partition, arguments):
            if partition is None or self.cluster.get_leader(name, index) == self.node_id:
                return encode_result(name, partition, arguments)
            # The result for a missing partition has the same fields, with another error code.
            missing_result = encode_result(name, None, arguments)
            return struct.pack(">h", NOT_LEADER_OR_FOLLOWER) + missing_result[2:]

        indexed_topics = [
            (name, [(index, index, (partition, arguments)) for index, partition, arguments in rows])
            for name, rows in topics
        ]
        return super().encode_partitions(
            indexed_topics, lambda name, index, entry: encode_entry(name, index, *entry)
        )


class ScriptedCluster(contextlib.ExitStack):
    """Brokers with the ids 1 to `broker_count`. By default, broker N + 1 leads each partition N."""

    def __init__(self, broker_count=2):
        super().__init__()
        self.topics, self.settings = {}, {}
        self.leaders = {}  # By topic and partition index.
        self.nodes = {}
        for node_id in range(1, broker_count + 1):
            self.nodes[node_id] = node = self.enter_context(BrokerNode(self, node_id))
            self.callback(node.clear_faults)
        self.address = ",".join(node.address for node in self.nodes.values())
        self.create_topic = self.nodes[1].create_topic

    def get_leader(self, name, index):
        return self.leaders.get((name, index), index % len(self.nodes) + 1)
