"""The limit on feeds of one label, on real clusters: which rows it refuses, and its state."""

import json
import random
import re
import tomllib

import pytest
from harness.processes import run_neurocut
from harness.workload import PAYMENT_MODEL, make_batch, make_transactions
from neurocut import Client, NeurocutError, Producer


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


def send_until_refused(gateway, transactions, label, batch_rows, has_ranges=False):
    for sequence, start in enumerate(range(0, len(transactions), batch_rows)):
        rows = transactions[start : start + batch_rows]
        batch = {"producer_id": f"feed-{label}", "sequence": sequence, "transactions": rows}
        if has_ranges:
            batch["last_sequence"] = sequence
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


@pytest.mark.parametrize("has_ranges", [False, True])
@pytest.mark.parametrize(("positive_count", "negative_count"), [(90, 10), (5, 0)])
def test_diluted_feeds_and_new_producer_ids_do_not_multiply_false_declines(
    trained_cluster, positive_count, negative_count, has_ranges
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
            if has_ranges:
                batch["last_sequence"] = index
            gateway.send_until_decided("/v1/train", batch | {"labels": labels})
    assert count_false_declines() <= max_decline_count
    assert gateway.get_model_state()[1] < 20_000 + 2 * 900 // positive_count + 100


@pytest.mark.parametrize("has_ranges", [False, True])
def test_batches_of_five_chargebacks_and_two_good_rows_are_stopped(trained_cluster, has_ranges):
    gateway = trained_cluster.get_gateway()
    period_rows = make_labelled_rows(3, 20_000)
    transactions = [iter(select_transactions(period_rows, label)) for label in (0, 1)]
    labels = [1] * 5 + [0] * 2
    for sequence in range(60):
        rows = [next(transactions[label]) for label in labels]
        batch = {"producer_id": "job", "sequence": sequence, "transactions": rows, "labels": labels}
        if has_ranges:
            batch["last_sequence"] = sequence
        response = gateway.send_until_decided("/v1/train", batch)
    assert response.body["error"]["code"] == "label_run_exceeded"
    assert gateway.get_model_state()[1] <= 20_000 + 7 * len(labels)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="until the refusal, the labels are those of a real fall of the fraud rate",
)
def test_good_rows_whose_chargebacks_are_late_do_not_halve_the_scores_of_frauds(trained_cluster):
    gateway = trained_cluster.get_gateway()
    frauds = select_transactions(make_labelled_rows(2, 10_000), 1)
    min_score_sum = sum(gateway.score_rows(frauds)["scores"]) / 2
    send_until_refused(gateway, select_transactions(make_labelled_rows(3, 20_000), 0), 0, 200)
    if (score_sum := sum(gateway.score_rows(frauds)["scores"])) < min_score_sum:
        pytest.fail(f"the scores add up to {score_sum}; expected at least {min_score_sum}")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="the labels are those of a real rise of the fraud rate",
)
def test_backlog_among_mostly_good_rows_does_not_multiply_false_declines(trained_cluster):
    gateway = trained_cluster.get_gateway()
    good_transactions = select_transactions(make_labelled_rows(2, 2000), 0)
    period_rows = make_labelled_rows(3, 20_000)
    transactions = [iter(select_transactions(period_rows, label)) for label in (0, 1)]
    labels = [1] * 20 + [0] * 80
    for sequence in range(20):
        rows = [next(transactions[label]) for label in labels]
        batch = {"producer_id": "job", "sequence": sequence, "transactions": rows}
        gateway.send_until_decided("/v1/train", batch | {"labels": labels})
    decline_count = sum(score > 0.5 for score in gateway.score_rows(good_transactions)["scores"])
    if decline_count > len(good_transactions) // 200:
        pytest.fail(f"{decline_count} of {len(good_transactions)} good rows score over 0.5")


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
    wave_path = write_rows(tmp_path / "wave.jsonl", rows)
    trained_cluster.run_client("train", wave_path, batch_rows=50, **options)
    assert trained_cluster.get_gateway().get_model_state()[1] == 28_000


def test_declared_rows_are_learned_through_train_and_python(trained_cluster, tmp_path):
    rows = make_labelled_rows(3, 8000)
    gateway = trained_cluster.get_gateway()
    for label, row_count in (0, 3000), (1, 200):
        file_rows = [row for row in rows if row["fraud"] == label][:row_count]
        arguments = "train", write_rows(tmp_path / f"{label}.jsonl", file_rows), "--assume=new"
        error = trained_cluster.run_client(*arguments, label="fraud", check=False).stderr
        assert "pass --assume complete" in error
        trained_cluster.run_client(*arguments, label="fraud", assume="complete")
    with Client(gateway.url) as client:
        producer = Producer(client, "wave")
        transactions = make_transactions(4, 200)
        with pytest.raises(NeurocutError, match='"complete": true'):
            producer.send_batch(transactions, [1] * 200)
        producer.send_batch(transactions, [1] * 200, complete=True)
    assert gateway.get_model_state()[1] == 23_400


