"""`neurocut archive`, and the reproduction of past scores from it."""

import csv
import io
import itertools
import json
import re
import signal
import struct
import subprocess
import tarfile
from pathlib import Path

from harness.admin import send_admin_action
from harness.processes import (
    TIMEOUT_SECONDS,
    build_command,
    get_error_output,
    run_neurocut,
    wait_until,
)
from harness.workload import PROBE_ROWS, make_batch


def round_to_float32(values):
    return [struct.unpack("f", struct.pack("f", float(value)))[0] for value in values]


def write_rows(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def score_offline(path, archive, version, **options):
    result = run_neurocut("score", path, archive=archive, at_version=version, **options)
    return list(csv.DictReader(io.StringIO(result.stdout)))


class AuditedCluster:
    """Trains a cluster, and keeps the responses that its archive must reproduce."""

    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.archive = directory / "archive"
        self.rows_file = write_rows(directory / "rows.jsonl", PROBE_ROWS)
        self.sequences = itertools.count()
        self.replies = []

    def train_batch(self):
        batch = make_batch(next(self.sequences))
        return wait_until(lambda: self.cluster.get_gateway().train_batch(batch), "a batch applies")

    def train_and_score(self):
        self.train_batch()
        self.replies.append(self.cluster.get_gateway().score_rows(PROBE_ROWS))
        return self.replies[-1]["version"]

    def train_until_log_is_trimmed(self, name_pattern="controller-*"):
        """Returns once no such controller has any of its present log files."""
        paths = list(self.cluster.directory.glob(f"nodes/{name_pattern}/*/log-*"))
        assert paths
        wait_until(
            lambda: self.train_batch() and not any(path.exists() for path in paths),
            "the log is trimmed",
        )

    def update_archive(self, **options):
        return self.cluster.run_client("archive", self.archive, **options)

    def assert_reproduces(self, reply):
        rows = score_offline(self.rows_file, self.archive, reply["version"])
        for name in ("score", "logit"):
            assert round_to_float32(row[name] for row in rows) == round_to_float32(
                reply[name + "s"]
            )


def test_archive_has_no_gap_after_trimming_crashes_a_rate_change_and_a_rollback(
    start_cluster, tmp_path
):
    cluster = start_cluster(servers=2, checkpoint_interval_ms=200)
    audited = AuditedCluster(cluster, tmp_path)
    audited.update_archive()
    first_version = audited.train_and_score()
    snapshot_version = send_admin_action(
        cluster.get_gateway(), {"action": "create_snapshot", "request_id": "1"}
    ).body["action"]["snapshot_version"]
    audited.train_and_score()
    cluster.kill_node(
        wait_until(
            lambda: cluster.get_gateway().get_status().get("coordinator"), "a coordinator answers"
        )
    )
    cluster.run_client("training", "set-rates", layer=0, output_rate=0.05)
    audited.train_and_score()
    cluster.run_client("rollback", to_version=snapshot_version)
    audited.replies.append(cluster.get_gateway().score_rows(PROBE_ROWS))
    audited.train_and_score()
    cluster.kill_all_processes()
    cluster.start()
    audited.train_until_log_is_trimmed()
    assert "Wrote a snapshot" in audited.update_archive(snapshot_rows=1).stderr
    last_version = audited.train_and_score()
    audited.update_archive()
    cluster.stop()

    output = run_neurocut("archive", audited.archive, "--check").stdout
    first, last = re.search(r"(\d+)-(\d+)\nMissing", output).groups()
    assert int(first) <= first_version < last_version <= int(last)
    for reply in audited.replies:
        audited.assert_reproduces(reply)

    snapshot = max(
        audited.archive.glob("snapshot-*"), key=lambda path: int(path.name.split("-")[1])
    )
    part = next(snapshot.glob("part-*"))
    part.write_bytes(part.read_bytes()[:-1])
    assert part.name in get_error_output("archive", audited.archive, "--check")
    snapshot.rename(tmp_path / "damaged")
    audited.assert_reproduces(audited.replies[-1])


def create_gap(audited):
    """Returns a version whose step the controllers delete before a run has copied it."""
    audited.update_archive()
    audited.train_and_score()
    audited.update_archive(retain_mb=0)
    lost_version = audited.train_and_score()
    audited.cluster.get_gateway().wait_for_checkpoint(lost_version)
    audited.train_until_log_is_trimmed()
    return lost_version


def get_reported_gap(audited):
    result = audited.update_archive(check=False)
    assert result.returncode == 1
    return map(int, re.search(r"cannot reproduce versions (\d+)-(\d+)", result.stderr).groups())


def interrupt_follower(audited, condition, signal_number):
    """Sends the signal once condition() holds, and returns the exit code."""
    url = audited.cluster.list_urls()[0]
    command = build_command("archive", audited.archive, url=url, follow=True)
    with subprocess.Popen(command) as follower:
        try:
            wait_until(condition, "the follower has passed the gap")
            follower.send_signal(signal_number)
            return follower.wait(TIMEOUT_SECONDS)
        finally:
            follower.kill()


def test_a_run_that_is_stopped_while_it_searches_reports_its_gap(start_cluster, tmp_path):
    audited = AuditedCluster(start_cluster(servers=2, checkpoint_interval_ms=200), tmp_path)
    lost_version = create_gap(audited)
    with audited.cluster.pause_node("controller-2"):
        gateway = audited.cluster.get_gateway()
        wait_until(
            lambda: any(node["health"] == "down" for node in gateway.get_status()["nodes"]),
            "the paused controller is down",
        )
        has_copied = (audited.archive / "incomplete-steps").exists
        assert interrupt_follower(audited, has_copied, signal.SIGTERM) == 1
    first, last = get_reported_gap(audited)
    assert first <= lost_version <= last
    audited.update_archive()


def test_the_next_run_reports_the_gap_of_a_killed_run(start_cluster, tmp_path):
    audited = AuditedCluster(start_cluster(servers=2, checkpoint_interval_ms=200), tmp_path)
    lost_version = create_gap(audited)
    old_files = set(audited.archive.glob("steps-*"))

    def has_published_steps():
        audited.cluster.run_client("rollback", to_version=0, check=False)  # It starts a new file.
        return set(audited.archive.glob("steps-*")) != old_files

    interrupt_follower(audited, has_published_steps, signal.SIGKILL)
    first, last = get_reported_gap(audited)
    assert first <= lost_version <= last
    audited.update_archive()


def test_a_gap_is_reported_exactly_and_ends_with_a_snapshot(start_cluster, tmp_path):
    audited = AuditedCluster(start_cluster(servers=2, checkpoint_interval_ms=200), tmp_path)
    lost_version = create_gap(audited)
    first, last = get_reported_gap(audited)
    assert first <= lost_version <= last
    for version in (first, last):
        error = get_error_output(
            "score", audited.rows_file, archive=audited.archive, at_version=version
        )
        assert f"{first}-{last}" in error
    for version in (first - 1, last + 1):
        assert len(score_offline(audited.rows_file, audited.archive, version)) == len(PROBE_ROWS)
    audited.train_and_score()
    audited.update_archive()
    audited.assert_reproduces(audited.replies[0])
    audited.assert_reproduces(audited.replies[2])


def test_follow_outlasts_failures_and_contributions_match_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, secure=True, checkpoint_interval_ms=200)
    audited = AuditedCluster(cluster, tmp_path)
    assert "admin right" in audited.update_archive(right="monitor", check=False).stderr
    audited.update_archive()
    options = cluster.get_client_options() | {"url": cluster.list_urls()[0], "follow": True}
    command = build_command("archive", audited.archive, **options)
    with subprocess.Popen(command) as follower:
        try:
            wait_until((audited.archive / "incomplete-steps").exists, "the follower copies")
            assert audited.update_archive(check=False).returncode == 1
            for name in ("controller-0", "gateway-0", "controller-2"):
                cluster.kill_node(name)
                audited.train_and_score()
                cluster.get_gateway().wait_until_healthy()
            follower.send_signal(signal.SIGTERM)
            assert follower.wait(TIMEOUT_SECONDS) == 0
        finally:
            follower.kill()

    row = {"customer": "c1", "terminal": "t0"}
    reply = cluster.get_gateway().score_rows([row, {"terminal": "t0"}, {"customer": "c1"}, row])
    audited.update_archive()
    for earlier_reply in audited.replies:
        audited.assert_reproduces(earlier_reply)
    path = write_rows(tmp_path / "case.jsonl", [row | {"case": "=A1"}])
    [result] = score_offline(path, audited.archive, reply["version"], id_column="case")
    assert result["case"] == "'=A1"
    logit, *other_logits = round_to_float32(reply["logits"])
    contributions = [result[f"contribution_{name}"] for name in ("customer", "terminal", "amount")]
    assert round_to_float32(contributions) == round_to_float32(logit - x for x in other_logits)
    assert float(result["contribution_terminal"]) > 0


