"""The checker accepts a real history, and reports each violation that is planted in it."""

import copy
import json
import os
import shutil
import subprocess
import sys

import pytest
from check_batches import get_applied_version, is_first_acknowledgement
from check_history import check_history
from check_report import Rule
from exact_arithmetic import FLOAT32, get_float32_bits
from history_file import read_histories
from run_local import SOURCE_DIRECTORY

BINARY = os.environ.get("NEUROCUT_BINARY", "build/bin/neurocut")


def record_on_new_or_stopped_cluster(directory, seed):
    """Adds one client's history to `directory`, and returns the operations of all its clients."""
    data_option = f"--data-dir={directory / 'data'}"
    options = [f"--model={SOURCE_DIRECTORY / 'model.toml'}", "--servers=2", "--gateways=2"]
    subprocess.check_call(
        [BINARY, "up", data_option, "--port=0", "--threads=1", "--detach", *options]
    )
    try:
        nodes = json.loads((directory / "data/nodes.json").read_text())
        urls = [node["url"] for node in nodes if node["role"] == "gateway"]
        if not (directory / "network").exists():
            subprocess.check_call([BINARY, "export", directory / "network", "--url", urls[0]])
        command = [sys.executable, SOURCE_DIRECTORY / "record_history.py", "--urls", ",".join(urls)]
        command += [f"--seed={seed}", "--seconds=2", f"--output={directory}/{seed:02}.jsonl.gz"]
        subprocess.check_call(command)
    finally:
        subprocess.check_call([BINARY, "down", data_option])
    return read_histories(sorted(directory.glob("*.jsonl.gz")))


def find_operation(operations, route, predicate=None, status=200):
    candidates = (item for item in operations if (item.route, item.status) == (route, status))
    return next(filter(predicate, candidates))


def append_copy(operations, operation):
    operations.append(copy.deepcopy(operation))
    return operations[-1]


def find_first_acknowledgement(operations):
    return find_operation(operations, "train", is_first_acknowledgement)


def append_duplicate(operations):
    duplicate = append_copy(operations, find_first_acknowledgement(operations))
    duplicate.response["duplicate"] = True
    return duplicate


def replace_with_error(operation, status, code):
    operation.status, operation.response = status, {"error": {"code": code}}


def flip_lowest_bit(values):
    values[0] = FLOAT32.unpack((get_float32_bits(values[0]) ^ 1).to_bytes(4, "little"))[0]


def repeat_newest_score(operations, delay_seconds):
    score = append_copy(operations, find_operation(reversed(operations), "score"))
    score.send_time = score.receive_time = score.receive_time + delay_seconds
    score.response["version_age_ms"] = 10


def acknowledge_batch_twice(operations):
    append_copy(operations, find_first_acknowledgement(operations))


def report_second_applied_version(operations):
    append_duplicate(operations).response["applied_version"] -= 1


def acknowledge_conflicting_content(operations):
    append_duplicate(operations).content_seed += 1


def acknowledge_overlapping_range(operations):
    original = find_first_acknowledgement(operations)
    original.options["last_sequence"] = original.options["sequence"] + 20_000
    append_copy(operations, original).options["sequence"] += 10_000


def acknowledge_other_range_as_duplicate(operations):
    append_duplicate(operations).options["last_sequence"] = 10_000


def drop_applied_version_early(operations):
    append_duplicate(operations).response["applied_version"] = None


def forget_content_early(operations):
    replace_with_error(append_duplicate(operations), 409, "batch_content_unknown")


def apply_refused_batch(operations):
    duplicate = append_duplicate(operations)
    for operation in operations[:-1]:
        if operation.route == "train" and operation.batch_id == duplicate.batch_id:
            replace_with_error(operation, 503, "unavailable")


def refuse_resend_as_conflict(operations):
    replace_with_error(append_duplicate(operations), 409, "batch_conflict")


def acknowledge_two_first_batches(operations):
    first = find_operation(operations, "train", lambda item: "only_if_first" in item.options)
    append_copy(operations, first).options["sequence"] += 10


def lose_acknowledged_batch(operations):
    append_copy(operations, find_first_acknowledgement(operations)).options["sequence"] += 10_000


def apply_unknown_batch(operations):
    options = find_first_acknowledgement(operations).options
    operations[:] = [operation for operation in operations if operation.options != options]


def apply_part_of_step_early(operations):
    acknowledgement = find_first_acknowledgement(operations)
    last_step = get_applied_version(find_first_acknowledgement(reversed(operations)))
    for operation in filter(get_applied_version, operations):
        if operation.batch_id == acknowledgement.batch_id:
            operation.response["applied_version"] = last_step


def expose_uncommitted_digest(operations):
    find_operation(operations, "status").response["digest"] = "0" * 16


def flip_logit_bit(operations):
    flip_lowest_bit(find_operation(reversed(operations), "score").response["logits"])


def flip_score_bit(operations):
    flip_lowest_bit(find_operation(reversed(operations), "score").response["scores"])


def label_old_score_with_newest_version(operations):
    newest = find_operation(reversed(operations), "score")
    oldest = find_operation(operations, "score")
    newest.content_seed = oldest.content_seed
    newest.response = oldest.response | {"version": newest.version}


def omit_score_version(operations):
    del find_operation(operations, "score").response["version"]


