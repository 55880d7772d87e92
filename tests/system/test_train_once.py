"""Exit code 0 of `neurocut train` means that the model has each row of the file once.

A refusal applies nothing, and each test follows its advice.
"""

import random
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from harness.processes import TIMEOUT_SECONDS, build_command
from harness.tables import (
    NewRowsRefusedError,
    RowsLearnedTwiceError,
    check_row_count,
    invert_labels,
    make_table,
    write_table,
)
from harness.workload import PAYMENT_MODEL, make_batch

ROWS = make_table("rows", 1500)
UNCLASSIFIED_LINES = r"lines ([\d, to]+) cannot be classified"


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


def select_advised_rows(rows, error, pattern=r"train lines? ([\d, to]+) as a separate file"):
    """`rows` start on line 2."""
    lines = re.search(pattern, error)[1]
    intervals = [[int(number) for number in text.split(" to ")] for text in lines.split(", ")]
    return [row for interval in intervals for row in rows[interval[0] - 2 : interval[-1] - 1]]


def wait_until_retrying(process):
    assert any(line.startswith("Retrying") for line in process.stderr)


def test_a_changed_copy_is_refused(trainer):
    rows = ROWS[:1000]
    trainer.train_rows(rows)
    for index in 0, 500, 999:
        corrected_row = rows[index] | {"fraud": 1 - rows[index]["fraud"]}
        error = trainer.get_refusal_of_rows([*rows[:index], corrected_row, *rows[index + 1 :]])
        assert "lines 2 to 1001 repeat rows" in error
    for copy in [*rows[:990], ROWS[-1], *rows[990:]], rows[:900], rows[:5], rows[980:]:
        assert "repeat rows" in trainer.get_refusal_of_rows(copy)
    assert "lines 2 to 1001 repeat rows" in trainer.get_refusal_of_rows(rows[::-1])
    copy = sorted(ROWS[:1050], key=lambda row: row["amount"])
    new_rows = [row for row in copy if row not in rows]
    assert select_advised_rows(copy, trainer.get_refusal_of_rows(copy)) == new_rows
    trainer.train_rows(rows[:900], producer_id="again")
    assert trainer.count_applied_rows() == 1900


def test_a_copy_with_corrected_labels_in_every_window_is_refused(trainer):
    trainer.train_rows(ROWS[:60])
    rows = invert_labels(ROWS[:70], range(1, 60, 7))
    assert select_advised_rows(rows, trainer.get_refusal_of_rows(rows)) == ROWS[60:70]


def test_a_copy_with_several_corrected_fields_is_learned_once(trainer):
    trainer.train_rows(ROWS[:60])
    rows = ROWS[:60]
    for index in 3, 10, 17, 24, 35, 42, 49, 56:
        rows[index] = rows[index] | {"amount": 0}
    trainer.train_rows(rows, check=False)
    check_row_count(trainer.count_applied_rows(), len(rows))


def test_independent_files_of_640_field_combinations_are_applied(start_trainer):
    trainer = start_trainer(
        '[features]\ncategorical = ["merchant", "channel"]\n[network]\nneurons = 2000\n'
    )
    for seed in range(120):
        generator = random.Random(seed)
        rows = [
            {
                "id": f"t{seed}-{index}",
                "merchant": f"m{generator.randrange(160)}",
                "channel": f"c{generator.randrange(4)}",
                "fraud": int(generator.random() < 0.005),
            }
            for index in range(100)
        ]
        trainer.train_rows(rows)
    assert trainer.count_applied_rows() == 120 * 100


def test_a_grown_file_whose_appended_rows_are_sorted_is_refused(trainer):
    for end in 500, 1000:
        trainer.train_rows(ROWS[:end])
    sorted_rows = sorted(ROWS[500:1010], key=lambda row: row["amount"])
    error = trainer.get_refusal_of_rows(ROWS[:500] + sorted_rows)
    new_rows = [row for row in sorted_rows if row in ROWS[1000:]]
    assert select_advised_rows(ROWS[:500] + sorted_rows, error) == new_rows
    trainer.train_rows(ROWS)
    sorted_rows = sorted(ROWS[500:], key=lambda row: row["amount"])
    assert "lines 502 to 1501 repeat" in trainer.get_refusal_of_rows(ROWS[:500] + sorted_rows)


