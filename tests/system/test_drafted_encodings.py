"""A drafted model scores as its file says, whatever the spelling, order and types of the values."""

import csv
import datetime
import json
import random
import statistics
import tomllib

import pytest
from harness.processes import run_neurocut
from harness.tables import write_table

TOKYO = datetime.timezone(datetime.timedelta(hours=9))


@pytest.fixture
def train_draft(start_cluster, tmp_path):
    def train(rows, draft_row_count=None):
        sample_path = write_table(tmp_path / "sample.csv", rows[:draft_row_count])
        model_path = tmp_path / "model.toml"
        model_path.write_text(run_neurocut("draft", sample_path, label="fraud").stdout)
        cluster = start_cluster(model=model_path, servers=1, replicas=1)
        cluster.run_client("train", write_table(tmp_path / "rows.csv", rows), label="fraud")
        return cluster

    return train


def compute_scores(cluster, rows):
    gateway = cluster.get_gateway()
    return [
        score
        for begin in range(0, len(rows), 1000)
        for score in gateway.score_rows(rows[begin : begin + 1000], timeout_ms=30_000)["scores"]
    ]


def test_null_is_refused_where_the_file_has_only_the_category_na(train_draft):
    rows = [
        {"device": ["NA", "ios", "web"][index % 3], "fraud": int(index % 3 == 0 and index % 5 == 0)}
        for index in range(1000)
    ]
    body = {"transactions": [{"device": None}]}
    response = train_draft(rows).get_gateway().send_until_decided("/v1/score", body)
    assert response.status_code == 400


def test_integer_ids_that_rarely_repeat_in_the_sample_are_learned(train_draft):
    generator = random.Random(1)
    terminals = [generator.randrange(3000) for _ in range(50_000)]
    rows = [
        {"terminal": terminal, "fraud": int(generator.random() < (0.9 * (terminal % 97 == 0)))}
        for terminal in terminals
    ]
    cluster = train_draft(rows, draft_row_count=1000)
    scores = compute_scores(cluster, [{"terminal": index} for index in range(0, 3000, 97)])
    assert statistics.median(scores) > 0.5


def test_evenly_spread_quantity_of_a_small_draft_is_learned(train_draft):
    generator = random.Random(2)
    ages = [generator.randrange(10_000) for _ in range(20_000)]
    rows = [
        {"age_days": age, "fraud": int(generator.random() < (0.03 if age < 1000 else 0.005))}
        for age in ages
    ]
    cluster = train_draft(rows, draft_row_count=3000)
    young_score, old_score = (
        statistics.fmean(compute_scores(cluster, [{"age_days": age} for age in group]))
        for group in (range(0, 1000, 5), range(2000, 10_000, 40))
    )
    assert young_score > 2 * old_score


def test_draft_of_few_cards_has_under_a_million_connected_inputs(tmp_path):
    generator = random.Random(1)
    rows = [
        {"card": f"c{generator.randrange(2500)}", "fraud": int(generator.random() < 0.02)}
        for _ in range(6000)
    ]
    path = write_table(tmp_path / "rows.csv", rows)
    model = tomllib.loads(run_neurocut("draft", path, label="fraud").stdout)
    assert model["network"]["neurons"] - model["features"]["linear_inputs"] < 1_000_000


@pytest.mark.parametrize(("name", "is_version"), [("appVersion", True), ("conversion", False)])
def test_name_tells_a_version_from_tenths(train_draft, name, is_version):
    generator = random.Random(1)
    minors = [generator.randrange(6) for _ in range(10_000)]
    rows = [
        {name: f"2.{minor}", "fraud": int(generator.random() < (0.7 if minor < 2 else 0.01))}
        for minor in minors
    ]
    scores = compute_scores(train_draft(rows), [{name: "2.1"}, {name: "2.10"}])
    assert scores[0] > 0.4
    assert scores[1] < scores[0] / 2 if is_version else scores[1] == scores[0]


@pytest.mark.parametrize("minor_count", [10, 12])
def test_version_after_a_series_from_minor_0_is_not_scored_as_an_old_one(train_draft, minor_count):
    generator = random.Random(1)
    minors = [generator.randrange(minor_count) for _ in range(10_000)]
    rows = [
        {"app": f"2.{minor}", "fraud": int(generator.random() < (0.7 if minor < 2 else 0.01))}
        for minor in minors
    ]
    # The Python client, JavaScript and Go write the number 2.0 as 2.
    values = ["2.1", "2.10", "2.0", 2]
    scores = compute_scores(train_draft(rows), [{"app": value} for value in values])
    assert scores[0] > 0.4
    assert scores[1] < scores[0] / 2
    assert scores[2] == scores[3] > 0.4


