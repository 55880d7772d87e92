"""Exit code 0 of `neurocut train` means that the model has each row of the file once.

A refusal applies nothing. tests/tools/file_training has the finer cases, without a cluster.
"""

import gzip
import random
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from harness.processes import TIMEOUT_SECONDS, build_command, wait_until
from harness.tables import invert_labels, make_table, write_table
from harness.workload import PAYMENT_MODEL, make_batch

ROWS = [
    row | {"time": 1_711_944_000 + 7 * index} for index, row in enumerate(make_table("rows", 1500))
]
COLUMNS = {"id_column": "id", "time_column": "time"}
TIMED_MODEL = PAYMENT_MODEL.replace("[network]", 'timestamps = ["time"]\n[network]')


class Trainer:
    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.path = directory / "rows.csv"

    def count_applied_rows(self):
        return self.cluster.get_gateway().get_status()["applied_rows"]

    def train_file(self, path, **options):
        return self.cluster.run_client("train", path, label="fraud", **options)

    def train_rows(self, rows, **options):
        return self.train_file(write_table(self.path, rows), **options)

    def get_refusal(self, path, **options):
        row_count = self.count_applied_rows()
        result = self.train_file(path, check=False, **options)
        assert (result.returncode, self.count_applied_rows()) == (1, row_count), result.stderr
        return result.stderr.splitlines()[-1]

    def get_refusal_of_rows(self, rows, **options):
        return self.get_refusal(write_table(self.path, rows), **options)

    def start_run(self, **options):
        url = self.cluster.list_urls()[0]
        command = build_command("train", self.path, label="fraud", url=url, **options)
        return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)

    def create_snapshot(self):
        self.cluster.run_client("snapshot", "create")
        listing = self.cluster.get_gateway().fetch_json("/v1/admin/state")
        return max(snapshot["version"] for snapshot in listing["snapshots"])


@pytest.fixture
def start_trainer(start_cluster, tmp_path):
    def start_new_trainer(model_text=PAYMENT_MODEL):
        model = tmp_path / "trained.toml"
        model.write_text(model_text)
        return Trainer(start_cluster(model=model, servers=1), tmp_path)

    return start_new_trainer


@pytest.fixture
def trainer(start_trainer):
    return start_trainer()


def wait_until_retrying(process):
    assert any(line.startswith("Retrying") for line in process.stderr)


def export_edited_model(cluster, output_directory, old_text, new_text):
    cluster.run_client("export", output_directory)
    path = output_directory / "model.toml"
    text = re.sub(r"settings_checksum = .*", "", path.read_text())
    assert old_text in text
    path.write_text(text.replace(old_text, new_text, 1))
    return output_directory


def test_overlaps_with_ids_are_learned_once(trainer, tmp_path):
    trainer.train_rows(ROWS[:1000], **COLUMNS, producer_id="monday")
    shuffled_rows = random.Random(1).sample(ROWS[:1200], 1200)
    for index, rows in enumerate([ROWS[995:1100], ROWS[:1100:97], shuffled_rows, 2 * ROWS[1200:]]):
        rows = [row | {"exported": index} for row in rows]
        trainer.train_file(write_table(tmp_path / f"{index}.jsonl", rows), producer_id=f"p{index}")
    assert trainer.count_applied_rows() == len(ROWS)


@pytest.mark.parametrize("columns", [{}, {"time_column": "time"}])
def test_overlaps_without_ids_are_refused_until_a_statement_covers_them(trainer, columns):
    trainer.train_rows(ROWS[:1000], **columns)
    for rows in ROWS[995:], ROWS[:1000:97], ROWS[::-1], invert_labels(ROWS, {500}):
        assert "cannot be proven new" in trainer.get_refusal_of_rows(rows, producer_id="other")
    copy = write_table(trainer.path.with_suffix(".jsonl"), ROWS[:1000])
    assert "cannot be proven new" in trainer.get_refusal(copy)
    statement = f"learned-until={ROWS[999]['time']}" if columns else "learned-rows=5"
    trainer.train_rows(ROWS[995:1200], assume=statement)
    trainer.train_rows(ROWS[1200:], assume=None if columns else "new")
    assert trainer.count_applied_rows() == len(ROWS)