def test_a_sliding_window_is_learned_once_by_the_advice(trainer):
    trainer.train_rows(ROWS[:600])
    for begin, end in (100, 700), (120, 720), (710, 1000), (0, 1500):
        error = trainer.get_refusal_of_rows(ROWS[begin:end][1:])
        trainer.train_rows(select_advised_rows(ROWS[begin:end][1:], error))
        assert trainer.count_applied_rows() == end


@pytest.mark.parametrize(("begin", "end"), [(999, 1500), (995, 1500), (500, 510)])
def test_a_short_overlap_is_learned_once(trainer, begin, end):
    for rows in ROWS[:1000], ROWS[begin:end]:
        trainer.train_rows(rows, check=False)
    check_row_count(trainer.count_applied_rows(), max(end, 1000))


@pytest.mark.xfail(strict=True, raises=RowsLearnedTwiceError, reason="they may be new events")
def test_a_short_overlap_without_ids_is_learned_once(trainer):
    for rows in ROWS[:1000], ROWS[995:]:
        trainer.train_rows([row | {"id": ""} for row in rows], check=False)
    check_row_count(trainer.count_applied_rows(), len(ROWS))


@pytest.mark.xfail(strict=True, raises=RowsLearnedTwiceError, reason="they may be new events")
def test_a_scattered_extract_without_ids_is_learned_once(trainer):
    for rows in ROWS, ROWS[5::10]:
        trainer.train_rows([row | {"id": ""} for row in rows], check=False)
    check_row_count(trainer.count_applied_rows(), len(ROWS))


def test_a_sorted_window_with_another_export_date_is_learned_once(trainer):
    trainer.train_rows([row | {"exported": "monday"} for row in ROWS[:1000]])
    rows = sorted(ROWS[900:], key=lambda row: row["amount"])
    rows = [row | {"exported": "tuesday"} for row in rows]
    error = trainer.get_refusal_of_rows(rows)
    listed_rows = select_advised_rows(rows, error, UNCLASSIFIED_LINES)
    assert {row["id"] for row in listed_rows} == {row["id"] for row in ROWS[900:1000]}
    trainer.train_rows([row for row in rows if row not in listed_rows])
    check_row_count(trainer.count_applied_rows(), len(ROWS))


@pytest.mark.xfail(strict=True, raises=RowsLearnedTwiceError, reason="they may be new events")
@pytest.mark.parametrize(("begin", "export_format"), [(995, "{day}"), (900, "{day}-{index}")])
def test_a_few_changed_rows_or_a_changed_id_column_are_learned_once(trainer, begin, export_format):
    for day, rows in enumerate([ROWS[:1000], sorted(ROWS[begin:], key=lambda row: row["amount"])]):
        exported_rows = [
            row | {"exported": export_format.format(day=day, index=index)}
            for index, row in enumerate(rows)
        ]
        trainer.train_rows(exported_rows, check=False)
    check_row_count(trainer.count_applied_rows(), len(ROWS))


@pytest.mark.xfail(strict=True, raises=RowsLearnedTwiceError, reason="no key has only these ids")
@pytest.mark.parametrize(("id_name", "other_format"), [("id", "trace-{}"), ("", "paid")])
def test_ids_beside_a_dropped_id_column_or_without_a_name_are_learned_once(
    trainer, id_name, other_format
):
    rows = [
        row | {"id": ""} | {id_name: row["id"], "other": other_format.format(row["id"])}
        for row in ROWS
    ]
    trainer.train_rows(rows[:1000])
    window = [row | {"other": ""} if id_name else row for row in rows[:899:-1]]
    trainer.train_rows(window, check=False)
    check_row_count(trainer.count_applied_rows(), len(ROWS))


def test_a_reordered_window_is_learned_once(trainer):
    for rows in ROWS[:1000], ROWS[:500:-1]:
        trainer.train_rows(rows, check=False)
    check_row_count(trainer.count_applied_rows(), len(ROWS))


def test_a_short_file_inside_a_very_long_one_is_learned_once(trainer):
    rows = make_table(7, 100_100)
    for file_rows in rows[500:508], rows:
        trainer.train_rows(file_rows, step_rows=10_000, check=False)
    check_row_count(trainer.count_applied_rows(), len(rows))