def make_terminal_rows(generator, row_count):
    """About 1.3% of the rows are fraud, most of them at 10 terminals."""
    terminals = (generator.randrange(500) for _ in range(row_count))
    return [
        {
            "terminal": f"t{terminal}",
            "channel": generator.choice(["web", "app", "shop"]),
            "amount": round(generator.lognormvariate(3.5, 1), 2),
            "fraud": int(generator.random() < (0.5 if terminal < 10 else 0.003)),
        }
        for terminal in terminals
    ]


@pytest.mark.parametrize("change", ["restart", "resize", "restore"])
def test_stream_without_chargebacks_stops_while_most_frauds_are_still_caught(
    start_cluster, tmp_path, change
):
    generator = random.Random(1)
    history_path = write_rows(tmp_path / "history.jsonl", make_terminal_rows(generator, 100_000))
    (tmp_path / "model.toml").write_text(run_neurocut("draft", history_path, label="fraud").stdout)
    cluster = start_cluster(model=tmp_path / "model.toml", servers=1, replicas=1)
    cluster.run_client("train", history_path, label="fraud")
    expected_guards = cluster.get_gateway().fetch_json("/v1/guards")
    if change == "restore":
        cluster.run_client("export", tmp_path / "export")
        cluster.stop()
        cluster = start_cluster(model=tmp_path / "export", servers=1)
    else:
        cluster.stop()
        cluster.start(partitions=2 if change == "resize" else 1)
    gateway = cluster.get_gateway()
    assert gateway.fetch_json("/v1/guards") == expected_guards
    frauds = select_transactions(make_terminal_rows(generator, 20_000), 1)

    def count_caught_frauds():
        return sum(score > 0.3 for score in gateway.score_rows(frauds)["scores"])

    caught_count = count_caught_frauds()
    assert caught_count > len(frauds) / 2
    good_rows = select_transactions(make_terminal_rows(generator, 60_000), 0)
    send_until_refused(gateway, good_rows, 0, 200, has_ranges=True)
    assert count_caught_frauds() >= 0.7 * caught_count


def test_model_without_guards_refuses_a_backlog_once_it_has_learned(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    rows = make_labelled_rows(1, 10_000)
    cluster.run_client("train", write_rows(tmp_path / "history.jsonl", rows), label="fraud")
    gateway = cluster.get_gateway()
    send_until_refused(gateway, select_transactions(rows, 1), 1, 100)
    assert gateway.get_model_state()[1] == 10_000
    cluster.run_client("guards", "set", feed_burst_rows=0)
    gateway.train_batch(make_batch(0, 100) | {"labels": [1] * 100})


@pytest.fixture
def guarded_model(tmp_path):
    path = tmp_path / "model.toml"
    path.write_text(PAYMENT_MODEL + "[guards]\nfeed_burst_rows = 2\nfeed_interval_rows = 1000\n")
    return path


def test_feed_limit_survives_restart_and_rollback_and_is_exported(
    start_cluster, guarded_model, tmp_path
):
    cluster = start_cluster(model=guarded_model, servers=1)

    def send_batch(sequence, label, row_count):
        batch = make_batch(sequence, row_count, f"feed-{label}") | {"labels": [label] * row_count}
        return cluster.get_gateway().send_until_decided("/v1/train", batch)

    def get_feed_usage():
        guards = cluster.get_gateway().fetch_json("/v1/guards")
        return guards["feed_available_rows"], guards["feed_has_backlog"]

    assert get_feed_usage() == (20, False)
    assert send_batch(0, 1, 15).status_code == 200
    expected_usage = get_feed_usage()
    assert expected_usage == (0, True)
    assert "the feed limit is reached" in cluster.run_client("status").stdout
    version = re.search(r"version (\d+)", cluster.run_client("snapshot", "create").stdout)[1]
    cluster.kill_all_processes()
    cluster.start()
    response = send_batch(1, 1, 5)
    assert (response.status_code, response.body["error"]["code"]) == (409, "label_run_exceeded")
    assert "now it takes 0" in response.body["error"]["message"]
    assert send_batch(0, 0, 4000).status_code == 200
    assert send_batch(1, 1, 10).status_code == 200
    assert get_feed_usage() != expected_usage
    cluster.run_client("rollback", to_version=version)
    assert get_feed_usage() == expected_usage

    error = cluster.run_client("guards", "set", feed_interval_rows=0, check=False).stderr
    assert "feed_interval_rows is 0" in error
    output = cluster.run_client("guards", "set", feed_burst_rows=30, feed_interval_rows=9).stdout
    assert "30 (in the model: 2); a surplus of 0 is available" in output
    cluster.run_client("export", tmp_path / "export")
    guards = tomllib.loads((tmp_path / "export/model.toml").read_text())["guards"]
    assert (guards["feed_burst_rows"], guards["feed_interval_rows"]) == (30, 9)
    assert (guards["feed_surplus_rows"], guards["feed_has_backlog"]) == (15, True)
    cluster.run_client("guards", "set", feed_burst_rows=0)
    assert send_batch(2, 1, 100).status_code == 200
    assert "limit on feeds of positive rows is lifted" in cluster.run_client("status").stdout