def test_changed_rows_are_refused_until_they_are_called_corrected(trainer):
    trainer.train_rows(ROWS[:1000], **COLUMNS)
    rows = invert_labels(ROWS, {3})
    rows[700] = rows[700] | {"amount": 0.5}
    assert "lines 5, 702: the id" in trainer.get_refusal_of_rows(rows, assume="new")
    assert "line 5: the id" in trainer.get_refusal_of_rows(rows, assume="corrected")
    result = trainer.train_rows(rows, assume="stale-labels")
    assert "Skipping 2 rows" in result.stderr
    assert "Skipped 998 rows that were already applied\nLeft out 2 changed rows" in result.stdout
    assert trainer.count_applied_rows() == len(ROWS)


def test_files_that_each_number_their_rows_need_only_a_time_column(trainer):
    for day in range(3):
        rows = [row | {"id": index} for index, row in enumerate(ROWS[:500])]
        rows = [row | {"time": row["time"] + 86_400 * day} for row in rows]
        trainer.train_rows(rows, time_column="time")
    assert trainer.count_applied_rows() == 1500


def test_several_files_are_trained_in_order(trainer, tmp_path):
    paths = [write_table(tmp_path / f"{i}.csv", ROWS[500 * i :][:500]) for i in range(3)]
    for summary in "Applied 1500 rows", "Skipped 1500 rows":
        assert summary in trainer.cluster.run_client("train", *paths, label="fraud").stdout


def test_a_compressed_file_is_the_same_source_and_a_truncated_one_is_refused(trainer, tmp_path):
    compressed = gzip.compress(write_table(trainer.path, ROWS).read_bytes())
    path = tmp_path / "rows.csv.gz"
    path.write_bytes(compressed[:-100])
    assert "the compressed data is truncated" in trainer.get_refusal(path)
    path.write_bytes(compressed)
    assert "Applied 1500 rows" in trainer.train_file(path).stdout
    assert "Skipped 1500 rows" in trainer.train_file(trainer.path).stdout


def test_a_file_beside_a_stream_needs_a_statement(trainer):
    trainer.cluster.get_gateway().train_batch(make_batch(7, producer_id="ledger"))
    row_count = trainer.count_applied_rows()
    assert "other clients" in trainer.get_refusal_of_rows(ROWS, **COLUMNS, producer_id="ledger")
    trainer.train_rows(ROWS[:1000], **COLUMNS, assume="new")
    trainer.train_rows(ROWS[500:], assume="new")
    assert trainer.count_applied_rows() == row_count + len(ROWS)


@pytest.mark.parametrize("columns", [{}, COLUMNS])
def test_rows_that_a_rollback_undid_are_sent_again(trainer, columns):
    trainer.train_rows(ROWS[:500], **columns)
    snapshot_version = trainer.create_snapshot()
    trainer.train_rows(ROWS)
    trainer.cluster.run_client("rollback", to_version=snapshot_version)
    assert "Applied 1000 rows" in trainer.train_rows(ROWS).stdout
    assert "Skipped 1500 rows" in trainer.train_rows(ROWS).stdout


def test_a_rollback_to_a_snapshot_from_within_a_run_leaves_the_rest_to_send(trainer):
    write_table(trainer.path, ROWS)
    with trainer.start_run(shuffle=True, step_rows=5) as process:
        wait_until(trainer.count_applied_rows, "the run has started")
        snapshot_version = trainer.create_snapshot()
        assert process.wait(TIMEOUT_SECONDS) == 0
    trainer.cluster.run_client("rollback", to_version=snapshot_version)
    snapshots = trainer.cluster.get_gateway().fetch_json("/v1/admin/state")["snapshots"]
    [kept_count] = [
        entry["applied_rows"] for entry in snapshots if entry["version"] == snapshot_version
    ]
    assert f"Applied {len(ROWS) - kept_count} rows" in trainer.train_file(trainer.path).stdout