def test_a_sorted_copy_with_another_export_date_is_learned_once_by_the_advice(trainer):
    trainer.train_rows([row | {"exported": "monday"} for row in ROWS[:1000]])
    rows = sorted((row | {"exported": "tuesday"} for row in ROWS), key=lambda row: row["amount"])
    trainer.train_rows(select_advised_rows(rows, trainer.get_refusal_of_rows(rows)))
    assert trainer.count_applied_rows() == len(ROWS)


def test_a_row_with_another_status_is_not_called_new(trainer):
    rows = [row | {"status": "paid"} for row in ROWS]
    trainer.train_rows(rows[:1000])
    rows[700]["status"] = "chargeback"
    window = invert_labels(rows, [700])[500:]
    assert select_advised_rows(window, trainer.get_refusal_of_rows(window)) == rows[1000:]


def test_a_column_that_depends_on_the_customer_is_no_id(trainer):
    for rows in ROWS[:500], ROWS[499:1000]:
        trainer.train_rows([row | {"id": "", "phone": row["customer"][1:]} for row in rows])
    assert trainer.count_applied_rows() == 1001


@pytest.mark.xfail(strict=True, raises=NewRowsRefusedError, reason="a row number looks like an id")
def test_files_that_each_number_their_rows_are_applied(trainer):
    trainer.train_rows([row | {"id": index} for index, row in enumerate(ROWS[:100])])
    rows = [row | {"id": index} for index, row in enumerate(ROWS[100:199] + ROWS[99:100])]
    if "line 101 repeat" in trainer.train_rows(rows, check=False).stderr:
        raise NewRowsRefusedError


@pytest.mark.parametrize("begin", [700, 999])
def test_an_overlap_that_is_appended_to_a_trained_file_is_learned_once(trainer, begin):
    trainer.train_rows(ROWS[:1000])
    rows = ROWS[:1000] + ROWS[begin:]
    assert select_advised_rows(rows, trainer.get_refusal_of_rows(rows)) == ROWS[1000:]
    trainer.train_rows(ROWS)
    assert trainer.count_applied_rows() == len(ROWS)


def test_a_file_of_a_named_run_is_not_learned_again(trainer):
    trainer.train_rows(ROWS[:500], producer_id="monday")
    trainer.train_rows(select_advised_rows(ROWS, trainer.get_refusal_of_rows(ROWS)))
    assert trainer.count_applied_rows() == len(ROWS)


@pytest.mark.parametrize("id_format", ["", "{}-{}"])
def test_different_events_may_have_equal_fields(trainer, id_format):
    files = [ROWS[:500], ROWS[:1] + ROWS[500:1000], ROWS[497:500] + ROWS[1000:] + ROWS[:2]]
    for index, rows in enumerate(files):
        rows[:] = [row | {"id": id_format.format(index, row["id"])} for row in rows]
    for rows in 2 * files:
        trainer.train_rows(rows)
    assert trainer.count_applied_rows() == sum(map(len, files))


def test_equal_fields_with_other_ids_are_refused(trainer):
    trainer.train_rows(ROWS)
    rows = [row | {"id": f"february-{index}"} for index, row in enumerate(ROWS)]
    assert "columns that are not fields" in trainer.get_refusal_of_rows(rows)
    trainer.train_rows([{key: row[key] for key in row if key != "id"} for row in rows])
    assert trainer.count_applied_rows() == len(ROWS)
    trainer.train_rows(rows, producer_id="february")
    assert trainer.count_applied_rows() == 2 * len(ROWS)


def test_rows_that_a_rollback_undid_are_refused(trainer):
    trainer.train_rows(ROWS[:500])
    version = trainer.create_snapshot()
    trainer.train_rows(ROWS[:1000])
    trainer.cluster.run_client("rollback", to_version=version)
    assert "Skipped 500 rows" in trainer.train_rows(ROWS[:500]).stdout
    error = trainer.get_refusal_of_rows(ROWS[:1200])
    assert "a rollback has undone lines 502 to 1001" in error
    assert select_advised_rows(ROWS[:1200], error) == ROWS[500:1200]
    assert "Applied 700 rows" in trainer.train_rows(ROWS[500:1200], producer_id="again").stdout
    assert "Applied 300 rows" in trainer.train_rows(ROWS[500:], producer_id="again").stdout

    trainer.cluster.run_client("rollback", to_version=0)
    assert "train the file with a new --producer-id" in trainer.get_refusal_of_rows(ROWS)


