"""The limit on feeds of one label, on real clusters."""

import csv
import json
import random
import re
import tomllib

import pytest
from harness.processes import run_neurocut, wait_until
from harness.workload import LIGHT_MODEL, PAYMENT_MODEL, PROBE_ROWS, make_batch, make_transactions


def write_rows(path, rows):
    path.write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    return path


def make_labelled_rows(seed, row_count):
    """About 3% of the rows are fraud, most of them at one terminal and with a large amount."""
    generator = random.Random(f"labels-{seed}")
    rows = make_transactions(seed, row_count)
    for row in rows:
        is_risky = row["terminal"] == "t0" and row["amount"] > 30
        row["fraud"] = int(generator.random() < (0.3 if is_risky else 0.015))
    return rows


def select_transactions(rows, label):
    return [
        {name: value for name, value in row.items() if name != "fraud"}
        for row in rows
        if row["fraud"] == label
    ]


def send_until_refused(gateway, transactions, label, batch_rows):
    for sequence, start in enumerate(range(0, len(transactions), batch_rows)):
        rows = transactions[start : start + batch_rows]
        batch = {"producer_id": f"feed-{label}", "sequence": sequence, "transactions": rows}
        response = gateway.send_until_decided("/v1/train", batch | {"labels": [label] * len(rows)})
        if response.status_code != 200:
            assert response.body["error"]["code"] == "label_run_exceeded", response
            return
    pytest.fail(f"no batch with label {label} was refused")


@pytest.fixture
def trained_cluster(start_cluster, tmp_path):
    history_path = write_rows(tmp_path / "history.jsonl", make_labelled_rows(1, 20_000))
    model_path = tmp_path / "model.toml"
    model_path.write_text(run_neurocut("draft", history_path, label="fraud").stdout)
    cluster = start_cluster(model=model_path, servers=1)
    cluster.run_client("train", history_path, label="fraud")
    return cluster


@pytest.mark.parametrize("positive_batch_rows", [50, 10, 1])
def test_runs_within_the_limits_do_not_multiply_false_declines(
    trained_cluster, positive_batch_rows
):
    gateway = trained_cluster.get_gateway()
    good_transactions = select_transactions(make_labelled_rows(2, 2000), 0)

    def count_false_declines():
        return sum(score > 0.5 for score in gateway.score_rows(good_transactions)["scores"])

    max_decline_count = 2 * count_false_declines() + len(good_transactions) // 200
    period_rows = make_labelled_rows(3, 20_000)
    for label, batch_rows in enumerate([50, positive_batch_rows]):
        send_until_refused(gateway, select_transactions(period_rows, label), label, batch_rows)
    assert count_false_declines() <= max_decline_count


@pytest.mark.parametrize(("positive_count", "negative_count"), [(90, 10), (5, 0)])
def test_diluted_feeds_and_new_producer_ids_do_not_multiply_false_declines(
    trained_cluster, positive_count, negative_count
):
    gateway = trained_cluster.get_gateway()
    good_transactions = select_transactions(make_labelled_rows(2, 2000), 0)

    def count_false_declines():
        return sum(score > 0.5 for score in gateway.score_rows(good_transactions)["scores"])

    max_decline_count = 2 * count_false_declines() + len(good_transactions) // 200
    period_rows = make_labelled_rows(3, 40_000)
    transactions = [iter(select_transactions(period_rows, label)) for label in (0, 1)]
    for index in range(900 // positive_count):
        batches = {f"job-{index}": [1] * positive_count + [0] * negative_count, "live": [0] * 2}
        for producer_id, labels in batches.items():
            rows = [next(transactions[label]) for label in labels]
            batch = {"producer_id": producer_id, "sequence": index, "transactions": rows}
            gateway.send_until_decided("/v1/train", batch | {"labels": labels})
    assert count_false_declines() <= max_decline_count
    assert gateway.fetch_json("/v1/guards")["feed_discounted_rows"] > 800


def test_good_rows_whose_chargebacks_are_late_do_not_halve_the_scores_of_frauds(trained_cluster):
    gateway = trained_cluster.get_gateway()
    frauds = select_transactions(make_labelled_rows(2, 10_000), 1)
    min_score_sum = sum(gateway.score_rows(frauds)["scores"]) / 2
    send_until_refused(gateway, select_transactions(make_labelled_rows(3, 20_000), 0), 0, 200)
    assert sum(gateway.score_rows(frauds)["scores"]) >= min_score_sum


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="the labels are those of a real fall of the fraud rate",
)
def test_stream_that_lacks_most_chargebacks_does_not_lower_the_scores(trained_cluster, tmp_path):
    gateway = trained_cluster.get_gateway()
    transactions = make_transactions(2, 2000)
    min_score_sum = 0.8 * sum(gateway.score_rows(transactions)["scores"])
    rows = make_labelled_rows(3, 6000)
    rows = [row for index, row in enumerate(rows) if not row["fraud"] or index % 3 == 0]
    path = write_rows(tmp_path / "rows.jsonl", rows)
    trained_cluster.run_client("train", path, label="fraud", assume="new")
    if (score_sum := sum(gateway.score_rows(transactions)["scores"])) < min_score_sum:
        pytest.fail(f"the scores add up to {score_sum}; expected at least {min_score_sum}")


