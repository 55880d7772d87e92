"""`neurocut evaluate` (docs/evaluate.md)."""

import json
import re
from html.parser import HTMLParser

import numpy as np
import pandas as pd
import pytest
from harness.backtest import list_default_steps, serve_with_delay
from harness.processes import get_error_output, run_neurocut
from harness.workload import PAYMENT_MODEL

START = 1_700_000_000
DAY = 86_400
FIELDS = ["customer", "terminal", "amount"]
OPTIONS = {"label": "fraud", "time_column": "time", "label_delay": "2d"}
GUARDS = """
[guards]
feed_burst_rows = 8
feed_interval_rows = 60
required_fields = ["terminal"]
"""


def make_payments(seed, row_count):
    """Twenty days in whole hours, so that times tie. Other terminals are attacked from day 8 on."""
    random = np.random.default_rng(seed)
    hours = np.sort(random.integers(20 * 24, size=row_count))
    terminals = random.integers(40, size=row_count)
    is_attacked = np.where(hours < 8 * 24, terminals < 2, terminals >= 30)
    return pd.DataFrame(
        {
            "time": START + 3600 * hours,
            "customer": random.integers(30, size=row_count),
            "terminal": [f"t{terminal}" for terminal in terminals],
            "amount": random.integers(1, 5, size=row_count) * 12.5,
            "fraud": (random.random(row_count) < np.where(is_attacked, 0.8, 0.02)).astype(int),
        }
    )


def write_payments(path, payments):
    payments.to_csv(path, index=False)
    return path


def evaluate_file(path, model, *arguments, **options):
    result = run_neurocut("evaluate", path, *arguments, model=model, json=True, **OPTIONS | options)
    return json.loads(result.stdout)


def compute_measures(events, max_false_positive_rate):
    """From the definitions, by comparing all pairs of rows."""
    scores, labels = events["score"].to_numpy(float), events["label"].to_numpy() == 1
    weights = events["weight"].to_numpy(float)
    positives, negatives = scores[labels], scores[~labels]
    positive_weights, negative_weights = weights[labels], weights[~labels]
    true_weights = (positives >= positives[:, None]) @ positive_weights
    false_weights = (negatives >= positives[:, None]) @ negative_weights
    is_allowed = false_weights / negative_weights.sum() <= max_false_positive_rate
    pair_orders = (np.sign(positives[:, None] - negatives) + 1) / 2
    bins = np.searchsorted([0.001, 0.003, 0.01, 0.03, 0.1, 0.2, 0.3, 0.5, 0.7, 0.9], scores)
    bin_errors = np.bincount(bins, weights * (scores - labels))
    precisions = true_weights / (true_weights + false_weights)
    return {
        "rows": len(scores),
        "positive_rows": len(positives),
        "log_loss": np.average(-np.log(np.where(labels, scores, 1 - scores)), weights=weights),
        "auc": np.average(pair_orders, weights=np.outer(positive_weights, negative_weights)),
        "average_precision": np.average(precisions, weights=positive_weights),
        "recall": np.average(is_allowed, weights=positive_weights),
        "threshold": positives[is_allowed].min() if is_allowed.any() else None,
        "mean_score": np.average(scores, weights=weights),
        "positive_rate": np.average(labels, weights=weights),
        "calibration_error": np.abs(bin_errors).sum() / weights.sum(),
    }