def test_an_older_run_of_a_growing_file_loses_to_a_newer_one(trainer):
    trainer.cluster.run_client("training", "pause")
    write_table(trainer.path, ROWS[:1000])
    with trainer.start_run() as process:
        try:
            wait_until_retrying(process)
            process.send_signal(signal.SIGSTOP)
            trainer.cluster.run_client("training", "resume")
            trainer.train_rows(ROWS)
        finally:
            process.send_signal(signal.SIGCONT)
        error = process.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert (process.returncode, trainer.count_applied_rows()) == (0, len(ROWS)), error


def test_one_of_concurrent_overlapping_windows_is_applied(trainer, tmp_path):
    paths = [write_table(tmp_path / f"{i}.csv", ROWS[100 * i :][:1000]) for i in range(5)]
    with ThreadPoolExecutor(len(paths)) as threads:
        results = list(threads.map(lambda path: trainer.train_file(path, check=False), paths))
    assert sorted(result.returncode for result in results) == [0, 1, 1, 1, 1]
    assert trainer.count_applied_rows() == 1000


def test_concurrent_runs_learn_a_shared_row_once(trainer, tmp_path):
    """The paused cluster holds the first batches until both runs have searched for repeats."""
    files = [ROWS[:750], ROWS[750:1000] + ROWS[400:401] + ROWS[1000:]]
    trainer.cluster.run_client("training", "pause")
    with ExitStack() as stack:
        processes = []
        for index, rows in enumerate(files):
            trainer.path = write_table(tmp_path / f"{index}.csv", rows)
            processes.append(stack.enter_context(trainer.start_run()))
            wait_until_retrying(processes[-1])
        trainer.cluster.run_client("training", "resume")
        errors = [process.communicate(timeout=TIMEOUT_SECONDS)[1] for process in processes]
    assert sorted(process.returncode for process in processes) == [0, 1], errors
    rows = files[[process.returncode for process in processes].index(1)]
    error = trainer.get_refusal_of_rows(rows)
    trainer.train_rows(select_advised_rows(rows, error), producer_id="rest")
    assert trainer.count_applied_rows() == len(ROWS)


def test_a_partly_written_last_line_is_refused(trainer):
    rows = [{"fraud": row["fraud"]} | row | {"amount": 123.25} for row in ROWS]
    lines = write_table(trainer.path, rows).read_text().splitlines()
    trainer.path.write_text("\n".join(lines[:501]))
    assert "echo >> FILE" in trainer.get_refusal(trainer.path)
    trainer.path.write_text(trainer.path.read_text() + "\n")
    trainer.train_file(trainer.path)
    trainer.path.write_text("\n".join(lines[:1001])[:-4])
    assert "line 1001 ends in an unquoted value" in trainer.get_refusal(trainer.path)
    trainer.train_rows(rows)
    assert trainer.count_applied_rows() == len(rows)


def test_the_printed_producer_id_stands_for_the_whole_file(trainer):
    trainer.train_rows(ROWS[:1000])
    producer_id = re.search(r"as producer (\S+)", trainer.train_rows(ROWS).stdout)[1]
    assert "Skipped 1500 rows" in trainer.train_rows(ROWS, producer_id=producer_id).stdout
    assert "other content" in trainer.get_refusal_of_rows(ROWS[1000:], producer_id=producer_id)


def test_the_producer_id_of_another_program_is_refused(trainer):
    trainer.cluster.get_gateway().train_batch(make_batch(7, producer_id="ledger"))
    assert "another program" in trainer.get_refusal_of_rows(ROWS, producer_id="ledger")


