"""Several `neurocut ingest` processes under faults, on librdkafka's mock cluster."""

import os
import random
import signal

from harness.kafka_mock import MockCluster
from harness.processes import is_stopped, run_neurocut, wait_until

FAULT_COUNT = int(os.environ.get("NEUROCUT_INGEST_FAULT_COUNT", "10"))
PARTITION_COUNT = 4
GROUP_OPTIONS = [
    "--kafka-option=session.timeout.ms=4000",  # The mock takes 3 s to form a group.
    "--kafka-option=heartbeat.interval.ms=200",
]


class FaultRun:
    def __init__(self, stream):
        self.stream = stream
        self.generator = random.Random(1)
        self.malformed_values = set()
        self.end_offsets = PARTITION_COUNT * [0]
        # The last has a group of its own, so it competes for every offset.
        self.groups = ["shared", "shared", "rival"]
        self.processes = [self.start_ingest(group) for group in self.groups]

    def start_ingest(self, group):
        ingest = self.stream.start_ingest(*GROUP_OPTIONS, group=group)
        ingest.wait_for_output("Joining")
        return ingest

    def produce_messages(self):
        for index in range(PARTITION_COUNT):
            values = self.stream.rows.create_rows(100)
            malformed = f"malformed-{len(self.malformed_values)}".encode()
            self.malformed_values.add(malformed)
            values.insert(self.generator.randrange(100), malformed)
            self.stream.broker.produce_values("payments", index, values)
            self.end_offsets[index] += len(values)

    def wait_for_progress(self):
        """Waits for only a part of the last messages, so that the next fault finds work."""
        self.stream.wait_for_applied_rows(len(self.stream.rows.keys) - 300)

    def restart_ingest(self, signal_number):
        index = self.generator.randrange(len(self.processes))
        process = self.processes[index].process
        assert process.poll() is None
        process.send_signal(signal_number)
        self.processes[index].wait_for_exit(0 if signal_number == signal.SIGTERM else -9)
        self.processes[index] = self.start_ingest(self.groups[index])

    def kill_ingest(self):
        self.restart_ingest(signal.SIGKILL)

    def rebalance_group(self):
        self.restart_ingest(signal.SIGTERM)

    def pause_ingest(self):
        """The others pass the paused process, which then resumes with outdated offsets."""
        process = self.generator.choice(self.processes).process
        process.send_signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(process.pid), "ingest is paused")
        self.produce_messages()
        self.stream.wait_for_applied_rows(len(self.stream.rows.keys))
        process.send_signal(signal.SIGCONT)

    def kill_node(self):
        cluster = self.stream.cluster
        cluster.kill_node(self.generator.choice(cluster.list_nodes())["name"])
        for index in range(len(cluster.list_urls())):
            cluster.get_gateway(index).wait_until_healthy()

    def restart_broker(self):
        broker = self.stream.broker
        stopped, leader = self.generator.sample(range(1, broker.broker_count + 1), 2)
        broker.call_function("broker_set_down", stopped)
        partition_index = self.generator.randrange(PARTITION_COUNT)
        broker.call_function("partition_set_leader", b"payments", partition_index, leader)
        broker.call_function("broker_set_up", stopped)


def test_each_valid_message_is_learned_once_under_faults(create_stream, tmp_path):
    stream = create_stream(MockCluster(), servers=2, gateways=2)
    stream.broker.create_topic("payments", PARTITION_COUNT)
    stream.broker.create_topic("dead")
    stream.options |= {"dead_letter_topic": "dead", "step_rows": 8}
    cluster, archive = stream.cluster, tmp_path / "archive"
    cluster.run_client("archive", archive)
    run = FaultRun(stream)
    faults = (
        run.kill_ingest,
        run.pause_ingest,
        run.kill_node,
        run.rebalance_group,
        run.restart_broker,
    )
    for index in range(FAULT_COUNT):
        run.produce_messages()
        run.wait_for_progress()
        faults[index % len(faults)]()
    expected_ranges = [[(0, offset - 1)] for offset in run.end_offsets]
    wait_until(
        lambda: list(map(stream.fetch_ranges, range(PARTITION_COUNT))) == expected_ranges,
        "all offsets are applied",
    )
    assert [ingest.process.poll() for ingest in run.processes] == 3 * [None]

    stream.check_model()
    dead_letters = stream.broker.run_kcat("-C", "-e", "-t", "dead").split()
    assert set(dead_letters) == run.malformed_values
    status = cluster.get_gateway().get_status()
    assert status["applied_rows"] == len(stream.rows.keys)
    cluster.run_client("archive", archive)
    probe = tmp_path / "probe.jsonl"
    probe.write_text('{"key": "k1"}\n')
    replay = run_neurocut("score", probe, archive=archive, at_version=status["version"])
    assert f"with digest {status['digest']}" in replay.stderr