def test_ids_and_columns_outlast_a_crash_and_an_export(start_cluster, tmp_path):
    (tmp_path / "model.toml").write_text(PAYMENT_MODEL)
    cluster = start_cluster(model=tmp_path / "model.toml", servers=1, checkpoint_interval_ms=500)
    trainer = Trainer(cluster, tmp_path)
    rows = make_table("paged", 36_000)  # Over a page of ids.
    trainer.train_rows(rows[:35_000], id_column="id", batch_rows=5000)
    gateway = cluster.get_gateway()
    # After three checkpoints, the stored applied batch table has every batch.
    for _ in range(3):
        gateway.wait_for_checkpoint(gateway.get_status()["version"] + 1)
    cluster.kill_all_processes()
    cluster.start()
    cluster.run_client("export", tmp_path / "export")
    for trainer.cluster in cluster, start_cluster(model=tmp_path / "export", servers=1):
        assert "Applied 100 rows" in trainer.train_rows(rows[::10]).stdout


def test_rows_are_not_learned_again_after_an_edit_of_the_fields(trainer, start_cluster, tmp_path):
    rows = [row | {"country": "KE"} for row in ROWS]
    trainer.train_rows(rows[:1000], id_column="id")
    model = export_edited_model(trainer.cluster, tmp_path / "export", '"customer"', '"country"')
    trainer.cluster = start_cluster(model=model, servers=1)
    assert "Applied 100 rows" in trainer.train_rows(rows[:1100]).stdout
    assert "lines 2 to 11: the id" in trainer.get_refusal_of_rows(rows[990:])
    assert "Applied 400 rows" in trainer.train_rows(rows[990:], assume="corrected").stdout


def test_added_fields_are_compared_if_the_row_was_learned_with_them(trainer, tmp_path):
    rows = [row | {"device": f"d{index}", "age": index} for index, row in enumerate(ROWS[:300])]
    trainer.train_rows(rows[:100], id_column="id")
    for field, kind, end in ("age", "numeric", 200), ("device", "categorical", 300):
        trainer.cluster.run_client("fields", "add", field, **{kind: True})
        path = write_table(tmp_path / f"{field}.jsonl", rows[:end])
        assert "Applied 100 rows" in trainer.train_file(path).stdout
    for changes, lines in ({"age": -1}, "102 to 301"), ({"device": "other"}, "202 to 301"):
        changed_rows = [row | changes for row in rows]
        assert f"lines {lines}: the id" in trainer.get_refusal_of_rows(changed_rows)


def test_older_added_field_may_be_backfilled(trainer, tmp_path):
    values = {"device": "d1", "region": "r1", "shop": "s1", "channel": "c1"}
    for name in values:
        trainer.cluster.run_client("fields", "add", name, categorical=True)
    rows = [row | values for row in ROWS[:40]]
    # Each of the first 16 rows lacks another subset of the fields.
    sparse_rows = [
        row | {name: "" for bit, name in enumerate(values) if index >> bit & 1}
        for index, row in enumerate(rows[:32])
    ]
    trainer.train_rows(sparse_rows, id_column="id")
    assert "Applied 8 rows" in trainer.train_file(write_table(tmp_path / "all.csv", rows)).stdout
    changed_rows = [row | {"channel": "other"} for row in rows[:16]]
    assert "lines 2 to 9: the id" in trainer.get_refusal_of_rows(changed_rows)


def test_one_learned_until_statement_covers_the_next_window(trainer):
    trainer.train_rows(ROWS[:900])
    trainer.train_rows(ROWS[300:1200], **COLUMNS, assume=f"learned-until={ROWS[899]['time']}")
    assert "Applied 300 rows" in trainer.train_rows(ROWS[600:]).stdout
    assert trainer.count_applied_rows() == len(ROWS)