def flip_training_score_bit(operations):
    operation = find_operation(operations, "train", lambda item: "scores" in item.response)
    flip_lowest_bit(operation.response["scores"])


def offset_all_scores(operations):
    for operation in operations:
        operation.response.get("scores", [0])[0] += 2e-5


def refuse_row_under_work_limit(operations):
    replace_with_error(find_operation(operations, "score"), 413, "limit_exceeded")


def serve_old_version_on_other_connection(operations):
    score = append_copy(operations, find_operation(operations, "score"))
    newer = find_operation(operations, "train", lambda item: item.version > score.version)
    score.send_time = score.receive_time = newer.receive_time + 1e-6
    score.connection_id = -1


def serve_old_version_in_pipeline(operations):
    score = append_copy(operations, find_operation(operations, "score"))
    newer = find_operation(operations, "score", lambda item: item.version > score.version)
    score.connection_id, score.request_index = newer.connection_id, newer.request_index + 1


def ignore_min_version(operations):
    score = find_operation(operations, "score")
    score.options["min_version"] = score.version + 1


def serve_stale_version(operations):
    repeat_newest_score(operations, delay_seconds=2.01)


def understate_age(operations):
    repeat_newest_score(operations, delay_seconds=0.02)


def return_undocumented_error(operations):
    replace_with_error(find_operation(operations, "score"), 500, "internal")


def refuse_final_score(operations):
    replace_with_error(find_operation(reversed(operations), "score"), 503, "unavailable")


PLANTED_VIOLATIONS = {
    acknowledge_batch_twice: {Rule.EXACTLY_ONCE},
    report_second_applied_version: {Rule.EXACTLY_ONCE},
    acknowledge_conflicting_content: {Rule.EXACTLY_ONCE},
    acknowledge_overlapping_range: {Rule.EXACTLY_ONCE},
    acknowledge_other_range_as_duplicate: {Rule.EXACTLY_ONCE},
    drop_applied_version_early: {Rule.IDEMPOTENCY},
    forget_content_early: {Rule.IDEMPOTENCY},
    apply_refused_batch: {Rule.REFUSAL},
    refuse_resend_as_conflict: {Rule.CONFLICT},
    acknowledge_two_first_batches: {Rule.ONLY_IF_FIRST},
    lose_acknowledged_batch: {Rule.PRODUCER_RANGES, Rule.APPLIED_ROWS, Rule.DIGEST},
    apply_unknown_batch: {Rule.PRODUCER_RANGES, Rule.APPLIED_ROWS, Rule.DIGEST},
    apply_part_of_step_early: {Rule.DIGEST, Rule.SCORE},
    expose_uncommitted_digest: {Rule.DIGEST},
    flip_logit_bit: {Rule.SCORE},
    flip_score_bit: {Rule.SCORE},
    label_old_score_with_newest_version: {Rule.SCORE},
    omit_score_version: {Rule.SCORE},
    flip_training_score_bit: {Rule.TRAINING_SCORE},
    offset_all_scores: {Rule.FLOAT64},
    refuse_row_under_work_limit: {Rule.WORK_LIMIT},
    serve_old_version_on_other_connection: {Rule.VERSION_ORDER},
    serve_old_version_in_pipeline: {Rule.CONNECTION_ORDER},
    ignore_min_version: {Rule.MIN_VERSION},
    serve_stale_version: {Rule.FRESHNESS},
    understate_age: {Rule.AGE_BOUND},
    return_undocumented_error: {Rule.ERROR_RESPONSE},
    refuse_final_score: {Rule.FINAL_STATE},
}


@pytest.fixture(scope="module")
def valid_history(tmp_path_factory):
    """Records until every rule applies. Returns the operations and the network directory."""
    directory = tmp_path_factory.mktemp("history")
    for seed in range(20):
        operations = record_on_new_or_stopped_cluster(directory, seed)
        report = check_history(operations, directory / "network")
        assert not report.violations, str(report)
        if not report.get_unused_rules():
            shutil.rmtree(directory / "data")
            return operations, directory / "network"
    pytest.fail(f"no history exercises {report.get_unused_rules()}")


def test_every_rule_has_a_planted_violation():
    assert set().union(*PLANTED_VIOLATIONS.values()) == set(Rule)


@pytest.mark.parametrize("plant_violation", PLANTED_VIOLATIONS)
def test_planted_violation_is_reported(valid_history, plant_violation):
    operations, network_directory = copy.deepcopy(valid_history)
    plant_violation(operations)
    report = check_history(operations, network_directory)
    assert PLANTED_VIOLATIONS[plant_violation] <= set(report.violations)


def test_rollback_of_every_disk_is_reported(tmp_path):
    """A restore that is declared as a move loses the second client's batches."""
    record_on_new_or_stopped_cluster(tmp_path, seed=0)
    subprocess.check_call(["cp", "-a", "--sparse=always", tmp_path / "data", tmp_path / "snapshot"])
    record_on_new_or_stopped_cluster(tmp_path, seed=1)
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "snapshot").rename(tmp_path / "data")
    subprocess.check_call([BINARY, "confirm-move", "--data-dir", tmp_path / "data"])
    operations = record_on_new_or_stopped_cluster(tmp_path, seed=2)
    shutil.rmtree(tmp_path / "data")
    report = check_history(operations, tmp_path / "network")
    assert {Rule.APPLIED_ROWS, Rule.DIGEST, Rule.SCORE} <= set(report.violations)