TENTHS = [f"2.{minor}" for minor in range(1, 10)]


@pytest.mark.parametrize(
    ("name", "values", "key"),
    [
        ("app_version", ["2", *TENTHS], "versions"),
        ("osVer", [f"{major}.{minor}" for major in range(1, 5) for minor in range(10)], "versions"),
        ("VERSION", [f"0.{minor}" for minor in range(1, 10)], "versions"),
        ("version_number", ["2.1", "2.5", "2.12", "120.0"], "versions"),
        ("app_version", ["unknown", *TENTHS], "versions"),
        ("app_version", ["unknown", *TENTHS * 20], "versions"),
        ("app_version", ["-1", *TENTHS], "versions"),
        ("version_of_app", ["unknown", *TENTHS], "versions"),
        ("version_risk", [f"{index / 100:.2f}" for index in range(100)], "numeric"),
        ("days_since_version", [f"{index / 7:.2f}" for index in range(1500)], "numeric"),
        ("driver", ["2", *TENTHS], "numeric"),
    ],
)
def test_name_decides_for_versions_of_any_form(tmp_path, name, values, key):
    generator = random.Random(1)
    lines = [f"{generator.choice(values)},{int(generator.random() < 0.1)}" for _ in range(10_000)]
    path = tmp_path / "history.csv"
    path.write_text("\n".join([f"{name},fraud", *lines, ""]))
    features = tomllib.loads(run_neurocut("draft", path, label="fraud").stdout)["features"]
    assert features[key] == [name]


def test_version_field_does_not_merge_none_with_a_missing_value(train_draft, tmp_path):
    rows = [{"app_version": f"2.{7 + n % 3}", "fraud": int(n % 20 == 0)} for n in range(1000)]
    cluster = train_draft(rows)
    assert cluster.get_gateway().fetch_json("/v1/model")["features"]["versions"] == ["app_version"]
    later_rows = [{"app_version": "None" if n % 2 else None, "fraud": n % 2} for n in range(200)]
    path = write_table(tmp_path / "later.jsonl", later_rows)
    result = cluster.run_client("train", path, label="fraud", assume="new", check=False)
    assert "different label rates" in result.stderr


def test_a_new_version_is_not_scored_as_the_oldest(train_draft):
    generator = random.Random(1)
    rows = []
    for _ in range(10_000):
        version = generator.choices(["2.7", "2.8", "2.9"], [3, 30, 67])[0]
        is_fraud = generator.random() < (0.7 if version == "2.7" else 0.01)
        rows.append({"version": version, "fraud": int(is_fraud)})
    scores = compute_scores(train_draft(rows), [{"version": "2.7"}, {"version": "2.10"}])
    assert scores[0] > 0.5
    assert scores[1] < 0.1


def test_spellings_of_a_multiplier_get_one_score(train_draft):
    generator = random.Random(1)
    multipliers = generator.choices([1.0] * 4 + [1.1, 1.2, 1.3, 1.4, 1.5], k=10_000)
    rows = [
        {"surge": value, "fraud": int(generator.random() < 0.002 + (value - 1) ** 2)}
        for value in multipliers
    ]
    # The JSON libraries of JavaScript and Go write 1.0 as 1.
    scores = compute_scores(train_draft(rows), [{"surge": 1.0}, {"surge": 1}])
    assert scores[0] == scores[1] < 0.01


def test_spellings_of_one_instant_get_one_score(train_draft):
    generator = random.Random(1)
    start = datetime.datetime(2024, 3, 1, tzinfo=TOKYO)
    rows = []
    for _ in range(10_000):
        time = start + datetime.timedelta(seconds=generator.randrange(28 * 86_400))
        is_fraud = generator.random() < (0.3 if time.hour == 2 else 0.005)
        rows.append({"time": time.isoformat(), "fraud": int(is_fraud)})
    spellings = ["2024-04-01T02:30:00+09:00", "2024-03-31T17:30:00Z", 1711906200]
    (score,) = set(compute_scores(train_draft(rows), [{"time": time} for time in spellings]))
    assert score > 0.15


