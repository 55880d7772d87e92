"""Clusters on which earlier releases trained files (store_trained_files.py).

Those releases stored no ids, so `neurocut train` needs one statement about their rows.
"""

import json

import pytest
from harness.cluster import Cluster
from harness.stored import extract_stored_files
from harness.tables import make_table
from test_train_once import COLUMNS, Trainer


@pytest.fixture(params=["69dee94", "d6211c7", "d6211c7-resized", "e6a0ecc"])
def trainer(request, tmp_path, manage_cluster):
    extract_stored_files(f"files/{request.param}.tar.xz", tmp_path)
    cluster = manage_cluster(Cluster(tmp_path / "data"))
    cluster.start()
    return Trainer(cluster, tmp_path)


def make_day(date, row_count):
    return [row | {"time": f"{date} 12:00:00"} for row in make_table(date, row_count)]


def test_stored_files_are_not_learned_again_and_one_statement_suffices(
    trainer, start_cluster, tmp_path
):
    tables = json.loads((tmp_path / "tables.json").read_text())
    row_count = trainer.count_applied_rows()
    plain_rows = tables["plain"]
    other_ids = [row | {"id": f"new-{row['id']}"} for row in plain_rows]
    for rows in plain_rows, plain_rows[100:], tables["interrupted"], other_ids:
        for options in {}, COLUMNS:
            assert "an earlier release" in trainer.get_refusal_of_rows(rows, **options)

    grown_rows = tables["grown"] + make_day("2024-05-01", 50)
    assert (
        "Applied 20 rows" in trainer.train_rows(grown_rows[:320], assume="learned-rows=300").stdout
    )
    assert "lines 322 to 351 cannot be proven new" in trainer.get_refusal_of_rows(grown_rows)
    assert "Applied 30 rows" in trainer.train_rows(grown_rows, assume="learned-rows=320").stdout

    first_day, second_day, third_day = (make_day(f"2024-06-0{day}", 40) for day in (1, 2, 3))
    trainer.train_rows(plain_rows + first_day, **COLUMNS, assume="learned-until=2024-05-01")
    trainer.train_rows(first_day + second_day)
    assert trainer.count_applied_rows() == row_count + 50 + 80

    trainer.cluster.run_client("export", tmp_path / "export")
    trainer.cluster = start_cluster(model=tmp_path / "export", servers=1)
    assert "up to the time 2024-05-01T23:59:59" in trainer.get_refusal_of_rows(tables["named"])
    assert "Applied 40 rows" in trainer.train_rows(second_day + third_day).stdout


@pytest.mark.parametrize("trainer", ["e6a0ecc"], indirect=True)
def test_the_anchors_of_e6a0ecc_are_still_producers(trainer):
    metrics = trainer.cluster.get_gateway().send_request("/metrics").text
    assert "neurocut_producers 113\n" in metrics