def test_an_appended_group_of_one_label_is_refused_despite_shuffle(trainer):
    rows = make_table("first", 3000)
    trainer.train_rows(rows)
    rows += [row | {"fraud": 1} for row in make_table("chargebacks", 120)]
    assert "lines 3002 to 3121 are all positive" in trainer.get_refusal_of_rows(rows, shuffle=True)
    trainer.train_rows(rows + ROWS, shuffle=True)
    assert trainer.count_applied_rows() == len(rows + ROWS)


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

    trainer = start_trainer(PAYMENT_MODEL.replace("[network]", 'timestamps = ["time"]\n[network]'))
    frame = pd.DataFrame(ROWS)
    # The shortest text of the second value ends in a 5 at the 11th decimal digit.
    amounts = [1, 0.00020164295, *np.random.default_rng(1).normal(0, 0.001, len(frame) - 2)]
    frame["amount"] = np.array(amounts, dtype="float32")
    frame["time"] = pd.date_range("2024-04-01 00:00:00.5", periods=len(frame), freq="601s")
    frame["settled"] = frame["time"].dt.normalize()
    frame.to_csv(trainer.path)
    trainer.train_file(trainer.path)
    path = tmp_path / "rows.jsonl"
    for copy in frame, pd.read_csv(trainer.path, index_col=0, float_precision="round_trip"):
        for date_format in "epoch", "iso":
            copy.to_json(path, orient="records", lines=True, date_format=date_format)
            assert "Skipped 1500 rows" in trainer.train_file(path).stdout


def test_appended_rows_of_another_file_are_found_although_their_fields_recur(trainer):
    other_rows = [row | {"id": f"other-{row['id']}"} for row in ROWS[100:600:100]]
    trainer.train_rows(ROWS[:1000])
    trainer.train_rows(other_rows)
    rows = ROWS[:1000] + other_rows + ROWS[1000:]
    assert select_advised_rows(rows, trainer.get_refusal_of_rows(rows)) == ROWS[1000:]


def test_the_advice_for_a_window_after_a_rollback_learns_each_row_once(trainer):
    trainer.train_rows(ROWS[:500])
    version = trainer.create_snapshot()
    trainer.train_rows(ROWS[500:1000])
    trainer.cluster.run_client("rollback", to_version=version)
    rows = ROWS[250:]
    error = trainer.get_refusal_of_rows(rows)
    assert "a new --producer-id, because a rollback has undone lines 252 to 751" in error
    assert select_advised_rows(rows, error) == ROWS[500:]
    assert "Applied 1000 rows" in trainer.train_rows(ROWS[500:], producer_id="again").stdout
    assert "train line" not in trainer.get_refusal_of_rows(rows)


def test_a_row_with_a_truncated_id_is_learned_once(trainer):
    rows = [row | {"reference": f"t{index:06}"} for index, row in enumerate(ROWS[:300])]
    trainer.path.write_text(write_table(trainer.path, rows[:200]).read_text()[:-3])
    if trainer.train_file(trainer.path, check=False).returncode != 0:
        trainer.train_rows(rows[:200])
    trainer.train_rows(select_advised_rows(rows[195:], trainer.get_refusal_of_rows(rows[195:])))
    check_row_count(trainer.count_applied_rows(), len(rows))


def test_nested_ids_are_matched_if_only_the_first_file_has_distinct_timestamps(start_trainer):
    trainer = start_trainer(PAYMENT_MODEL.replace("[network]", 'timestamps = ["time"]\n[network]'))
    rows = [
        row | {"id": {"oid": row["id"]}, "time": f"2025-01-{index % 20 + 1:02}"}
        for index, row in enumerate(ROWS[:200])
    ]
    path = trainer.path.with_suffix(".jsonl")
    trainer.train_file(write_table(path, rows[:20]))
    assert "train lines 4 to 183 as" in trainer.get_refusal(write_table(path, rows[17:]))


