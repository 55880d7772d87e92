"""`neurocut train` does not relearn a row after its fields, or their values, have changed."""

import random
import re

import pytest
from harness.tables import RowsLearnedTwiceError, check_row_count, make_table
from harness.workload import PAYMENT_MODEL
from test_train_once import Trainer
from test_value_spellings import ValueMisreadError

ROWS = [
    row | {"time": 1_711_944_000 + 7 * index} for index, row in enumerate(make_table("rows", 3000))
]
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


def test_a_refusal_lists_no_rows_with_a_recomputed_field_as_new(trainer):
    trainer.train_rows(ROWS[:2500])
    rows = [row | {"amount": row["amount"] + index % 2} for index, row in enumerate(ROWS)]
    assert "cannot list them" in trainer.get_refusal_of_rows(rows[500:])


@KNOWN_ISSUE
def test_a_filtered_extract_is_learned_once_after_an_edit(trainer, start_cluster, tmp_path):
    trainer.train_rows(ROWS[::2])
    model = export_edited_model(trainer.cluster, tmp_path / "export", '"terminal"', '"country"')
    trainer.cluster = start_cluster(model=model, servers=1)
    trainer.train_rows(ROWS, check=False)
    check_row_count(trainer.count_applied_rows(), len(ROWS))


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


@pytest.mark.xfail(strict=True, raises=ValueMisreadError, reason="stored models distinguish them")
def test_booleans_of_postgresql_get_one_score_in_both_formats(trainer):
    reply = trainer.cluster.get_gateway().score_rows([{"terminal": "f"}, {"terminal": False}])
    if len(set(reply["logits"])) > 1:
        raise ValueMisreadError
