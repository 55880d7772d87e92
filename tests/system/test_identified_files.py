"""A cluster on which 622ba7d2 trained files with ids and times (store_identified_files.py)."""

import json

from harness.cluster import Cluster
from harness.stored import extract_stored_files
from harness.tables import write_table
from test_train_once import Trainer


def test_stored_files_are_recognized_and_resume(tmp_path, manage_cluster):
    extract_stored_files("files/622ba7d2.tar.xz", tmp_path)
    cluster = manage_cluster(Cluster(tmp_path / "data"))
    cluster.start()
    trainer = Trainer(cluster, tmp_path)
    rows = json.loads((tmp_path / "rows.json").read_text())
    assert 450 < trainer.count_applied_rows() < len(rows)
    for name in "first.csv", "added.csv":
        assert "Skipped 200 rows" in trainer.train_file(tmp_path / name, no_id_column=True).stdout
    copy = write_table(tmp_path / "copy.jsonl", rows[:400])
    assert "Skipped 400 rows" in trainer.train_file(copy).stdout
    assert "1 from negative to positive" in trainer.get_refusal_of_rows(
        [next(row for row in rows[200:] if not row["fraud"]) | {"fraud": 1}]
    )
    # That release sent this file in its own order.
    trainer.train_file(tmp_path / "newest-first.csv", no_id_column=True)
    assert trainer.count_applied_rows() == len(rows)
    assert "Skipped 2000 rows" in trainer.train_file(tmp_path / "newest-first.csv").stdout