def test_corrected_refuses_a_changed_label_of_a_respelled_id(trainer):
    rows = [row | {"id": f"tx{index}"} for index, row in enumerate(ROWS[:100])]
    trainer.train_rows(rows, **COLUMNS)
    rows = invert_labels(rows, {3})
    rows[3] = rows[3] | {"id": "TX3"}
    refusal = trainer.get_refusal_of_rows(rows, assume="corrected")
    assert "Labels seem to have changed on line 5" in refusal


def test_null_and_empty_cells_of_an_added_field_are_equal(trainer, tmp_path):
    trainer.cluster.run_client("fields", "add", "device", categorical=True)
    trainer.train_rows([row | {"device": "NULL"} for row in ROWS[:100]], id_column="id")
    path = write_table(tmp_path / "rows.jsonl", [row | {"device": None} for row in ROWS[:150]])
    assert "Applied 50 rows" in trainer.train_file(path).stdout


def test_invalid_file_rows_and_queries_are_refused(trainer):
    gateway = trainer.cluster.get_gateway()
    # In the last, run and source are 1 and the id column is "i", but there are no keys.
    for text in "?", "AAAA", "KAc=", "CQEAAAAAAAAAEQEAAAAAAAAAKAcyAWk=":
        response = gateway.send_request("/v1/train", make_batch(7) | {"file_rows": text})
        assert (response.status_code, "file_rows" in response.text) == (400, True), text
    assert gateway.send_request("/v1/learned-rows", {"id_keys": [1]}).status_code == 400
    assert trainer.count_applied_rows() == 0


@pytest.mark.parametrize("columns", [{}, COLUMNS])
def test_an_older_run_of_a_growing_file_loses_to_a_newer_one(trainer, columns):
    trainer.cluster.run_client("training", "pause")
    write_table(trainer.path, ROWS[:1000])
    with trainer.start_run(**columns) as process:
        try:
            wait_until_retrying(process)
            process.send_signal(signal.SIGSTOP)
            trainer.cluster.run_client("training", "resume")
            trainer.train_rows(ROWS, **columns)
        finally:
            process.send_signal(signal.SIGCONT)
        error = process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert trainer.count_applied_rows() == len(ROWS), error
    assert process.returncode == 0 if columns else "cannot be proven new" in error


@pytest.mark.parametrize("columns", [{}, COLUMNS])
def test_concurrent_overlapping_windows_are_learned_once(trainer, tmp_path, columns):
    paths = [write_table(tmp_path / f"{i}.csv", ROWS[100 * i :][:1000]) for i in range(5)]
    with ThreadPoolExecutor(len(paths)) as threads:
        results = threads.map(lambda path: trainer.train_file(path, check=False, **columns), paths)
        exit_codes = sorted(result.returncode for result in results)
    expected = ([0, 0, 0, 0, 0], 1400) if columns else ([0, 1, 1, 1, 1], 1000)
    assert (exit_codes, trainer.count_applied_rows()) == expected


def test_concurrent_runs_learn_a_shared_row_once(trainer, tmp_path):
    """The paused cluster holds the first batches until both runs have searched for repeats."""
    files = [ROWS[:750], ROWS[750:1000] + ROWS[400:401] + ROWS[1000:]]
    trainer.cluster.run_client("training", "pause")
    with ExitStack() as stack:
        processes = []
        for index, rows in enumerate(files):
            trainer.path = write_table(tmp_path / f"{index}.csv", rows)
            processes.append(stack.enter_context(trainer.start_run(id_column="id")))
            wait_until_retrying(processes[-1])
        trainer.cluster.run_client("training", "resume")
        errors = [process.communicate(timeout=TIMEOUT_SECONDS)[1] for process in processes]
    assert [process.returncode for process in processes] == [0, 0], errors
    assert trainer.count_applied_rows() == len(ROWS)