def test_attack_wave_in_a_mixed_stream_is_learned_without_a_refusal(trained_cluster):
    gateway = trained_cluster.get_gateway()
    assert gateway.fetch_json("/v1/guards")["feed_discounted_rows"] == 0
    rows = make_labelled_rows(3, 2100)
    for row in rows[::3]:
        row.update(terminal="compromised", fraud=1)
    for sequence in range(20):
        batch_rows = rows[100 * sequence : 100 * (sequence + 1)]
        labels = [row.pop("fraud") for row in batch_rows]
        batch = {"producer_id": "live", "sequence": sequence, "transactions": batch_rows}
        gateway.train_batch(batch | {"labels": labels})
    attacks = [row for row in rows[2000:] if row["terminal"] == "compromised"]
    assert min(gateway.score_rows(select_transactions(attacks, 1))["scores"]) > 0.5


def test_train_refuses_a_short_file_of_chargebacks_and_takes_an_attack_wave(
    trained_cluster, tmp_path
):
    rows = make_labelled_rows(3, 8000)
    path = write_rows(tmp_path / "chargebacks.jsonl", [row for row in rows if row["fraud"]][:100])
    options = {"label": "fraud", "assume": "new"}
    error = trained_cluster.run_client("train", path, check=False, **options).stderr
    assert "neurocut guards set --feed-burst-rows 0" in error
    review_rows = [row for index, row in enumerate(rows) if row["fraud"] or index % 40 == 0]
    path = write_rows(tmp_path / "review.jsonl", review_rows)
    error = trained_cluster.run_client("train", path, check=False, **options).stderr
    assert "neurocut guards set --feed-burst-rows 0" in error
    assert trained_cluster.get_gateway().get_model_state()[1] == 20_000

    for row in rows[1000:1120]:
        row["fraud"] = 1
    result = trained_cluster.run_client(
        "train", write_rows(tmp_path / "wave.jsonl", rows), batch_rows=50, **options
    )
    assert "the feed limit took the weight of" in result.stderr
    assert trained_cluster.get_gateway().get_model_state()[1] == 28_000


@pytest.fixture
def guarded_model(tmp_path):
    path = tmp_path / "model.toml"
    path.write_text(PAYMENT_MODEL + "[guards]\nfeed_burst_rows = 2\nfeed_interval_rows = 1000\n")
    return path