def test_a_cluster_from_an_export_of_raw_inputs_gets_its_own_archive(start_cluster, tmp_path):
    model = tmp_path / "raw.toml"
    model.write_text("[network]\nneurons = 5_000\n")
    rows = [{"indices": [3, 17], "values": [1, 0.5]}]
    batch = {"producer_id": "ledger", "sequence": 0, "inputs": rows, "labels": [1]}
    first = start_cluster(model=model, servers=1)
    first.get_gateway().train_batch(batch)
    first.run_client("archive", tmp_path / "first")
    first.run_client("export", tmp_path / "export")
    first.stop()

    second = start_cluster(model=tmp_path / "export", servers=1)
    result = second.run_client("archive", tmp_path / "first", check=False)
    assert "is the archive of cluster" in result.stderr
    second.run_client("archive", tmp_path / "second")
    second.get_gateway().train_batch(batch | {"sequence": 1})
    reply = second.get_gateway().fetch_json("/v1/score", {"inputs": rows})
    second.run_client("archive", tmp_path / "second")
    path = write_rows(tmp_path / "rows.jsonl", rows)
    [result] = score_offline(path, tmp_path / "second", reply["version"])
    assert list(result) == ["score", "version", "logit"]
    assert round_to_float32([result["logit"]]) == round_to_float32(reply["logits"])


def test_a_stored_archive_of_format_1_reproduces_its_scores(tmp_path):
    """It has a rate change and a rollback. Never replace it."""
    with tarfile.open(Path(__file__).parent / "stored/audit/format-1.tar.xz") as stored:
        stored.extractall(tmp_path)
    audited = AuditedCluster(None, tmp_path)
    replies = json.loads((tmp_path / "replies.json").read_text())
    assert len(replies) == 3
    for reply in replies:
        audited.assert_reproduces(reply)
