"""`neurocut ingest` claims only offsets that it has read, or that an operator told it to skip."""

import itertools
import re
import signal
import struct

import pytest
from harness.kafka_broker import Partition, ScriptedBroker
from harness.kafka_cluster import NOT_LEADER_OR_FOLLOWER, REQUEST_KEYS, ScriptedCluster
from harness.kafka_protocol import encode_value
from harness.processes import TIMEOUT_SECONDS, run_neurocut, wait_until

OLD_TIMESTAMP = 1_700_000_000


class SkippedMessagesError(Exception):
    pass


def find_skip_option(output):
    return re.search(r"--skip-offsets ([\w/:@-]+)", output)[1]


def copy_batches(partition, batch_count):
    """Returns the log of a replica that lacks the later batches."""
    replica = Partition()
    replica.batches = partition.batches[:batch_count]
    replica.end_offset = replica.batches[-1].end_offset
    return replica


def replace_leader_log(broker, partition):
    """No broker serves the partition between the two logs, and no connection is closed."""
    old_leader = broker.nodes[1]
    old_leader.faults["Fetch"] = "hang"
    wait_until(lambda: old_leader.fault_counts["Fetch"] > 0, "a fetch waits")
    broker.leaders["payments", 0] = 2
    old_leader.topics = dict(broker.topics)
    broker.topics["payments"] = [partition]
    old_leader.clear_faults()


@pytest.mark.parametrize("is_truncated", [False, True])
def test_new_leader_must_have_the_learned_messages(create_stream, is_truncated):
    stream = create_stream(ScriptedCluster())
    (partition,) = stream.broker.create_topic("payments")
    for row_count in 100, 50:
        partition.append_values(stream.rows.create_rows(row_count))
    ingest = stream.start_ingest()
    stream.wait_for_applied_rows(150)
    replica = copy_batches(partition, 1 if is_truncated else 2)
    replica.append_values(stream.rows.create_rows(80, is_expected=not is_truncated))
    replace_leader_log(stream.broker, replica)
    if is_truncated:
        assert re.search("truncated.*another message at offset 149", ingest.wait_for_exit(1))
    else:
        stream.wait_for_applied_rows(230)
    stream.check_model()


@pytest.mark.xfail(strict=True, raises=SkippedMessagesError, reason="there are no leader epochs")
def test_unclean_election_that_returns_to_the_same_broker_is_found(stream):
    """Between two fetches, the leadership has moved away and back, and the log has changed."""
    (partition,) = stream.broker.create_topic("payments")
    for row_count in 100, 50:
        partition.append_values(stream.rows.create_rows(row_count))
    ingest = stream.start_ingest()
    stream.wait_for_applied_rows(150)
    replica = copy_batches(partition, 1)
    replica.append_values(stream.rows.create_rows(80, is_expected=False))
    stream.broker.topics["payments"][0] = replica
    wait_until(
        lambda: ingest.process.poll() is not None or stream.fetch_ranges()[0][1] > 149,
        "ingest exits or reads on",
    )
    if ingest.process.poll() is None:
        raise SkippedMessagesError


def test_truncation_after_a_repeated_disconnect_is_found(create_stream):
    """librdkafka reports no error that equals the previous one within 30 s."""
    stream = create_stream(ScriptedCluster())
    # The idle partition keeps another connection open, so that never all brokers are down.
    partition, _ = stream.broker.create_topic("payments", 2)
    handlers = stream.broker.nodes[1].handlers
    fetch_version, handle_fetch = handlers[REQUEST_KEYS["Fetch"]]
    replacements = []

    def replace_log_or_fetch(request):
        if not replacements:
            return handle_fetch(request)
        stream.broker.topics["payments"][0] = replacements.pop()
        raise ConnectionResetError

    handlers[REQUEST_KEYS["Fetch"]] = fetch_version, replace_log_or_fetch
    partition.append_values(stream.rows.create_rows(10))
    ingest = stream.start_ingest()
    for round_number in 1, 2, 3:
        stream.wait_for_applied_rows(10 * round_number)
        replacements.append(partition)
        wait_until(lambda: not replacements, "the connection is closed")
        partition.append_values(stream.rows.create_rows(10))
    stream.wait_for_applied_rows(40)
    replica = copy_batches(partition, 3)
    replica.append_values(stream.rows.create_rows(30, is_expected=False))
    replacements.append(replica)
    assert re.search("truncated.*another message at offset 39", ingest.wait_for_exit(1))
    stream.check_model()