def test_a_daily_pattern_is_learned_from_rows_in_time_order(train_draft):
    generator = random.Random(1)
    rows = []
    for index in range(9 * 20_000):
        time = datetime.datetime(2024, 1, 1) + datetime.timedelta(days=index / 20_000)
        is_fraud = generator.random() < (0.05 if time.hour < 6 else 0.003)
        row = {"time": time.isoformat(timespec="seconds"), "shop": f"s{generator.randrange(20)}"}
        amount = round(generator.lognormvariate(3, 1), 2)
        rows.append(row | {"amount": amount, "fraud": int(is_fraud)})
    next_night = [
        {name: row[name] for name in ("time", "shop", "amount")} for row in rows[160_000:165_000]
    ]
    scores = compute_scores(train_draft(rows[:160_000]), next_night)
    assert statistics.fmean(scores) == pytest.approx(0.05, rel=0.3)


def test_an_attack_on_one_day_is_no_daily_pattern(tmp_path):
    generator = random.Random(2)
    rows = []
    for index in range(14 * 10_000):
        time = datetime.datetime(2024, 3, 21) + datetime.timedelta(days=index / 10_000)
        terminal = generator.randrange(200)
        is_attack = (time.day, time.hour // 2) in ((22, 8), (29, 5))
        is_fraud = generator.random() < (0.3 if is_attack else 0.09 if terminal < 10 else 0.003)
        row = {"time": time.isoformat(timespec="seconds"), "terminal": f"t{terminal}"}
        rows.append(row | {"fraud": int(is_fraud)})
    sample_path = write_table(tmp_path / "sample.csv", rows[:30_000])
    model_path = tmp_path / "model.toml"
    model_path.write_text(run_neurocut("draft", sample_path, label="fraud").stdout)
    options = {"label": "fraud", "time_column": "time", "label_delay": "1d", "json": True}
    path = write_table(tmp_path / "rows.csv", rows)
    report = json.loads(run_neurocut("evaluate", path, model=model_path, **options).stdout)
    assert report["models"][0]["after_warmup"]["recall"] > 0.08


def test_unseen_cards_do_not_inherit_the_scores_of_compromised_ones(train_draft):
    generator = random.Random(2)
    rows = []
    for _ in range(50_000):
        card = generator.randrange(5000)
        is_fraud = generator.random() < (0.8 if card < 100 else 0.003)
        rows.append({"card": f"c{card}", "fraud": int(is_fraud)})
    cluster = train_draft(rows)
    known_scores = compute_scores(cluster, [{"card": f"c{card}"} for card in range(100)])
    assert statistics.median(known_scores) > 0.5
    assert max(compute_scores(cluster, [{"card": f"new{index}"} for index in range(50_000)])) < 0.5


def test_an_absent_field_is_the_first_reason_of_the_score_that_it_causes(train_draft, tmp_path):
    generator = random.Random(1)
    rows = []
    for index in range(20_000):
        browser = "" if index % 50 == 0 else generator.choice(["chrome", "safari"])
        is_fraud = generator.random() < (0.005 if browser else 0.7)
        rows.append({"shop": f"s{index % 49}", "browser": browser, "fraud": int(is_fraud)})
    cluster = train_draft(rows)
    output = cluster.run_client("score", write_table(tmp_path / "new.csv", rows[::50]), explain=1)
    assert {row["reason_1"] for row in csv.DictReader(output.stdout.splitlines())} == {"browser"}


def test_a_backtest_reads_exact_times_and_refuses_coarse_ones(tmp_path):
    def run_backtest(round_time, **options):
        times = [str(1_709_990_000 + 100 * index) for index in range(2000)]
        times[100] = round_time
        lines = [
            f'{{"time": {time}, "shop": "s{index % 9}", "fraud": {int(index % 7 == 0)}}}\n'
            for index, time in enumerate(times)
        ]
        path = tmp_path / "rows.jsonl"
        path.write_text("".join(lines))
        options |= {"label": "fraud", "time_column": "time", "label_delay": "1h", "json": True}
        return run_neurocut("evaluate", path, model=tmp_path / "model.toml", **options)

    def count_learned_rows(result):
        return json.loads(result.stdout)["models"][0]["learned_rows"]

    model_text = (
        '[features]\ncategorical = ["shop"]\n[network]\nneurons = 1000\nlayer_shares = [1]\n'
    )
    (tmp_path / "model.toml").write_text(model_text)
    expected_count = count_learned_rows(run_backtest("1710000000"))
    assert expected_count > 1500
    assert count_learned_rows(run_backtest("1.71E9")) == expected_count
    assert count_learned_rows(run_backtest("1.71e+09", exact_times=True)) == expected_count
    error = run_backtest("1.71e+09", check=False).stderr
    assert "line 101" in error
    assert "--exact-times" in error