def test_a_partly_written_last_line_is_refused(trainer):
    rows = [{"fraud": row["fraud"]} | row | {"amount": 123.25} for row in make_table("rows", 1500)]
    lines = write_table(trainer.path, rows).read_text().splitlines()
    trainer.path.write_text("\n".join(lines[:501]))
    assert "echo >> FILE" in trainer.get_refusal(trainer.path)
    trainer.path.write_text(trainer.path.read_text() + "\n")
    trainer.train_file(trainer.path)
    trainer.path.write_text("\n".join(lines[:1001])[:-4])
    assert "line 1001 ends in an unquoted value" in trainer.get_refusal(trainer.path)
    trainer.train_rows(rows)
    assert trainer.count_applied_rows() == len(rows)


def test_the_advised_line_feed_leaves_a_compressed_file_readable(trainer):
    trainer.path.write_bytes(gzip.compress(b"fraud,amount\n0,1\n1,25"))
    advice = trainer.get_refusal(trainer.path).rpartition(": ")[2]
    subprocess.run(advice.replace("FILE", str(trainer.path)), shell=True, check=True)
    assert "Applied 2 rows" in trainer.train_file(trainer.path).stdout


def test_a_pause_of_one_run_covers_the_other_runs_of_its_file(trainer, tmp_path):
    output = trainer.train_rows(ROWS[:500], **COLUMNS).stdout
    producer_id = re.search(r"as producer (\S+)", output)[1]
    trainer.cluster.run_client("training", "pause", producer=producer_id)
    assert "is paused" in trainer.get_refusal_of_rows(ROWS[:1000], retry_seconds=1)
    trainer.train_file(write_table(tmp_path / "other.csv", ROWS[1000:]))
    trainer.cluster.run_client("training", "resume", producer=producer_id)
    assert "Applied 500 rows" in trainer.train_file(trainer.path).stdout


def test_a_newest_first_file_gives_the_model_of_its_sorted_copy(trainer):
    digests = []
    for rows in ROWS, ROWS[::-1]:
        trainer.train_rows(rows, **COLUMNS)
        digests.append(trainer.cluster.get_gateway().get_model_state()[0])
        trainer.cluster.run_client("rollback", to_version=0)
    assert digests[0] == digests[1]


def test_an_appended_group_of_one_label_is_refused_despite_shuffle(trainer):
    rows = make_table("first", 3000)
    trainer.train_rows(rows)
    rows += [row | {"fraud": 1} for row in make_table("chargebacks", 120)]
    assert "lines 3002 to 3121 are all positive" in trainer.get_refusal_of_rows(rows, shuffle=True)
    later_rows = make_table("later", 1500)
    trainer.train_rows(rows + later_rows, shuffle=True)
    assert trainer.count_applied_rows() == len(rows + later_rows)


def test_a_batch_over_the_body_limit_is_refused_first(start_trainer):
    field = 4000 * "f"
    trainer = start_trainer(PAYMENT_MODEL.replace('["amount"]', f'["amount", "{field}"]'))
    rows = [row | {field: ""} for row in make_table("narrow", 9000)]
    rows += [row | {field: 1} for row in make_table("wide", 9000)]
    error = trainer.get_refusal_of_rows(rows, batch_rows=9000)
    trainer.train_rows(rows, batch_rows=re.search(r"pass --batch-rows (\d+)", error)[1])
    assert trainer.count_applied_rows() == len(rows)


def test_a_row_over_the_work_limit_is_refused_first(start_trainer, tmp_path):
    trainer = start_trainer("[network]\nneurons = 20_000\nmax_visits_per_row = 20_000\n")
    generator = random.Random(1)
    rows = [
        {"indices": [generator.randrange(10_000)], "values": [1], "fraud": index % 2}
        for index in range(400)
    ]
    costly_row = {"indices": list(range(10_000)), "values": 10_000 * [1], "fraud": 0}
    path = tmp_path / "rows.jsonl"
    assert "line 301:" in trainer.get_refusal(
        write_table(path, [*rows[:300], costly_row, *rows[300:]])
    )
    trainer.train_file(write_table(path, rows))
    assert trainer.count_applied_rows() == len(rows)


