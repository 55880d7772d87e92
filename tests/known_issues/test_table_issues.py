"""Files that `draft` misreads, or that `train` refuses."""

import random

from harness.processes import run_neurocut
from harness.tables import make_table, write_table
from known_issue import check_promise, known_issue

pytestmark = known_issue


def draft_model(directory, rows):
    return run_neurocut("draft", write_table(directory / "draft.csv", rows), label="fraud").stdout


def test_version_after_a_short_series_from_minor_0_is_not_scored_as_an_old_one(
    start_cluster, tmp_path
):
    generator = random.Random(1)
    minors = [generator.randrange(6) for _ in range(10_000)]
    rows = [
        {"app": f"2.{minor}", "fraud": int(generator.random() < (0.7 if minor < 2 else 0.01))}
        for minor in minors
    ]
    cluster = start_cluster(draft_model(tmp_path, rows))
    cluster.run_client("train", tmp_path / "draft.csv", label="fraud")
    scores = cluster.get_gateway().score_rows([{"app": "2.1"}, {"app": "2.10"}])["scores"]
    assert scores[0] > 0.4
    check_promise(scores[1] < scores[0], f"2.1 and 2.10 have the scores {scores}")


def test_oldest_of_five_added_fields_may_be_backfilled(start_cluster, tmp_path):
    cluster = start_cluster()
    values = dict.fromkeys(["device", "region", "shop", "channel", "browser"], "x")
    for name in values:
        cluster.run_client("fields", "add", name, categorical=True)

    def train_rows(device, **options):
        rows = [row | values | {"device": device} for row in make_table(1, 300)]
        path = write_table(tmp_path / "rows.csv", rows)
        return cluster.run_client("train", path, label="fraud", id_column="id", **options)

    train_rows("")
    result = train_rows("d1", check=False)
    check_promise(result.returncode == 0, result.stderr)
