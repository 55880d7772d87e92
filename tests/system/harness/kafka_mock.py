"""librdkafka's mock cluster, which has several brokers and real consumer groups.

It keeps only the newest 5 MB of each partition. As a program, this serves the given topics until
its input ends: python3 -m harness.kafka_mock TOPIC:PARTITIONS...
"""

import ctypes
import subprocess
import sys

from harness.kafka_protocol import encode_value
from harness.processes import TIMEOUT_SECONDS

PRODUCER_TYPE = 0


class MockCluster:
    def __init__(self, broker_count=3):
        self.broker_count = broker_count
        self.library = library = ctypes.CDLL("librdkafka.so.1")
        library.rd_kafka_new.restype = library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
        library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
        self.client = ctypes.c_void_p(library.rd_kafka_new(PRODUCER_TYPE, None, None, 0))
        self.handle = ctypes.c_void_p(library.rd_kafka_mock_cluster_new(self.client, broker_count))
        self.address = library.rd_kafka_mock_cluster_bootstraps(self.handle).decode()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.library.rd_kafka_mock_cluster_destroy(self.handle)
        self.library.rd_kafka_destroy(self.client)

    def call_function(self, name, *arguments):
        assert getattr(self.library, f"rd_kafka_mock_{name}")(self.handle, *arguments) == 0

    def create_topic(self, name, partition_count=1):
        self.call_function("topic_create", name.encode(), partition_count, self.broker_count)

    def run_kcat(self, *arguments, data=b""):
        command = ["kcat", "-q", "-b", self.address, *arguments]
        return subprocess.check_output(command, input=data, timeout=TIMEOUT_SECONDS)

    def produce_values(self, topic, partition, values):
        data = b"".join(encode_value(value) + b"\n" for value in values)
        self.run_kcat("-P", "-t", topic, "-p", str(partition), data=data)


if __name__ == "__main__":
    with MockCluster() as mock_cluster:
        for argument in sys.argv[1:]:
            topic_name, count = argument.split(":")
            mock_cluster.create_topic(topic_name, int(count))
        print(mock_cluster.address, flush=True)
        sys.stdin.read()