def test_measures_are_those_of_the_scores_that_a_cluster_serves(tmp_path, start_cluster):
    payments = make_payments(1, 4000)
    payments.loc[[5, 2100, 2101, 3999], "terminal"] = None
    payments["weight"] = np.where(payments.index < 1000, 1, payments.index % 4 / 2 + 0.5)
    path = write_payments(tmp_path / "payments.csv", payments)
    model = tmp_path / "guarded.toml"
    model.write_text(PAYMENT_MODEL + GUARDS)
    options = {"period": "5d", "false_positive_rate": 0.05, "weight_column": "weight"}
    report = evaluate_file(path, model, scores=tmp_path / "scores.csv", **options)

    gateway = start_cluster(model=model, servers=3).get_gateway()
    events = payments.rename(columns={"fraud": "label"})
    (result,) = report["models"]
    steps = list_default_steps(len(payments), result["max_step_rows"])
    events["score"] = serve_with_delay(gateway, payments[FIELDS], events, steps, 2 * DAY)
    scores = pd.read_csv(tmp_path / "scores.csv")
    np.testing.assert_array_equal(scores["score_1"].astype(np.float32), events["score"])
    assert scores["line"].tolist() == list(range(2, 4002))
    assert report["unscored_rows"] == events["score"].isna().sum() == 4

    events = events[["time", "label", "weight", "score"]].dropna()
    periods = [rows for _, rows in events.groupby((events["time"] // DAY - START // DAY) // 5)]
    expected_ranges = [events, events[events["time"] >= payments["time"][2000]], *periods]
    actual_ranges = [result["all_rows"], result["after_warmup"], *result["periods"]]
    for actual, rows in zip(actual_ranges, expected_ranges, strict=True):
        expected = compute_measures(rows, 0.05)
        assert {name: actual[name] for name in expected} == pytest.approx(expected, rel=1e-9)

    trained = start_cluster(model=model, servers=1)
    trained.run_client("train", path, label="fraud", weight_column="weight")
    assert trained.get_gateway().get_model_state() == gateway.get_model_state()


def test_score_depends_on_no_label_within_the_delay(tmp_path, payment_model):
    payments = make_payments(2, 600)
    changed = payments.copy()
    changed.loc[300, "fraud"] = 1 - changed["fraud"][300]
    scores = []
    for table in (payments, changed):
        path = write_payments(tmp_path / "payments.csv", table)
        evaluate_file(path, payment_model, scores=tmp_path / "scores.csv", step_rows=1)
        scores.append(pd.read_csv(tmp_path / "scores.csv")["score_1"])
    first_changed_row = (scores[0] != scores[1]).idxmax()
    assert first_changed_row == (payments["time"] > payments["time"][300] + 2 * DAY).idxmax()


def test_models_are_measured_on_the_same_rows(tmp_path, payment_model):
    payments = make_payments(3, 600)
    payments.loc[400, "terminal"] = None
    path = write_payments(tmp_path / "payments.csv", payments)
    guarded = tmp_path / "guarded.toml"
    guarded.write_text(PAYMENT_MODEL.replace('"customer", ', "") + GUARDS)
    first, second = evaluate_file(path, guarded, "--model", payment_model)["models"]
    assert first["all_rows"]["rows"] == 599
    assert [second] == evaluate_file(path, guarded)["models"]
    text = run_neurocut("evaluate", path, model=guarded, **OPTIONS).stdout
    assert "Warning: 1 rows lack" in text
    assert re.search(rf"All rows +1 +599 +\d+ +{second['all_rows']['log_loss']:.5f} ", text)


@pytest.mark.parametrize(
    ("label_delay", "warnings"),
    [("2d", []), ("12d", ["its first labels arrive"]), ("30d", ["it learned nothing, because"])],
)
def test_untrained_scores_after_the_warmup_get_a_warning(
    tmp_path, payment_model, label_delay, warnings
):
    path = write_payments(tmp_path / "payments.csv", make_payments(7, 600))
    options = OPTIONS | {"label_delay": label_delay}
    text = run_neurocut("evaluate", path, model=payment_model, **options).stdout
    assert re.findall(r"Warning: (\S+ \S+ \S+ \S+)", text) == warnings


def test_unsorted_times_are_refused_with_their_lines(tmp_path, payment_model):
    payments = make_payments(4, 300)
    payments.loc[[50, 200], "time"] = START - DAY
    path = write_payments(tmp_path / "payments.csv", payments)
    error = get_error_output("evaluate", path, model=payment_model, **OPTIONS)
    assert re.search("not in time order: line 51 has .* line 52 has 2023-11-13T22:13:20", error)
    assert "2 rows are earlier than the row before them: lines 52, 202." in error


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"label_delay": "7"}, "--label-delay must be an integer with s, m, h or d"),
        ({"period": "0d"}, "--period must not be 0"),
        ({"warmup": "30d"}, "--warmup 30d leaves no row"),
        ({"false_positive_rate": 5}, "--false-positive-rate must be between 0 and 1"),
        ({"time_column": "amount"}, 'line 2: column "amount"'),
        ({"html": "payments.csv"}, "would replace"),
        ({"html": "page", "scores": "./page"}, "would replace"),
        ({"scores": "absent/scores.csv"}, "cannot write absent/scores.csv"),
        ({"model": "runs.toml"}, "change the limit in the model's [guards]"),
        ({"model": "visits.toml"}, "line 2 exceeds max_visits_per_row"),
    ],
)
def test_invalid_use_is_refused(tmp_path, payment_model, monkeypatch, options, message):
    monkeypatch.chdir(tmp_path)
    path = write_payments(tmp_path / "payments.csv", make_payments(5, 300))
    (tmp_path / "runs.toml").write_text(PAYMENT_MODEL + "[guards]\nmax_negative_run = 3\n")
    (tmp_path / "visits.toml").write_text(PAYMENT_MODEL + "max_visits_per_row = 1\n")
    options = {"model": payment_model} | OPTIONS | options
    assert message in get_error_output("evaluate", path, **options)
    assert len(pd.read_csv(path)) == 300


