"""What `neurocut ingest` does with the messages and offsets of a topic (docs/ingest.md)."""

import json
import re
import signal
import ssl
import subprocess

from harness.ingest import ROW_TRACKING_MODEL
from harness.kafka_broker import Partition, ScriptedBroker
from harness.processes import is_stopped, wait_until

MALFORMED_VALUES = {
    b"not json": "JSON",
    b'{"key": "a", "fraud": 0': "JSON",
    b'{"key": "\xff", "fraud": 0}': "UTF-8",
    b'[{"key": "a", "fraud": 0}]': "expected a JSON object",
    b"\0\0\0\0\1\2a": "schema registry",
    b'{"key": "a"}': '"fraud" is missing',
    b'{"key": "a", "fraud": "pending"}': "label <text> is not 0, 1",
    b'{"key": "a", "fraud": null}': "label is absent",
    b'{"key": "a", "amount": "12 EUR", "fraud": 0}': '"amount"',
    b'{"key": {"a": 1}, "fraud": 0}': "object or an array",
    b'{"key": "a", "key": "b", "fraud": 0}': "two columns match",
    b'{"customer": "a", "fraud": 0}': "none of the model's fields",
}


def test_only_committed_messages_are_learned_and_gaps_are_claimed(stream):
    first, second, third, _ = stream.broker.create_topic("payments", 4)
    rows = stream.rows
    first.append_values(rows.create_rows(150), producer_id=1)
    first.append_values(rows.create_rows(20, is_expected=False), producer_id=2)
    first.append_values([None, b"", b" \n", *rows.create_rows(5)])
    first.end_transaction(2, is_committed=False)
    first.end_transaction(1, is_committed=True)
    first.append_values(rows.create_rows(20, is_expected=False), producer_id=2)
    first.end_transaction(2, is_committed=False)
    compacted = rows.create_rows(30)
    for index in 0, 10, 20:
        second.append_values(compacted[index : index + 10])
    removed_offsets = {0, 4, 5, 9, *range(17, 30)}
    second.compact_offsets(removed_offsets)
    rows.exclude_rows(compacted[offset] for offset in removed_offsets)
    third.append_values([None])
    pending = rows.create_rows(10, is_expected=False)
    third.append_values(pending, producer_id=3)

    assert "4 empty messages" in stream.run_ingest()
    stream.check_model()
    expected_ranges = [[(0, first.end_offset - 1)], [(0, 29)], [(0, 0)], []]
    assert [stream.fetch_ranges(index) for index in range(4)] == expected_ranges

    third.end_transaction(3, is_committed=True)
    rows.expect_rows(pending)
    second.append_values(rows.create_rows(3))
    assert "Learned 13 rows" in stream.run_ingest()
    assert "Learned 0 rows" in stream.run_ingest()
    stream.check_model()


def test_malformed_messages_become_dead_letters_with_their_cause(stream):
    (partition,) = stream.broker.create_topic("payments")
    (dead_letters,) = stream.broker.create_topic("dead", max_message_bytes=10_000)
    for value in [*MALFORMED_VALUES, 20_000 * b"x"]:
        partition.append_values([*stream.rows.create_rows(2), value])
    (row,) = stream.rows.create_rows(1)
    spelling = {"KEY": row["key"], "Fraud": bool(row["fraud"]), "other": {"a": [1]}}
    partition.append_values([b"\xef\xbb\xbf" + json.dumps(spelling, indent=2).encode()])

    assert "topic missing" in stream.run_ingest(dead_letter_topic="missing", exit_status=1)
    error = stream.run_ingest(dead_letter_topic="dead", label="is_fraud", exit_status=1)
    assert re.search(r'sampled messages .* are malformed.*"is_fraud" is missing', error)
    assert dead_letters.list_records() == []

    assert "13 dead letters" in stream.run_ingest(dead_letter_topic="dead")
    stream.check_model()
    letters = {int(record[2]["neurocut.offset"]): record for record in dead_letters.list_records()}
    for index, (value, cause) in enumerate([*MALFORMED_VALUES.items(), (None, "JSON")]):
        _, letter_value, headers = letters.pop(3 * index + 2)
        assert letter_value == value
        assert cause in headers["neurocut.cause"]
        assert (headers["neurocut.topic"], headers["neurocut.partition"]) == ("payments", "0")
    assert letters == {}


