"""While one kind of broker request fails, other partitions, the metrics and SIGTERM still work."""

import signal

import pytest
from harness.ingest import ROW_TRACKING_MODEL
from harness.kafka_broker import Partition, ScriptedBroker
from harness.kafka_cluster import NO_LEADER, REQUEST_KEYS, ScriptedCluster
from harness.kafka_mock import MockCluster
from harness.processes import wait_until

FAULTS = ["hang", "disconnect"]


def format_series(name, partition_index):
    return f'{name}{{topic="payments",partition="{partition_index}"}}'


class OutageRun:
    """Broker 1 leads partition 0 and coordinates the group. Broker 2 leads all else."""

    def __init__(self, create_stream):
        self.stream = stream = create_stream(ScriptedCluster())
        self.broker = stream.broker
        self.partitions = self.broker.create_topic("payments", 2)
        (self.dead_letters,) = self.broker.create_topic("dead")
        self.broker.leaders["dead", 0] = 2
        stream.options["dead_letter_topic"] = "dead"
        self.arguments = ["--kafka-option=heartbeat.interval.ms=200"]
        self.ingest = None

    def start_ingest(self):
        for partition in self.partitions:
            partition.append_values(self.stream.rows.create_rows(10))
        self.ingest = self.stream.start_ingest(*self.arguments)

    def start_label_join(self):
        self.stream.options |= {
            "labels_topic": "chargebacks",
            "id_field": "key",
            "label_delay": "1h",
            "default_label": 0,
            "has_earlier_labels": True,
            "label_directory": self.stream.directory / "labels",
        }
        for partition in self.broker.create_topic("chargebacks", 2):
            partition.append_values([{}])
        self.start_ingest()
        self.ingest.wait_for_metric("heartbeats_total", 2)

    def wait_until_learned(self, partition_index):
        expected_ranges = [(0, self.partitions[partition_index].end_offset - 1)]
        wait_until(
            lambda: self.stream.fetch_ranges(partition_index) == expected_ranges,
            f"partition {partition_index} is learned",
        )

    def start_outage(self, node_id, request_name, fault):
        self.start_ingest()
        self.stream.wait_for_applied_rows(20)
        self.broker.nodes[node_id].faults[request_name] = fault

    def wait_for_fault(self, node_id, request_name):
        counts = self.broker.nodes[node_id].fault_counts
        wait_until(lambda: counts[request_name] > 0, f"a {request_name} request fails")

    def check_progress(self, partition_index):
        for _ in range(3):
            self.partitions[partition_index].append_values(self.stream.rows.create_rows(10))
            self.wait_until_learned(partition_index)
        self.ingest.wait_for_metric(format_series("lag_offsets", partition_index), 0)

    def check_exit_and_restart(self):
        self.ingest.process.send_signal(signal.SIGTERM)
        self.ingest.wait_for_exit(0)
        for node in self.broker.nodes.values():
            node.clear_faults()
        self.stream.run_ingest()
        self.stream.check_model()


@pytest.fixture
def run(create_stream):
    return OutageRun(create_stream)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("request_name", ["ApiVersions", "Metadata", "ListOffsets", "Fetch"])
def test_failed_request_of_one_leader_stops_no_other_partition(run, request_name, fault):
    run.start_outage(2, request_name, fault)
    run.broker.nodes[2].close_connections()  # The partition then makes every request again.
    run.partitions[1].append_values(run.stream.rows.create_rows(10))
    run.wait_for_fault(2, request_name)
    run.check_progress(0)
    run.check_exit_and_restart()


def test_partition_opens_again_beside_a_hung_broker(run):
    run.start_outage(2, "ListOffsets", "hang")
    run.broker.nodes[2].faults |= dict.fromkeys(REQUEST_KEYS, "hang")
    run.wait_for_fault(2, "Fetch")
    run.broker.nodes[1].close_connections()
    run.check_progress(0)
    run.check_exit_and_restart()


@pytest.mark.parametrize("fault", FAULTS)
def test_failed_dead_letter_stops_no_other_partition(run, fault):
    run.arguments.append("--kafka-option=message.timeout.ms=0")  # librdkafka then never gives up.
    run.start_outage(2, "Produce", fault)
    run.partitions[1].append_values([b"bad", *run.stream.rows.create_rows(10)])
    run.wait_for_fault(2, "Produce")
    run.check_progress(0)
    assert run.stream.fetch_ranges(1) == [(0, 9)]
    run.check_exit_and_restart()
    assert {value for _, value, _ in run.dead_letters.list_records()} == {b"bad"}


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("request_name", ["Heartbeat", "OffsetCommit", "LeaveGroup"])
def test_failed_request_of_the_group_stops_nothing(run, request_name, fault):
    run.start_outage(1, request_name, fault)
    if request_name != "LeaveGroup":
        run.wait_for_fault(1, request_name)
    run.check_progress(1)
    run.check_exit_and_restart()


@pytest.mark.parametrize(
    ("request_name", "fault"),
    [("FindCoordinator", "disconnect"), ("JoinGroup", "hang"), ("SyncGroup", "hang")],
)
def test_group_without_an_assignment_stops_no_partition(run, request_name, fault):
    for node in run.broker.nodes.values():
        node.faults[request_name] = fault
    run.start_ingest()
    run.ingest.wait_for_output("Retrying: the consumer group has sent no assignment")
    run.check_progress(1)
    run.check_exit_and_restart()