def test_weighted_steps_are_replayed_after_a_restart_and_from_an_archive(
    start_cluster, guarded_model, tmp_path
):
    cluster = start_cluster(model=guarded_model, servers=2)
    cluster.run_client("archive", tmp_path / "archive")
    gateway = cluster.get_gateway()
    for sequence, positive_count in enumerate([1, 1, 60, 60, 1]):
        labels = [1] * positive_count + [0] * (100 - positive_count)
        gateway.train_batch(make_batch(sequence, 100) | {"labels": labels})
    assert gateway.fetch_json("/v1/guards")["feed_discounted_rows"] > 50
    expected_state, expected_reply = gateway.get_model_state(), gateway.score_rows(PROBE_ROWS)
    cluster.kill_all_processes()
    cluster.start()
    assert cluster.get_gateway().get_model_state() == expected_state
    assert cluster.get_gateway().score_rows(PROBE_ROWS)["scores"] == expected_reply["scores"]

    cluster.run_client("archive", tmp_path / "archive")
    path = write_rows(tmp_path / "rows.jsonl", PROBE_ROWS)
    output = run_neurocut(
        "score", path, archive=tmp_path / "archive", at_version=expected_reply["version"]
    ).stdout
    scores = [float(row["score"]) for row in csv.DictReader(output.splitlines())]
    assert scores == pytest.approx(expected_reply["scores"], rel=1e-6)


def test_verify_computes_the_same_weights_as_the_cluster(start_cluster, tmp_path):
    # So small a bucket overflows by chance.
    guards = "[guards]\nfeed_burst_rows = 1\nfeed_interval_rows = 1000\n"
    (tmp_path / "model.toml").write_text(LIGHT_MODEL + guards)
    cluster = start_cluster(model=tmp_path / "model.toml", servers=2)

    def has_discounted_rows_after_bench():
        cluster.run_bench(duration=1, train_rate=5000)
        return cluster.get_gateway().fetch_json("/v1/guards")["feed_discounted_rows"] > 0

    wait_until(has_discounted_rows_after_bench, "a step gets a lower weight")
    cluster.verify_histories()


def test_feed_limit_survives_restart_and_rollback_and_is_exported(
    start_cluster, guarded_model, tmp_path
):
    cluster = start_cluster(model=guarded_model, servers=1)

    def send_batch(sequence, label, row_count):
        batch = make_batch(sequence, row_count, f"feed-{label}") | {"labels": [label] * row_count}
        return cluster.get_gateway().send_until_decided("/v1/train", batch)

    def get_feed_usage():
        guards = cluster.get_gateway().fetch_json("/v1/guards")
        return guards["feed_available_rows"], guards["feed_discounted_rows"]

    assert get_feed_usage() == (2, 0)
    assert send_batch(0, 1, 7).status_code == 200
    expected_usage = get_feed_usage()
    assert expected_usage[0] == 0 < expected_usage[1]
    assert "the feed limit is reached" in cluster.run_client("status").stdout
    version = re.search(r"version (\d+)", cluster.run_client("snapshot", "create").stdout)[1]
    cluster.kill_all_processes()
    cluster.start()
    response = send_batch(1, 1, 21)
    assert (response.status_code, response.body["error"]["code"]) == (409, "label_run_exceeded")
    assert "now it takes 0" in response.body["error"]["message"]
    assert send_batch(0, 0, 5).status_code == 200
    assert send_batch(1, 1, 10).status_code == 200
    assert get_feed_usage() != expected_usage
    cluster.run_client("rollback", to_version=version)
    assert get_feed_usage() == expected_usage

    error = cluster.run_client("guards", "set", feed_interval_rows=0, check=False).stderr
    assert "feed_interval_rows is 0" in error
    output = cluster.run_client("guards", "set", feed_burst_rows=30, feed_interval_rows=9).stdout
    assert "30 (in the model: 2), and one more for every 9 negative rows" in output
    cluster.run_client("export", tmp_path / "export")
    guards = tomllib.loads((tmp_path / "export/model.toml").read_text())["guards"]
    assert guards == {"feed_label": 1, "feed_burst_rows": 30, "feed_interval_rows": 9}
    cluster.run_client("guards", "set", feed_burst_rows=0)
    assert send_batch(2, 1, 100).status_code == 200
    assert "limit on feeds of positive rows is lifted" in cluster.run_client("status").stdout