def test_failed_offset_request_skips_no_message(stream):
    key = REQUEST_KEYS["ListOffsets"]
    version, handle_list_offsets = stream.broker.handlers[key]
    error = struct.pack(">hqq", NOT_LEADER_OR_FOLLOWER, -1, -1)
    # The broker's answer without an offset has the effect that two threads' timing gives the error.
    for index, result in enumerate([error, struct.pack(">hqq", 0, -1, -1)]):
        request_indices = itertools.count()

        def fail_third_request(request, result=result, request_indices=request_indices):
            response = handle_list_offsets(request)
            return response[: -len(result)] + result if next(request_indices) == 2 else response

        # The first two requests belong to the sample.
        stream.broker.handlers[key] = version, fail_third_request
        (partition,) = stream.broker.create_topic(f"payments-{index}")
        partition.append_values(stream.rows.create_rows(50))
        assert "Learned 50 rows" in stream.run_ingest(topic=f"payments-{index}")
    stream.check_model()


def test_skip_option_applies_only_to_its_stream(stream):
    for stream_name in "payments", "second", "third":
        (partition,) = stream.broker.create_topic("payments")
        partition.append_values(stream.rows.create_rows(3))
        stream.options["stream_name"] = stream_name
        if stream_name != "payments":
            error = stream.run_ingest(exit_status=1)
            assert f"another stream than {stream_name}" in error
            del stream.options["skip_offsets"]
        stream.run_ingest()
        partition.append_values([b"bad", *stream.rows.create_rows(3)])
        stream.options["skip_offsets"] = find_skip_option(stream.run_ingest(exit_status=1))
        assert "Learned 3 rows" in stream.run_ingest()
    assert stream.options["skip_offsets"] == "third/payments:0:3"
    # A named stream may keep an option in the syntax of 622ba7d2 that it has already applied.
    assert "Learned 0 rows" in stream.run_ingest(skip_offsets="payments:0:3")
    stream.check_model()


def test_skip_that_was_recorded_but_not_claimed_holds_without_the_option(stream):
    """Builds the state after a kill between the two batches of a skip."""
    (partition,) = stream.broker.create_topic("payments")
    stream.run_ingest()
    partition.append_values(stream.rows.create_rows(5, is_expected=False))
    partition.append_values(stream.rows.create_rows(5))
    skip = {"producer_id": "kafka:payments:0:skipped", "sequence": 0, "last_sequence": 4}
    stream.cluster.get_gateway().train_batch(skip)
    assert "Learned 5 rows" in stream.run_ingest()
    stream.check_model()
    stream.cluster.run_client("rollback", to_version=0)
    version = re.search(r"--replay-undone (\d+)", stream.run_ingest(exit_status=1))[1]
    assert "Learned 5 rows" in stream.run_ingest(replay_undone=version)


@pytest.mark.parametrize(("learned_count", "first_claimed"), [(0, 0), (10, 10), (10, 15)])
def test_offsets_of_another_client_stop_ingest(stream, learned_count, first_claimed):
    (partition,) = stream.broker.create_topic("payments")
    rows = stream.rows.create_rows(40, is_expected=False)
    for row in rows[:learned_count]:
        partition.append_values([row])
    stream.run_ingest()
    claim = {"producer_id": "kafka:payments:0", "sequence": first_claimed, "last_sequence": 29}
    assert stream.cluster.get_gateway().send_until_decided("/v1/train", claim).status_code == 200
    partition.append_values(rows[learned_count:])
    error = stream.run_ingest(exit_status=1)
    assert "another client" in error
    assert find_skip_option(error) == f"payments:0:{first_claimed}-29"
    stream.run_ingest(skip_offsets=find_skip_option(error))
    assert "Learned 0 rows" in stream.run_ingest()
    stream.rows.expect_rows(rows[:first_claimed] + rows[30:])
    stream.check_model()


def test_offsets_of_another_client_after_deleted_offsets_stop_ingest(stream):
    (partition,) = stream.broker.create_topic("payments")
    stream.run_ingest()
    partition.append_values(stream.rows.create_rows(10, is_expected=False))
    partition.start_offset = 10
    stream.run_ingest(skip_offsets="payments:0:0-9")
    claim = {"producer_id": "kafka:payments:0", "sequence": 10, "last_sequence": 14}
    assert stream.cluster.get_gateway().send_until_decided("/v1/train", claim).status_code == 200
    partition.append_values(stream.rows.create_rows(10, is_expected=False), OLD_TIMESTAMP)
    assert find_skip_option(stream.run_ingest(exit_status=1)) == "payments:0:10-14"


