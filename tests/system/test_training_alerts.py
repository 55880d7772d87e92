"""The counters of labels, scores and fields, and the alerts that a real cluster's counters fire."""

import csv
import itertools
import math

import pytest
from harness.processes import wait_until
from harness.prometheus import ScrapeRecorder, fetch_metrics, run_promtool
from harness.workload import PROBE_ROWS, make_batch, make_transactions

DATA_METRICS = tuple(
    f"neurocut_{name}"
    for name in (
        "producer_",
        "score_sum",
        "score_count",
        "transactions_total",
        "absent_values_total",
        "training_is_paused",
    )
)


class Traffic:
    """One feed and one scoring client. A scrape follows each round of requests."""

    def __init__(self, cluster):
        self.gateways = [cluster.get_gateway(index) for index in range(2)]
        self.recorder = ScrapeRecorder(self.gateways, DATA_METRICS)
        self.recorder.scrape_gateways()
        self.sequences = itertools.count()

    def run_minutes(self, minutes, producer_id="ledger", change_label=int, dropped_field=None):
        """Returns the recorded time at the end."""
        for _ in range(minutes * 60 // ScrapeRecorder.INTERVAL_SECONDS):
            sequence = next(self.sequences)
            gateway = self.gateways[sequence % 2]
            if producer_id:
                batch = make_batch(sequence, 200, producer_id)
                gateway.train_batch(batch | {"labels": list(map(change_label, batch["labels"]))})
            rows = make_transactions(f"scored-{sequence}", 200)
            for row in rows:
                row.pop(dropped_field, None)
            gateway.score_rows(rows)
            self.recorder.scrape_gateways()
        return self.recorder.elapsed_seconds


def train_file(cluster, path, seed, **options):
    batch = make_batch(seed, 1000)
    with path.open("w") as file:
        writer = csv.DictWriter(file, [*batch["transactions"][0], "fraud"])
        writer.writeheader()
        for row, label in zip(batch["transactions"], batch["labels"], strict=True):
            writer.writerow(row | {"fraud": label})
    cluster.run_client("train", path, label="fraud", assume="new", **options)


@pytest.mark.parametrize(
    ("fault", "expected_alerts"),
    [
        ({"change_label": lambda _: 0}, ["LabelsAllZero", "ScoresShifted"]),
        ({"change_label": lambda x: 1 - x}, ["LabelsInverted", "ScoresShifted"]),
    ],
    ids=["all_zero", "inverted"],
)
def test_bad_labels_fire_alerts_within_five_minutes(
    start_cluster, tmp_path, fault, expected_alerts
):
    traffic = Traffic(start_cluster(servers=1, gateways=2))
    start_seconds = traffic.run_minutes(10)
    end_seconds = traffic.run_minutes(5, **fault)
    traffic.recorder.assert_fired_alerts(tmp_path, [], 0, start_seconds)
    traffic.recorder.assert_fired_alerts(tmp_path, expected_alerts, end_seconds, end_seconds)


def test_only_a_stopped_feed_and_a_missing_field_fire_alerts(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, gateways=2)
    traffic = Traffic(cluster)
    traffic.run_minutes(5)
    train_file(cluster, tmp_path / "first.csv", 1000)
    train_file(cluster, tmp_path / "second.csv", 1001, producer_id="backfill")
    healthy_seconds = traffic.run_minutes(10)
    stopped_seconds = traffic.run_minutes(5, producer_id=None)
    end_seconds = traffic.run_minutes(5, dropped_field="customer")
    recorder = traffic.recorder
    recorder.assert_fired_alerts(tmp_path, [], 0, healthy_seconds)
    recorder.assert_fired_alerts(tmp_path, ["FeedStopped"], healthy_seconds, stopped_seconds)
    recorder.assert_fired_alerts(tmp_path, ["FieldMissing"], end_seconds, end_seconds)
    producers = traffic.gateways[0].get_status()["active_producers"]
    assert [producer["kind"] for producer in producers] == ["file", "file", "feed"]


def test_added_field_that_no_client_sends_fires_no_alert(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, gateways=2)
    traffic = Traffic(cluster)
    traffic.run_minutes(10)
    cluster.run_client("fields", "add", "device", "--categorical")
    traffic.recorder.assert_fired_alerts(tmp_path, [], 0, traffic.run_minutes(10))


def test_status_counts_the_whole_cluster_exactly(start_cluster):
    cluster = start_cluster(servers=2, gateways=2)
    first, second = cluster.get_gateway(0), cluster.get_gateway(1)
    producer_id = 'a"} 1\n\\\0\x1b[2J\x9bé'
    # The first is large enough to be split over several passes.
    batches = [make_batch(0, 5000, producer_id), make_batch(1, 50, producer_id)]
    loss_sum = 0
    for gateway, batch in zip((first, second), batches, strict=True):
        scores = gateway.train_batch(batch | {"return_scores": True})["scores"]
        pairs = zip(scores, batch["labels"], strict=True)
        loss_sum -= sum(math.log(score if label else 1 - score) for score, label in pairs)
    assert first.train_batch(batches[1])["duplicate"]
    # `up` has scored an empty row on each gateway, at least once.
    scores = [0.5] * int(sum(fetch_metrics(g)["neurocut_score_count"] for g in (first, second)))
    scores += first.score_rows(PROBE_ROWS)["scores"]
    scores += second.score_rows([{"customer": "c1", "terminal": None}] * 10)["scores"]

    def fetch_complete_status():
        status = first.get_status()
        histograms = [status["scores"][key] for key in ("recent", "earlier") if "scores" in status]
        return sum(sum(item["counts"]) for item in histograms) == len(scores) and status

    def add_periods(counts, get_value):
        return get_value(counts["recent"]) + get_value(counts["earlier"])

    status = wait_until(fetch_complete_status, "both gateways have reported")
    [producer] = status["active_producers"]
    assert producer["id"] == producer_id
    assert add_periods(producer, lambda counts: counts["rows"]) == 5050
    positive_count = sum(sum(batch["labels"]) for batch in batches)
    assert add_periods(producer, lambda counts: counts["positives"]) == positive_count
    assert add_periods(producer, lambda counts: counts["log_loss_sum"]) == pytest.approx(loss_sum)
    assert add_periods(status["scores"], lambda counts: counts["sum"]) == pytest.approx(sum(scores))
    assert add_periods(status["fields"]["score"], lambda counts: counts["absent"][1]) == 10

    run_promtool("check", "metrics", input=first.send_request("/metrics").text)
    metrics = fetch_metrics(second)
    assert metrics['neurocut_absent_values_total{field="amount",operation="score"}'] == 10
    summary = cluster.run_client("status").stdout
    assert r'Producers    "a\"} 1\n\\\x00\x1b[2J\x9bé": ' in summary