@pytest.mark.parametrize("outage", ["leader", "fetch"])
def test_outage_without_a_connection_error_is_reported(run, outage):
    run.start_ingest()
    run.stream.wait_for_applied_rows(20)
    if outage == "leader":
        run.broker.leaders["payments", 1] = NO_LEADER
    else:
        run.broker.nodes[2].faults["Fetch"] = "hang"
        run.wait_for_fault(2, "Fetch")
    run.partitions[1].append_values(run.stream.rows.create_rows(10))
    run.ingest.wait_for_metric(format_series("partition_retrying", 1), 1)
    run.ingest.wait_for_output("Retrying: .*payments:1")
    run.broker.leaders["payments", 1] = 2
    run.broker.nodes[2].clear_faults()
    run.wait_until_learned(1)
    run.ingest.wait_for_metric(format_series("partition_retrying", 1), 0)
    run.stream.check_model()


def test_partition_without_a_leader_does_not_delay_a_restart(run):
    run.stream.run_ingest()
    run.broker.leaders["payments", 0] = NO_LEADER
    run.start_ingest()
    run.wait_until_learned(1)
    del run.broker.leaders["payments", 0]
    run.wait_until_learned(0)
    run.stream.check_model()


@pytest.mark.parametrize("request_name", ["ListOffsets", "Fetch"])
def test_hung_labels_partition_stops_neither_metrics_nor_exit(run, request_name):
    run.start_label_join()
    run.broker.nodes[2].faults[request_name] = "hang"
    run.broker.nodes[2].close_connections()
    run.wait_for_fault(2, request_name)
    run.ingest.wait_for_output("Learned 0 rows")
    run.ingest.process.send_signal(signal.SIGTERM)
    run.ingest.wait_for_exit(0)


def test_labels_partition_without_a_leader_is_reported(run):
    run.start_label_join()
    series = 'partition_retrying{topic="chargebacks",partition="1"}'
    run.broker.leaders["chargebacks", 1] = NO_LEADER
    run.ingest.wait_for_metric(series, 1)
    run.broker.leaders["chargebacks", 1] = 1
    run.broker.topics["chargebacks"][1].append_values([{}])
    run.ingest.wait_for_metric("heartbeats_total", 3)
    run.ingest.wait_for_metric(series, 0)


def test_truncated_labels_partition_on_a_new_leader_stops_ingest(run):
    run.start_label_join()
    run.broker.nodes[2].faults["Fetch"] = "hang"
    run.wait_for_fault(2, "Fetch")
    run.broker.leaders["chargebacks", 1] = 1
    replica = Partition()
    replica.append_values([{"key": "a", "fraud": 1}, {}])
    run.broker.topics["chargebacks"][1] = replica
    run.broker.nodes[2].clear_faults()
    assert "chargebacks was recreated or truncated" in run.ingest.wait_for_exit(1)


def test_crashed_broker_stops_only_its_partition_until_the_election(create_stream):
    stream = create_stream(MockCluster())
    broker = stream.broker
    broker.create_topic("payments", 2)
    for index in range(2):
        broker.call_function("partition_set_leader", b"payments", index, index + 1)
        broker.produce_values("payments", index, stream.rows.create_rows(10))
    broker.call_function("coordinator_set", b"group", b"readers", 3)
    ingest = stream.start_ingest(group="readers")
    stream.wait_for_applied_rows(20)
    broker.call_function("broker_set_down", 1)
    ingest.wait_for_metric(format_series("partition_retrying", 0), 1)
    broker.produce_values("payments", 1, stream.rows.create_rows(10))
    stream.wait_for_applied_rows(30)
    broker.call_function("partition_set_leader", b"payments", 0, 2)
    broker.produce_values("payments", 0, stream.rows.create_rows(10))
    stream.wait_for_applied_rows(40)
    ingest.process.send_signal(signal.SIGTERM)
    ingest.wait_for_exit(0)
    stream.check_model()


def test_deleted_topic_does_not_prevent_the_exit(stream):
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(20))
    ingest = stream.start_ingest()
    stream.wait_for_applied_rows(20)
    del stream.broker.topics["payments"]
    ingest.wait_for_output("Retrying: cannot list the partitions")
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(30, is_expected=False))
    assert "--stream-name" in ingest.wait_for_exit(1)
    stream.check_model()


@pytest.mark.parametrize("is_refused", [False, True])
def test_stopped_partition_fetches_and_learns_nothing(create_stream, is_refused):
    model = ROW_TRACKING_MODEL.replace("dense_neurons = 0", "max_visits_per_row = 40")
    stream = create_stream(ScriptedBroker(), model)
    stopped, _ = stream.broker.create_topic("payments", 2)
    rows = stream.rows.create_rows(2000)
    rows[5] = rows[5] | {"amount": 12} if is_refused else b"bad"
    stopped.append_values(rows)
    ingest = stream.start_ingest(step_rows=10)
    # These lines are 5 s apart, and an idle partition checks its plan every 3 s.
    ingest.wait_for_output("(?s)Stopped payments:0.*rows/s")
    ranges = stream.fetch_ranges()
    fetched_offsets = []
    stopped.read_batches = lambda offset, *_: fetched_offsets.append(offset) or b""
    stopped.append_values(stream.rows.create_rows(1))
    ingest.wait_for_output("(?s)Stopped payments:0.*rows/s.*rows/s")
    assert stream.fetch_ranges() == ranges
    assert fetched_offsets == []
    ingest.wait_for_metric(format_series("lag_offsets", 0), stopped.end_offset - ranges[-1][1] - 1)
