"""Files that `draft` misreads, or that `train` refuses."""

import random
import statistics
import tomllib

from harness.processes import run_neurocut
from harness.tables import make_table, write_table
from known_issue import check_promise, known_issue

pytestmark = known_issue


def draft_model(directory, rows):
    return run_neurocut("draft", write_table(directory / "draft.csv", rows), label="fraud").stdout


def test_version_after_a_series_from_minor_0_is_not_scored_as_an_old_one(start_cluster, tmp_path):
    generator = random.Random(1)
    minors = [generator.randrange(10) for _ in range(10_000)]
    rows = [
        {"version": f"2.{minor}", "fraud": int(generator.random() < (0.7 if minor < 2 else 0.01))}
        for minor in minors
    ]
    cluster = start_cluster(draft_model(tmp_path, rows))
    cluster.run_client("train", tmp_path / "draft.csv", label="fraud")
    scores = cluster.get_gateway().score_rows([{"version": "2.1"}, {"version": "2.10"}])["scores"]
    assert scores[0] > 0.4
    check_promise(scores[1] < scores[0], f"2.1 and 2.10 have the scores {scores}")


def test_evenly_spread_quantity_of_a_small_draft_is_learned(start_cluster, tmp_path):
    generator = random.Random(2)
    ages = [generator.randrange(10_000) for _ in range(20_000)]
    rows = [
        {"age_days": age, "fraud": int(generator.random() < (0.03 if age < 1000 else 0.005))}
        for age in ages
    ]
    cluster = start_cluster(draft_model(tmp_path, rows[:3000]))
    cluster.run_client("train", write_table(tmp_path / "rows.csv", rows), label="fraud")
    gateway = cluster.get_gateway()
    young_score, old_score = (
        statistics.fmean(gateway.score_rows([{"age_days": age} for age in group])["scores"])
        for group in (range(0, 1000, 5), range(2000, 10_000, 40))
    )
    check_promise(young_score > 2 * old_score, f"the mean scores are {young_score}, {old_score}")


def test_draft_of_few_cards_has_under_a_million_connected_inputs(tmp_path):
    generator = random.Random(1)
    rows = [
        {"card": f"c{generator.randrange(2500)}", "fraud": int(generator.random() < 0.02)}
        for _ in range(6000)
    ]
    model = tomllib.loads(draft_model(tmp_path, rows))
    input_count = model["network"]["neurons"] - model["features"]["linear_inputs"]
    check_promise(input_count < 1_000_000, f"the model has {input_count} connected inputs")


def test_older_added_field_may_be_backfilled(start_cluster, tmp_path):
    cluster = start_cluster()
    for name in ("device", "region"):
        cluster.run_client("fields", "add", name, categorical=True)

    def train_rows(device, **options):
        rows = [row | {"device": device, "region": "r1"} for row in make_table(1, 300)]
        path = write_table(tmp_path / "rows.csv", rows)
        return cluster.run_client("train", path, label="fraud", id_column="id", **options)

    train_rows("")
    result = train_rows("d1", check=False)
    check_promise(result.returncode == 0, result.stderr)
