"""`neurocut train` does not relearn a row after its fields, or their values, have changed."""

import json
import random
import re

import pytest
from harness.duplicator import Duplicator
from harness.gateway import Response
from harness.processes import run_neurocut
from harness.tables import RowsLearnedTwiceError, check_row_count, make_table, write_table
from harness.workload import PAYMENT_MODEL
from test_train_once import Trainer

ROWS = [
    row | {"time": 1_711_944_000 + 7 * index} for index, row in enumerate(make_table("rows", 3000))
]
UNTIMED_ROWS = [row | {"time": ""} for row in ROWS]
KNOWN_ISSUE = pytest.mark.xfail(
    strict=True, raises=RowsLearnedTwiceError, reason="too few keys omit the fields"
)


def export_edited_model(cluster, output_directory, old_text, new_text):
    cluster.run_client("export", output_directory)
    path = output_directory / "model.toml"
    text = re.sub(r"settings_checksum = .*", "", path.read_text())
    assert text.count(old_text) == 1
    path.write_text(text.replace(old_text, new_text))
    return output_directory


@pytest.fixture
def trainer(start_cluster, tmp_path):
    model = tmp_path / "timed.toml"
    model.write_text(PAYMENT_MODEL.replace("[network]", 'timestamps = ["time"]\n[network]'))
    return Trainer(start_cluster(model=model, servers=1), tmp_path)


@pytest.mark.parametrize("field_list", ['"customer", "country"', '"country"'])
def test_rows_are_learned_once_after_an_edit_of_the_fields(
    trainer, start_cluster, tmp_path, field_list
):
    rows = [row | {"id": "", "time": "", "country": "KE"} for row in ROWS]
    trainer.train_rows(rows[:10])
    trainer.train_rows(rows[10:2000])
    model = export_edited_model(trainer.cluster, tmp_path / "export", '"customer"', field_list)
    trainer.cluster = start_cluster(model=model, servers=1)
    for file_rows in rows[:10] + rows[2000:], rows[10:], rows[1000:]:
        assert "other [features]" in trainer.get_refusal_of_rows(file_rows)
    trainer.train_rows(rows[2000:])
    assert trainer.count_applied_rows() == len(rows)


@pytest.mark.parametrize(
    ("begin", "overrides"),
    [
        (1000, {}),
        pytest.param(1950, {}, marks=KNOWN_ISSUE),
        pytest.param(1000, {"time": ""}, marks=KNOWN_ISSUE),
    ],
)
def test_a_window_with_a_recomputed_field_is_learned_once(trainer, begin, overrides):
    rows = [row | overrides for row in ROWS]
    trainer.train_rows(rows[:2000])
    rows = [row | {"amount": row["amount"] + 1} for row in rows]
    result = trainer.train_rows(rows[begin:], check=False)
    check_row_count(trainer.count_applied_rows(), len(rows))
    assert "ids and timestamps of trained rows" in result.stderr
    trainer.train_rows(rows[2000:])
    assert trainer.count_applied_rows() == len(rows)


@KNOWN_ISSUE
@pytest.mark.parametrize(("period_seconds", "direction"), [(7, -1), (60, 1)])
def test_reordered_or_periodic_rows_with_a_recomputed_field_are_learned_once(
    trainer, period_seconds, direction
):
    rows = [
        row | {"time": 1_711_944_000 + period_seconds * index} for index, row in enumerate(ROWS)
    ]
    trainer.train_rows(rows)
    changed_rows = [row | {"amount": row["amount"] + 1} for row in rows[::direction]]
    trainer.train_rows(changed_rows, check=False)
    check_row_count(trainer.count_applied_rows(), len(rows))


def make_sales(day, customer_count, has_ids):
    generator = random.Random(day)
    return [
        {
            "id": f"{day}-{index}" * has_ids,
            "customer": generator.randrange(customer_count),
            "country": "KE",
            "fraud": int(generator.random() < 0.1),
        }
        for index in range(2000)
    ]


@pytest.mark.parametrize(
    ("customer_count", "has_ids"),
    [(10_000, False), (300, True), pytest.param(300, False, marks=KNOWN_ISSUE)],
)
def test_only_new_sales_are_applied_after_an_edit_of_the_fields(
    trainer, start_cluster, tmp_path, customer_count, has_ids
):
    for day in range(3):
        trainer.train_rows(make_sales(day, customer_count, has_ids))
    model = export_edited_model(trainer.cluster, tmp_path / "export", '"terminal"', '"country"')
    trainer.cluster = start_cluster(model=model, servers=1)
    trainer.train_rows(make_sales(3, customer_count, has_ids))
    trainer.train_rows(make_sales(0, customer_count, has_ids), check=False)
    check_row_count(trainer.count_applied_rows(), 8000)


@pytest.mark.parametrize("email_count", [3000, pytest.param(2000, marks=KNOWN_ISSUE)])
def test_serial_ids_with_a_recomputed_field_are_learned_once(trainer, email_count):
    rows = [row | {"id": 1 + index, "email": index % email_count} for index, row in enumerate(ROWS)]
    trainer.train_rows(rows[:2000])
    trainer.train_rows([row | {"amount": row["amount"] + 1} for row in rows], check=False)
    check_row_count(trainer.count_applied_rows(), len(rows))


def test_a_list_of_new_lines_warns_of_rows_with_a_recomputed_field(trainer):
    trainer.train_rows(ROWS[:2500])
    rows = [row | {"amount": row["amount"] + index % 2} for index, row in enumerate(ROWS)]
    refusal = trainer.get_refusal_of_rows(rows[500:])
    assert re.search("train lines .* may include trained rows: .* other values in a field", refusal)