def test_a_table_is_the_same_in_each_format_of_pandas(start_trainer, tmp_path):
    import numpy as np
    import pandas as pd

    trainer = start_trainer(TIMED_MODEL)
    frame = pd.DataFrame(ROWS)
    # The shortest text of the second value ends in a 5 at the 11th decimal digit.
    amounts = [1, 0.00020164295, *np.random.default_rng(1).normal(0, 0.001, len(frame) - 2)]
    frame["amount"] = np.array(amounts, dtype="float32")
    frame["time"] = pd.date_range("2024-04-01 00:00:00.5", periods=len(frame), freq="601s")
    frame["settled"] = frame["time"].dt.normalize()
    frame["received"] = 1711930000.1343641 + frame.index / 7  # No field, so it is not compared.
    frame.to_csv(trainer.path)
    trainer.train_file(trainer.path, **COLUMNS)
    path = tmp_path / "rows.jsonl"
    for copy in frame, pd.read_csv(trainer.path, index_col=0, float_precision="round_trip"):
        for date_format in "epoch", "iso":
            copy.to_json(path, orient="records", lines=True, date_format=date_format)
            assert "Skipped 1500 rows" in trainer.train_file(path).stdout


def test_booleans_of_postgresql_are_learned_once_in_both_formats(trainer, tmp_path):
    trainer.train_rows([row | {"terminal": "ft"[row["terminal"]]} for row in ROWS], **COLUMNS)
    assert "Skipped 1500" in trainer.train_file(write_table(tmp_path / "rows.jsonl", ROWS)).stdout


def test_rows_between_two_stray_quotes_are_learned_or_refused(trainer):
    trainer.path.write_text('amount|fraud|memo\n1|0|"Happy\n2|1|rent\n3|0|TV 32"\n')
    result = trainer.train_file(trainer.path, check=False)
    assert (result.returncode, trainer.count_applied_rows()) == (1, 0)


def test_copy_with_few_rounded_ids_is_not_learned_again(trainer):
    def replace_ids(ids):
        return ROWS[:20] + [
            row | {"id": row_id} for row, row_id in zip(ROWS[20:23], ids, strict=True)
        ]

    long_ids = ["4111222233334441", "4555666677778882", "4999000011112223"]
    trainer.train_rows(replace_ids(long_ids), id_column="id")
    assert trainer.count_applied_rows() == 23
    message = trainer.get_refusal_of_rows(replace_ids([text[:15] + "0" for text in long_ids]))
    assert re.search("lines 22 to 24: .*rounded to 15 digits", message)


def test_copy_with_few_ids_rounded_to_float64_is_not_learned_again(trainer):
    def replace_id(row_id):
        return [*ROWS[:20], ROWS[20] | {"id": str(row_id)}]

    long_id = 411122223333444157
    trainer.train_rows(replace_id(long_id), id_column="id")
    message = trainer.get_refusal_of_rows(replace_id(int(float(long_id))))
    assert re.search("line 22: .*rounded to .*a float64", message)
    assert trainer.count_applied_rows() == 21


def test_empty_model_refuses_overlapping_files_without_ids(trainer, tmp_path):
    paths = [
        write_table(tmp_path / "a.csv", ROWS[:60]),
        write_table(tmp_path / "b.csv", ROWS[50:99]),
    ]
    options = {"label": "fraud", "time_column": "time"}
    result = trainer.cluster.run_client("train", *paths, check=False, **options)
    assert (result.returncode, trainer.count_applied_rows()) == (1, 0)
    assert re.search("lines 2 to 11 of .*b.csv: .*--assume disjoint-files", result.stderr)
    trainer.cluster.run_client("train", *paths, assume="disjoint-files", **options)
    assert trainer.count_applied_rows() == 109