class PageParser(HTMLParser):
    def __init__(self):
        super().__init__()
        self.tags, self.attribute_names, self.text = [], set(), ""

    def handle_starttag(self, tag, attrs):
        self.tags.append(tag)
        self.attribute_names |= {name for name, _ in attrs}

    def handle_data(self, data):
        self.text += data


@pytest.mark.parametrize("row_count", [20, 600])
def test_page_is_self_contained_and_shows_names_as_text(tmp_path, row_count):
    name = '<script src="x">&amp;\'<img onerror=y>'
    model = tmp_path / f"{name}.toml"
    model.write_text(PAYMENT_MODEL)
    path = write_payments(tmp_path / f"{name}.csv", make_payments(6, row_count))
    evaluate_file(path, model, html=tmp_path / "page.html")
    html = (tmp_path / "page.html").read_text()
    page = PageParser()
    page.feed(html)
    assert page.tags.count("svg") == 9
    assert not {"script", "img", "link"} & set(page.tags)
    assert not {"src", "href", "onerror"} & page.attribute_names
    assert f"Backtest of {path}" in page.text
    assert f"Model 1 is {model}." in page.text
    assert not re.search(r"url\(|[^a-z](nan|inf)[^a-z]", html)


def test_added_field_with_the_name_of_the_label_is_ignored(tmp_path):
    path = write_payments(tmp_path / "payments.csv", make_payments(1, 2000))
    model_path = tmp_path / "model.toml"
    model_text = PAYMENT_MODEL.replace(
        "categorical = [", 'added = ["fraud"]\ncategorical = ["fraud", '
    )
    assert model_text != PAYMENT_MODEL
    model_path.write_text(model_text)
    assert "AUC" in run_neurocut("evaluate", path, model=model_path, **OPTIONS).stdout


def make_quiet_payments(seed, row_count):
    payments = make_payments(seed, row_count)
    payments["fraud"] = (payments.index % 20 == 0).astype(int)
    return payments


@pytest.mark.parametrize("has_base_rate_bias", ["true", "false"])
def test_run_beyond_a_derived_limit_is_refused_as_by_a_cluster(
    tmp_path, start_cluster, has_base_rate_bias
):
    model = tmp_path / "model.toml"
    model.write_text(PAYMENT_MODEL + f"[training]\nbase_rate_bias = {has_base_rate_bias}\n")
    payments = make_quiet_payments(8, 8000)
    payments.loc[5001:5150, "fraud"] = 1  # With row 5000, one more than the derived limit.
    path = write_payments(tmp_path / "payments.csv", payments)
    cluster = start_cluster(model=model, servers=1)
    # A batch that is sent ahead could end the run while the refused one waits.
    options = {"keep_order": True, "max_rows_in_flight": 100, "url": cluster.get_gateway().url}
    train_error = get_error_output("train", path, label="fraud", **options)
    error = get_error_output("evaluate", path, model=model, **OPTIONS)
    for text in (train_error, error):
        assert (
            "5102 to 5201: with this batch the cluster would learn 151 positive rows in a row"
            in text
        )
    assert "change the limit in the model's [guards]" in error

    # The export has the limit from its first version on, also for rows within the label delay.
    cluster.run_client("export", tmp_path / "export")
    error = get_error_output(
        "evaluate", path, model=tmp_path / "export", **OPTIONS | {"label_delay": "30d"}
    )
    assert "limit is 150 consecutive positive rows" in error

    lifted_model = tmp_path / "lifted.toml"
    lifted_model.write_text(model.read_text() + "[guards]\nmax_positive_run = 0\n")
    assert evaluate_file(path, lifted_model)["models"][0]["all_rows"]["rows"] == 8000
    payments.loc[5150, "fraud"] = 0
    write_payments(path, payments)
    assert evaluate_file(path, model)["models"][0]["all_rows"]["rows"] == 8000
