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
    for file_rows in rows[:10] + rows[2000:], rows[10:], rows[:1000:-1]:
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


def test_shops_that_number_their_receipts_alike_are_applied(trainer):
    for shop_index in range(4):
        times = sorted(random.Random(shop_index).sample(range(10_000), 5000))
        rows = [
            row | {"id": 100_001 + index, "time": 1_711_944_000 + times[index]}
            for index, row in enumerate(make_table(shop_index, len(times)))
        ]
        trainer.train_rows(rows, step_rows=1000)


def test_booleans_of_postgresql_are_learned_once_in_both_formats(trainer):
    rows = [row | {"is_settled": True} for row in ROWS[:200]]
    trainer.train_rows(
        [row | {"terminal": "ft"[row["terminal"]], "is_settled": "t"} for row in rows]
    )
    trainer.path = trainer.path.with_suffix(".jsonl")
    trainer.train_rows(rows)
    assert trainer.count_applied_rows() == len(rows)


@pytest.mark.xfail(strict=True, raises=ValueMisreadError, reason="stored models distinguish them")
def test_booleans_of_postgresql_get_one_score_in_both_formats(trainer):
    reply = trainer.cluster.get_gateway().score_rows([{"terminal": "f"}, {"terminal": False}])
    if len(set(reply["logits"])) > 1:
        raise ValueMisreadError