def test_no_offset_is_claimed_before_its_dead_letter_is_written(stream):
    (partition,) = stream.broker.create_topic("payments")
    (dead_letters,) = stream.broker.create_topic("dead", max_message_bytes=1)
    partition.append_values([b"bad", *stream.rows.create_rows(5)])
    ingest = stream.start_ingest(dead_letter_topic="dead", until_end=True)
    ingest.wait_for_output("Retrying: cannot write to the dead-letter topic")
    assert stream.fetch_ranges() == []
    stream.broker.settings["dead"]["max.message.bytes"] = 10_000
    ingest.wait_for_exit(0)
    assert len(dead_letters.list_records()) == 1
    stream.check_model()


def test_malformed_message_without_a_dead_letter_topic_stops_only_its_partition(stream):
    first, second = stream.broker.create_topic("payments", 2)
    first.append_values([*stream.rows.create_rows(7), b"bad"])
    blocked = stream.rows.create_rows(5, is_expected=False)
    first.append_values(blocked)
    ingest = stream.start_ingest()
    ingest.wait_for_output("Stopped payments:0: .*offset 7.* --skip-offsets payments:0:7\n")
    ingest.wait_for_metric('partition_stopped{topic="payments",partition="0"}', 1)
    second.append_values(stream.rows.create_rows(9))
    stream.wait_for_applied_rows(16)
    ingest.wait_for_metric('lag_offsets{topic="payments",partition="0"}', 6)
    ingest.wait_for_metric('lag_offsets{topic="payments",partition="1"}', 0)
    ingest.process.send_signal(signal.SIGTERM)
    assert "Learned 16 rows" in ingest.wait_for_exit(0)
    stream.run_ingest(exit_status=1)
    stream.check_model()

    assert "do not exist yet" in stream.run_ingest(skip_offsets="payments:0:7-13", exit_status=1)
    assert "1 skipped offsets" in stream.run_ingest(skip_offsets="payments:0:7")
    stream.rows.expect_rows(blocked)
    stream.check_model()


def test_row_that_the_cluster_refuses_does_not_block_its_batch(create_stream):
    model = ROW_TRACKING_MODEL.replace("dense_neurons = 0", "max_visits_per_row = 40")
    stream = create_stream(ScriptedBroker(), model)
    (partition,) = stream.broker.create_topic("payments")
    (dead_letters,) = stream.broker.create_topic("dead")
    rows = stream.rows.create_rows(300)
    for offset in 0, 41, 42, 299:
        rows[offset]["amount"] = 12
    partition.append_values(rows)
    assert "--skip-offsets payments:0:0" in stream.run_ingest(exit_status=1)
    stream.run_ingest(dead_letter_topic="dead")
    offsets = [int(headers["neurocut.offset"]) for _, _, headers in dead_letters.list_records()]
    assert sorted(offsets) == [0, 41, 42, 299]
    assert stream.fetch_ranges() == [(0, 299)]
    assert stream.cluster.get_gateway().get_model_state()[1] == 296


def test_added_partition_starts_at_its_beginning_and_retention_stops_ingest(stream):
    partitions = stream.broker.create_topic("payments")
    partitions[0].append_values(stream.rows.create_rows(10, is_expected=False))
    partitions[0].start_offset = 10
    partitions[0].append_values(stream.rows.create_rows(10))
    ingest = stream.start_ingest(kafka_option="topic.metadata.refresh.interval.ms=100")
    stream.wait_for_applied_rows(10)
    added = Partition()
    added.append_values(stream.rows.create_rows(15))
    partitions.append(added)
    stream.wait_for_applied_rows(25)

    added.start_offset = 20
    added.append_values(stream.rows.create_rows(5, is_expected=False))
    assert re.search("retention .* --skip-offsets payments:1:15-19\n", ingest.wait_for_exit(1))
    added.append_values(stream.rows.create_rows(4))
    stream.run_ingest(skip_offsets="payments:1:15-19")

    partitions.append(Partition())
    partitions[2].append_values(stream.rows.create_rows(3, is_expected=False))
    partitions[2].start_offset = 3
    assert "--skip-offsets payments:2:0-2" in stream.run_ingest(exit_status=1)
    stream.check_model()