def test_short_claim_ahead_of_a_busy_stream_is_noticed(stream):
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(20_000))
    skip_arguments = []
    # A claim is noticed by chance if no batch was in flight behind it, so three must be.
    for _ in range(3):
        row_count = stream.cluster.get_gateway().get_model_state()[1]
        ingest = stream.start_ingest(*skip_arguments, step_rows=5)
        stream.wait_for_applied_rows(row_count + 50)
        ingest.process.send_signal(signal.SIGSTOP)
        offset = stream.fetch_ranges()[-1][1] + 100
        claim = {"producer_id": "kafka:payments:0", "sequence": offset, "last_sequence": offset}
        stream.cluster.get_gateway().send_until_decided("/v1/train", claim)
        ingest.process.send_signal(signal.SIGCONT)
        wait_until(
            lambda process=ingest.process, offset=offset: (
                process.poll() is not None or stream.fetch_ranges()[0][1] > offset
            ),
            "ingest exits or passes the claim",
        )
        assert ingest.process.poll() is not None
        assert find_skip_option(ingest.wait_for_exit(1)) == f"payments:0:{offset}-{offset}"
        skip_arguments.append(f"--skip-offsets=payments:0:{offset}-{offset}")


@pytest.mark.xfail(strict=True, raises=SkippedMessagesError, reason="producers have no owner")
def test_claim_with_an_imitated_read_mark_is_noticed(stream):
    (partition,) = stream.broker.create_topic("payments")
    stream.run_ingest()
    partition.append_values(stream.rows.create_rows(20), OLD_TIMESTAMP)
    mark = struct.pack("<qqQQq", ~10, 0, 0, 0, 1000 * (OLD_TIMESTAMP + 1))  # That of a skip.
    claim = {"producer_id": "kafka:payments:0", "sequence": 0, "last_sequence": 9}
    stream.cluster.get_gateway().train_batch(claim | {"producer_metadata": mark.hex()})
    if stream.start_ingest(until_end=True).process.wait(TIMEOUT_SECONDS) == 0:
        raise SkippedMessagesError


@pytest.mark.xfail(strict=True, raises=SkippedMessagesError, reason="there are no topic ids")
def test_recreated_compacted_topic_with_the_same_key_is_found(stream):
    def append_rows(keys):
        (partition,) = stream.broker.create_topic("payments", cleanup_policy="compact")
        rows = stream.rows.create_rows(len(keys))
        records = [(key, encode_value(row), {}) for key, row in zip(keys, rows, strict=True)]
        partition.append_records(records, OLD_TIMESTAMP)
        return partition

    append_rows([b"a", b"b", b"c"])
    stream.run_ingest()
    append_rows([b"a", b"x", b"c", b"a", b"c"]).compact_offsets({0, 2})
    if stream.start_ingest(until_end=True).process.wait(TIMEOUT_SECONDS) == 0:
        raise SkippedMessagesError


def test_compacted_message_needs_a_later_one_with_its_key(stream):
    def append_rows(partition, keys, is_expected=True):
        rows = stream.rows.create_rows(len(keys), is_expected)
        records = [(key, encode_value(row), {}) for key, row in zip(keys, rows, strict=True)]
        partition.append_records(records, OLD_TIMESTAMP)

    (original,) = stream.broker.create_topic("payments", cleanup_policy="compact")
    append_rows(original, [b"a", b"b", b"c"])
    stream.run_ingest()

    (recreated,) = stream.broker.create_topic("payments", cleanup_policy="compact")
    append_rows(recreated, [b"x", b"y", b"z", b"x", b"z"], is_expected=False)
    recreated.compact_offsets({0, 2})
    assert re.search("recreated.*offset 2 nor a later one", stream.run_ingest(exit_status=1))

    stream.broker.topics["payments"] = [original]
    append_rows(original, [b"a", b"c", b"d"])
    original.compact_offsets({0, 2})
    assert "Learned 3 rows" in stream.run_ingest()

    # A tombstone has deleted the last learned message, and has then expired.
    original.append_records([(b"d", None, {})], OLD_TIMESTAMP)
    append_rows(original, [b"e"])
    original.compact_offsets({5, 6})
    skip_option = find_skip_option(stream.run_ingest(exit_status=1))
    assert "Learned 1 rows" in stream.run_ingest(skip_offsets=skip_option)
    stream.check_model()