@KNOWN_ISSUE
def test_the_advised_lines_with_a_recomputed_field_are_learned_once(trainer):
    trainer.train_rows(ROWS[:2500])
    rows = ROWS[500:2400] + [row | {"amount": row["amount"] + 1} for row in ROWS[2400:]]
    advice = re.search(r"train lines (\d+) to (\d+) as", trainer.get_refusal_of_rows(rows))
    trainer.train_rows(rows[int(advice[1]) - 2 : int(advice[2]) - 1], check=False)
    check_row_count(trainer.count_applied_rows(), len(ROWS))


def test_the_refusal_of_a_recomputed_field_also_names_undone_lines(trainer):
    trainer.train_rows(ROWS[:2000])
    version = re.search(r"\d+", trainer.cluster.run_client("snapshot", "create").stdout)[0]
    trainer.train_rows(ROWS)
    trainer.cluster.run_client("rollback", to_version=version)
    changed_rows = [row | {"amount": row["amount"] + 1} for row in ROWS[500:1500]]
    assert "rollback" in trainer.get_refusal_of_rows(ROWS[:500] + changed_rows + ROWS[1500:])


@KNOWN_ISSUE
@pytest.mark.parametrize(
    ("old_rows", "new_rows"),
    [
        (ROWS[::2], ROWS),
        (make_sales(0, 3, has_ids=False), make_sales(0, 3, has_ids=False)),
        (UNTIMED_ROWS, [row | {"country": "KE"} for row in UNTIMED_ROWS]),
    ],
    ids=["filtered extract", "few distinct rows", "added column"],
)
def test_rows_without_sampled_keys_are_learned_once_after_an_edit(
    trainer, start_cluster, tmp_path, old_rows, new_rows
):
    trainer.train_rows(old_rows)
    model = export_edited_model(trainer.cluster, tmp_path / "export", '"terminal"', '"country"')
    trainer.cluster = start_cluster(model=model, servers=1)
    trainer.train_rows(new_rows, check=False)
    check_row_count(trainer.count_applied_rows(), len(new_rows))


class NewFileRefusedError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=NewFileRefusedError, reason="ids and timestamps are equal")
@pytest.mark.parametrize(
    "offsets",
    [range(0, 12_000, 12), random.Random(1).sample(range(10**7), 1000)],
    ids=["periodic times", "signup times"],
)
def test_new_events_with_recurring_ids_and_timestamps_are_applied(trainer, offsets):
    for seed in range(2):
        rows = [
            row | {"id": 1 + index, "time": 1_711_944_000 + offsets[index]}
            for index, row in enumerate(make_table(seed, len(offsets)))
        ]
        result = trainer.train_rows(rows, check=False)
        if "ids and timestamps of trained rows" in result.stderr:
            raise NewFileRefusedError
        assert result.returncode == 0, result.stderr


def test_a_resumed_run_does_not_relearn_rows_with_a_recomputed_field(trainer, tmp_path):
    def send_first_batch_only(body):
        sequence = json.loads(body).get("sequence")
        if sequence in (None, 0):
            path = "/v1/row-keys" if sequence is None else "/v1/train"
            return trainer.cluster.get_gateway().send_request(path, body)
        return Response(403, '{"error":{"code":"forbidden","message":""}}')

    path = write_table(tmp_path / "interrupted.csv", ROWS)
    with Duplicator(trainer.cluster) as proxy:
        proxy.send_batch = send_first_batch_only
        run_neurocut("train", path, label="fraud", url=proxy.url, check=False)
    assert trainer.count_applied_rows() == 100
    trainer.train_rows([row | {"amount": row["amount"] + 1} for row in ROWS[1000:]])
    assert "did not send lines 102 to 3001. Of those" in trainer.get_refusal(path)


def test_a_remainder_with_a_recomputed_field_is_refused(trainer):
    trainer.train_rows(ROWS[:1000])
    rows = [row | {"amount": row["amount"] + 1} for row in ROWS]
    assert "ids and timestamps" in trainer.get_refusal_of_rows(rows, producer_id="remainder:1")


def test_a_pandas_index_hides_no_window_after_an_edit(trainer, start_cluster, tmp_path):
    trainer.train_rows([{"": index} | row for index, row in enumerate(ROWS[:1500])])
    model = export_edited_model(trainer.cluster, tmp_path / "export", '"terminal"', '"country"')
    trainer.cluster = start_cluster(model=model, servers=1)
    rows = [{"": index} | row for index, row in enumerate(ROWS[500:])]
    assert "other [features]" in trainer.get_refusal_of_rows(rows)


def test_a_copy_of_periodic_times_is_no_id(trainer):
    for seed, period_seconds in enumerate([1, 1, 60, 60]):
        times = [1_711_944_000 + period_seconds * index for index in range(1000)]
        rows = zip(make_table(seed, len(times)), times, strict=True)
        trainer.train_rows([row | {"id": time + 3600, "time": time} for row, time in rows])


def test_shops_that_number_their_receipts_alike_are_applied(trainer):
    for shop_index in range(4):
        times = sorted(random.Random(shop_index).sample(range(10_000), 5000))
        rows = [
            row | {"id": 100_001 + index, "time": 1_711_944_000 + times[index]}
            for index, row in enumerate(make_table(shop_index, len(times)))
        ]
        trainer.train_rows(rows, step_rows=1000)


@KNOWN_ISSUE
def test_booleans_of_postgresql_are_learned_once_in_both_formats(trainer):
    rows = [row | {"is_settled": True, "time": ""} for row in ROWS[:200]]
    trainer.train_rows(
        [row | {"terminal": "ft"[row["terminal"]], "is_settled": "t"} for row in rows]
    )
    trainer.path = trainer.path.with_suffix(".jsonl")
    trainer.train_rows(rows, check=False)
    check_row_count(trainer.count_applied_rows(), len(rows))