def test_nested_ids_distinguish_appended_events_within_one_second(start_trainer):
    trainer = start_trainer(PAYMENT_MODEL.replace("[network]", 'timestamps = ["time"]\n[network]'))
    rows = [
        ROWS[0] | {"id": {"oid": index}, "time": 1_736_000_000_000 + 40 * index}
        for index in range(6)
    ]
    path = trainer.path.with_suffix(".jsonl")
    trainer.train_file(write_table(path, rows[:3]))
    trainer.train_file(write_table(path, rows))
    check_row_count(trainer.count_applied_rows(), len(rows))


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("id_format", ["{month}-{id}", "{id}", ""])
def test_recurring_payments_are_learned_once_by_the_advice(trainer, order, id_format):
    """The id is that of a transaction, that of an account, or empty."""
    january, february = (
        [row | {"id": id_format.format(month=month, **row), "month": month} for row in rows]
        for month, rows in [("january", ROWS[:400]), ("february", ROWS[20:420][::order])]
    )
    trainer.train_rows(january)
    error = trainer.get_refusal_of_rows(february)
    trainer.train_rows(select_advised_rows(february, error))
    if re.search(UNCLASSIFIED_LINES, error):
        trainer.train_rows(
            select_advised_rows(february, error, UNCLASSIFIED_LINES), producer_id="new"
        )
    assert trainer.count_applied_rows() == 800
    assert "repeat rows" not in error


def test_ids_that_only_the_later_file_has_are_not_ignored(trainer):
    trainer.train_rows([row | {"id": ""} for row in ROWS])
    assert "columns that are not fields" in trainer.get_refusal_of_rows(ROWS)


def make_float16_frame():
    import pandas as pd

    frame = pd.DataFrame(ROWS)
    return frame.assign(amount=(frame["amount"] / 100).astype("float16"))


@pytest.mark.parametrize("order", [1, -1])
def test_a_float16_table_is_learned_once_in_both_formats(trainer, order):
    frame = make_float16_frame()
    paths = [trainer.path, trainer.path.with_suffix(".jsonl")]
    frame.to_csv(paths[0], index=False)
    frame.to_json(paths[1], orient="records", lines=True)
    first_path, second_path = paths[::order]
    trainer.train_file(first_path)
    assert "train line" not in trainer.get_refusal(second_path)


def test_a_grown_float16_table_is_learned_once(trainer):
    frame = make_float16_frame().drop(columns="id")
    frame[:1000].to_csv(trainer.path, index=False)
    trainer.train_file(trainer.path)
    frame.to_json(trainer.path.with_suffix(".jsonl"), orient="records", lines=True)
    assert "train lines 1001 to 1500 as" in trainer.get_refusal(trainer.path.with_suffix(".jsonl"))


def test_every_float16_value_is_recognized_beside_a_float32_field(start_trainer):
    import numpy as np
    import pandas as pd

    trainer = start_trainer(PAYMENT_MODEL.replace('"amount"', '"amount", "ratio"'))
    amounts = np.arange(0x7C00, dtype="uint16").view("float16")
    amounts[::3] *= -1
    # The two spellings of this ratio round to different float16 values.
    frame = pd.DataFrame(ROWS[0] | {"amount": amounts, "ratio": np.float32(0.21759033)})
    frame["id"] = frame.index
    frame.to_csv(trainer.path, index=False)
    trainer.train_file(trainer.path)
    path = trainer.path.with_suffix(".jsonl")
    frame[::-1].to_json(path, orient="records", lines=True)
    assert f"lines 1 to {len(frame)} repeat" in trainer.get_refusal(path)


def test_new_amounts_that_round_to_the_same_float16_are_applied(trainer):
    for amount in (49.99, 50.0):
        trainer.train_rows([row | {"id": "", "amount": amount} for row in ROWS[:500]])
    assert trainer.count_applied_rows() == 1000


@pytest.mark.xfail(strict=True, raises=NewRowsRefusedError, reason="it equals an overlap")
def test_a_recurring_sequence_of_sales_without_ids_is_applied(trainer):
    rows = [row | {"id": ""} for row in ROWS]
    recurring_rows = rows[:10]
    trainer.train_rows(rows[100:150] + recurring_rows + rows[150:190])
    result = trainer.train_rows(rows[200:230] + recurring_rows + rows[230:290], check=False)
    if "repeat rows" in result.stderr:
        raise NewRowsRefusedError
    assert trainer.count_applied_rows() == 200


def test_rows_between_two_stray_quotes_are_learned_or_refused(trainer):
    trainer.path.write_text('amount|fraud|memo\n1|0|"Happy\n2|1|rent\n3|0|TV 32"\n')
    result = trainer.train_file(trainer.path, check=False)
    assert (result.returncode, trainer.count_applied_rows()) == (1, 0)