def test_recreated_topic_and_other_broker_cluster_stop_ingest(stream):
    broker = stream.broker
    original = broker.create_topic("payments", 2)
    original[0].append_values(stream.rows.create_rows(20), timestamp=1_700_000_000)
    ingest = stream.start_ingest()
    stream.wait_for_applied_rows(20)

    # The new topic is longer, and the running process has no failed fetch to go by.
    longer = [Partition(), Partition()]
    new_rows = stream.rows.create_rows(30, is_expected=False)
    longer[0].append_values(new_rows)
    ingest.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(ingest.process.pid), "ingest is paused")
    broker.close_connections()
    broker.topics["payments"] = longer
    ingest.process.send_signal(signal.SIGCONT)
    assert re.search("recreated.*another message at offset 0", ingest.wait_for_exit(1))
    broker.create_topic("payments", 2)
    assert re.search("recreated.*ends before", stream.run_ingest(exit_status=1))
    broker.topics["payments"] = original[:1]
    assert re.search("recreated.*partition 1 no longer exists", stream.run_ingest(exit_status=1))
    broker.topics["payments"], broker.cluster_id = original, "mirror"
    assert "another broker cluster" in stream.run_ingest(exit_status=1)
    stream.check_model()

    broker.topics["payments"] = longer
    longer[1].append_values(stream.rows.create_rows(5, is_expected=False), 1_700_000_000)
    stream.run_ingest(stream_name="payments-2", start_time="2024-01-01")
    stream.rows.expect_rows(new_rows)
    stream.check_model()


def test_recreated_topic_without_the_first_offset_stops_ingest(stream):
    (original,) = stream.broker.create_topic("payments")
    original.append_values(stream.rows.create_rows(20), timestamp=1_700_000_000)
    stream.run_ingest()

    def check_error(evidence, timestamp=None, removed_offsets=(), **settings):
        (recreated,) = stream.broker.create_topic("payments", **settings)
        recreated.append_values(stream.rows.create_rows(30, is_expected=False), timestamp)
        recreated.start_offset = 1
        recreated.compact_offsets(removed_offsets)
        assert re.search(f"recreated.*{evidence}", stream.run_ingest(exit_status=1))

    check_error("another message at offset 19")
    check_error("another message at offset 19", timestamp=1_700_000_000)
    check_error("no message at offset 19", timestamp=1_700_000_000, removed_offsets={19})
    check_error("offset 1 whose timestamp", removed_offsets={19}, cleanup_policy="compact")
    stream.check_model()


def test_retention_and_compaction_of_learned_messages_do_not_stop_ingest(stream):
    (partition,) = stream.broker.create_topic("payments", cleanup_policy="compact,delete")
    for start_offset, removed_offsets in (0, ()), (9, ()), (20, ()), (21, {29}):
        partition.append_values(stream.rows.create_rows(10))
        partition.start_offset = start_offset
        partition.compact_offsets(removed_offsets)
        stream.run_ingest()
    # The only retained message is skipped without a read, and has a timestamp in the future.
    partition.append_values([b"bad"], timestamp=4_000_000_000)
    stream.run_ingest(skip_offsets="payments:0:40")
    partition.start_offset = 40
    partition.append_values(stream.rows.create_rows(10))
    stream.run_ingest()
    stream.check_model()