@pytest.mark.parametrize("corrupt_index", [0, 3, 7])
def test_corrupt_record_batch_can_be_skipped(create_stream, corrupt_index):
    stream = create_stream(ScriptedBroker())
    (partition,) = stream.broker.create_topic("payments")
    for index in range(8):
        partition.append_values(stream.rows.create_rows(200, is_expected=index != corrupt_index))
    batch = partition.batches[corrupt_index]
    batch.encoding = batch.encoding[:-5] + bytes([batch.encoding[-5] ^ 1]) + batch.encoding[-4:]
    ingest = stream.start_ingest(until_end=True)
    ingest.wait_for_output(f"Retrying: .*CRC.*--skip-offsets payments:0:{batch.base_offset}-LAST")
    ingest.stop()
    stream.run_ingest(skip_offsets=f"payments:0:{batch.base_offset}-{batch.end_offset - 1}")
    assert "Learned 0 rows" in stream.run_ingest(
        skip_offsets=f"payments:0:{batch.base_offset}-{batch.end_offset - 1}"
    )
    stream.check_model()


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("sasl.password: c2VjcmV0==", "not a property"),
        ("sasl.password c2VjcmV0==", "not a property"),
        ("c2VjcmV0==", "not a property"),
        ("security.protocol=SSL sasl.password=c2VjcmV0", "the property security.protocol"),
        ("api.version.request=false", "aborted rows"),
        ("api.version.fallback.ms=60000", "aborted rows"),
        ("enable.sasl.oauthbearer.unsecure.jwt=true", "crashes"),
    ],
)
def test_error_in_the_options_file_names_its_line_and_no_value(tmp_path, line, cause):
    options_file = tmp_path / "kafka.properties"
    options_file.write_text(f"api.version.request=true\n{line}\n")
    options = {"brokers": "127.0.0.1:1", "topic": "payments", "label": "fraud"}
    result = run_neurocut("ingest", kafka_options_file=options_file, check=False, **options)
    assert result.returncode == 1
    assert re.search(rf"kafka\.properties\D+2\b.*{cause}", result.stderr)
    assert "c2VjcmV0" not in result.stderr


def test_invalid_sasl_options_print_no_value(stream, tmp_path):
    options_file = tmp_path / "kafka.properties"
    options_file.write_text(
        "security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN sasl.password=c2VjcmV0\n"
    )
    assert "c2VjcmV0" not in stream.run_ingest(kafka_options_file=options_file, exit_status=1)


def test_unreadable_file_of_an_option_is_logged_without_the_value(stream, tmp_path):
    options_file = tmp_path / "kafka.properties"
    options_file.write_text(
        f"security.protocol=SSL\nssl.ca.location={tmp_path}/ca.crt sasl.password=c2VjcmV0\n"
    )
    output = stream.run_ingest(kafka_options_file=options_file, exit_status=1)
    assert "ssl.ca.location" in output
    assert "c2VjcmV0" not in output


@pytest.mark.parametrize(("first_offset", "skipped_count"), [(0, 0), (10**9, 0), (0, 10**9)])
def test_step_size_does_not_depend_on_unlearned_offsets(stream, first_offset, skipped_count):
    (partition,) = stream.broker.create_topic("payments")
    partition.start_offset, partition.end_offset = first_offset, first_offset + skipped_count
    partition.append_values(stream.rows.create_rows(3000))
    gateway = stream.cluster.get_gateway()
    skip_option = {"skip_offsets": f"payments:0:0-{skipped_count - 1}"} if skipped_count else {}
    stream.run_ingest(**skip_option)
    stream.check_model()
    # Each step of 100 rows has a version of its own.
    assert gateway.fetch_json("/v1/producers/any")["version"] >= 30


def test_rollback_decision_covers_only_its_rollback(stream):
    """A version above that of the rollback may be left from a cluster before its restore."""
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(10))
    stream.run_ingest()
    stream.cluster.run_client("rollback", to_version=0)
    version = int(re.search(r"--replay-undone (\d+)", stream.run_ingest(exit_status=1))[1])
    gateway = stream.cluster.get_gateway()
    for sequence in range(3):
        batch = {"producer_id": "other", "sequence": sequence, "last_sequence": sequence}
        assert gateway.send_until_decided("/v1/train", batch).status_code == 200
    error = stream.run_ingest(replay_undone=version + 1, exit_status=1)
    assert f"--replay-undone {version}," in error
    assert "Learned 10 rows" in stream.run_ingest(replay_undone=version)
    stream.check_model()


def test_train_right_suffices(create_stream):
    stream = create_stream(ScriptedBroker(), secure=True)
    (partition,) = stream.broker.create_topic("payments")
    partition.append_values(stream.rows.create_rows(10))
    assert "Learned 10 rows" in stream.run_ingest(**stream.cluster.get_client_options("train"))