def test_rollback_stops_ingest_until_the_operator_decides(stream):
    first, second = stream.broker.create_topic("payments", 2)
    cluster, rows = stream.cluster, stream.rows
    first.append_values(rows.create_rows(10))
    ingest = stream.start_ingest()
    stream.wait_for_applied_rows(10)
    cluster.run_client("snapshot", "create")
    snapshot = cluster.get_gateway().fetch_json("/v1/admin/state")["snapshots"][-1]["version"]
    undone = rows.create_rows(300)
    first.append_values(undone[:250])
    second.append_values(undone[250:])
    stream.wait_for_applied_rows(310)

    def read_decision_version(output, ranges="payments:0:10-259 payments:1:0-49"):
        return re.search(rf"undone the offsets {ranges}\. .*--replay-undone (\d+)", output)[1]

    cluster.run_client("rollback", to_version=snapshot)
    version = read_decision_version(ingest.wait_for_exit(1))
    read_decision_version(stream.run_ingest(exit_status=1))
    stream.run_ingest(replay_undone=version, skip_offsets="payments:0:20-29")
    rows.exclude_rows(undone[10:20])
    stream.check_model()

    # The old decision does not cover a new rollback, and no new row passes it.
    cluster.run_client("rollback", to_version=snapshot)
    rows.exclude_rows(undone[:10] + undone[20:])
    new_rows = rows.create_rows(5, is_expected=False)
    first.append_values(new_rows)
    output = stream.run_ingest(replay_undone=version, exit_status=1)
    version = read_decision_version(output, "payments:0:10-19 payments:0:30-259 payments:1:0-49")
    stream.check_model()
    stream.run_ingest(skip_undone=version)
    rows.expect_rows(new_rows)
    assert "Learned 0 rows" in stream.run_ingest()
    stream.check_model()


def test_batch_that_is_held_across_a_rollback_is_not_applied(stream):
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(10, is_expected=False))
    ingest = stream.start_ingest()
    stream.wait_for_applied_rows(10)
    stream.cluster.run_client("training", "pause")
    partition.append_values(stream.rows.create_rows(10, is_expected=False))
    ingest.wait_for_output("Retrying: .*paused")
    stream.cluster.run_client("rollback", to_version=0)
    stream.cluster.run_client("training", "resume")
    assert "undone the offsets payments:0:0-9." in ingest.wait_for_exit(1)
    stream.check_model()


def test_run_of_one_label_stops_its_partition_until_it_is_declared_complete(create_stream):
    guards = "[guards]\nmax_positive_run = 10\nfeed_burst_rows = 5\nfeed_interval_rows = 50\n"
    stream = create_stream(ScriptedBroker(), ROW_TRACKING_MODEL + guards)
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values([row | {"fraud": 1} for row in stream.rows.create_rows(250)])
    assert "that declaration is --assume-complete" in stream.run_ingest(exit_status=1)
    assert stream.cluster.get_gateway().get_model_state()[1] <= 10
    stream.run_ingest("--assume-complete")
    assert stream.cluster.get_gateway().get_model_state()[1] == 250


def test_tls_and_sasl(create_stream, tmp_path):
    key, certificate, options_file = (tmp_path / name for name in ("key", "crt", "options"))
    subject = "-subj", "/CN=broker", "-addext", "subjectAltName=IP:127.0.0.1,DNS:localhost"
    files = "-keyout", key, "-out", certificate
    subprocess.run(["openssl", "req", "-x509", "-nodes", *subject, *files], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    stream = create_stream(ScriptedBroker(context, credentials=("neurocut", "secret=1")))
    stream.broker.create_topic("payments")[0].append_values([*stream.rows.create_rows(5), b"bad"])
    stream.broker.create_topic("dead")
    options_file.write_text(
        "# The broker.\r\nsecurity.protocol = SASL_SSL\r\nsasl.mechanism=PLAIN\r\n\r\n"
        "sasl.username=neurocut\r\nsasl.password=secret=1\r\n"
    )
    stream.options |= {"kafka_options_file": options_file, "dead_letter_topic": "dead"}
    authority = f"--kafka-option=ssl.ca.location={certificate}"
    untrusted = stream.start_ingest()
    unauthenticated = stream.start_ingest(authority, kafka_option="sasl.password=hunter2")
    assert "Learned 5 rows" in stream.run_ingest(authority)
    assert "certificate verify failed" in untrusted.wait_for_exit(1)
    output = unauthenticated.wait_for_exit(1)
    assert "invalid credentials" in output
    assert "hunter2" not in output
    stream.check_model()
