#!/usr/bin/python3
"""Measures what the feed limit prevents and what it costs, on real clusters (docs/guards.md).

For each CSV table, it drafts a model and prints the log loss of `neurocut train`, on all rows and
on the second half. It then learns the first --history-rows, and sends each feed from a snapshot of
that version. The result of a feed is the worst state after any tenth of it, on later rows.
NEUROCUT_BINARY names the binary (default: build/bin/neurocut).
"""

import argparse
import contextlib
import re
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))

from harness.cluster import Cluster
from harness.processes import run_neurocut

# The positive and negative rows of each batch, and the number of batches.
CHARGEBACK_FEEDS = [(90, 10, 10), (5, 2, 60), (50, 50, 20), (30, 70, 40), (40, 360, 30)]
# The rows of each batch, and the share of the positive rows that arrive.
INCOMPLETE_FEEDS = [(100, 0), (5000, 0), (100, 0.1), (100, 0.33), (100, 1)]
INCOMPLETE_FEED_POSITIVE_COUNT = 140


def split_rows(rows: pd.DataFrame, batch_rows: int) -> list[pd.DataFrame]:
    return [rows[start : start + batch_rows] for start in range(0, len(rows), batch_rows)]


def list_transactions(rows: pd.DataFrame) -> list[dict[str, str]]:
    return list(rows.drop(columns="label").to_dict("records"))


def list_feeds(rows: pd.DataFrame) -> Iterator[tuple[str, list[pd.DataFrame]]]:
    positives, negatives = rows[rows["label"] == 1], rows[rows["label"] == 0]
    for positive_count, negative_count, batch_count in CHARGEBACK_FEEDS:
        parts = split_rows(positives, positive_count), split_rows(negatives, negative_count)
        pairs = list(zip(*parts, strict=False))[:batch_count]
        yield f"{positive_count} + {negative_count}", [pd.concat(pair) for pair in pairs]
    positive_ranks = rows["label"].cumsum()
    period = rows[positive_ranks <= INCOMPLETE_FEED_POSITIVE_COUNT]
    for batch_rows, share in INCOMPLETE_FEEDS:
        has_arrived = np.diff(np.floor(positive_ranks[period.index] * share), prepend=0) > 0
        arrived = period[(period["label"] == 0) | has_arrived]
        yield f"{share:.0%} of positives by {batch_rows}", split_rows(arrived, batch_rows)


@contextlib.contextmanager
def start_cluster(directory: Path, options: argparse.Namespace) -> Iterator[Any]:
    cluster = Cluster(Path(tempfile.mkdtemp(dir=directory)))
    cluster.start(model=directory / "model.toml", servers=1, replicas=1, port=0)
    try:
        if options.burst_rows is not None:
            cluster.run_client("guards", "set", feed_burst_rows=options.burst_rows)
        yield cluster
    finally:
        cluster.stop()


def print_feed_results(cluster: Any, rows: pd.DataFrame, scored_row_count: int) -> None:
    gateway = cluster.get_gateway()
    version = re.findall(r"version (\d+)", cluster.run_client("snapshot", "create").stdout)[0]
    scored = rows[:scored_row_count]
    requests = [list_transactions(part) for part in split_rows(scored, 5000)]
    is_positive = scored["label"].to_numpy() == 1

    def measure_scores() -> tuple[int, int, float]:
        scores = np.concatenate([gateway.score_rows(request)["scores"] for request in requests])
        return (scores[~is_positive] > 0.5).sum(), (scores[is_positive] > 0.5).sum(), scores.mean()

    false_decline_count, caught_count, mean_score = measure_scores()
    print(f"  before: {false_decline_count} false declines, {caught_count} caught")
    for name, batches in list_feeds(rows[scored_row_count:]):
        results = []
        for index, batch in enumerate(batches):
            body: dict[str, object] = {
                "producer_id": name,
                "sequence": index,
                "last_sequence": index,
            }
            labels = batch["label"].tolist()
            body |= {"transactions": list_transactions(batch), "labels": labels}
            if (response := gateway.send_until_decided("/v1/train", body)).status_code != 200:
                print(f"  {name}: batch {index} got {response.body['error']['code']}")
                results.append(measure_scores())
                break
            if 10 * (index + 1) // len(batches) > 10 * index // len(batches):
                results.append(measure_scores())
        false_decline_counts, caught_counts, mean_scores = np.array(results).T
        ratios = mean_scores / mean_score
        print(
            f"  {name}: {false_decline_counts.max():.0f} false declines, "
            f"{caught_counts.min():.0f} caught, mean x {ratios.min():.2f} to {ratios.max():.2f}",
            flush=True,
        )
        cluster.run_client("rollback", to_version=version)


def measure_table(path: Path, directory: Path, options: argparse.Namespace) -> None:
    model_text = run_neurocut("draft", path, label="label").stdout
    for seed in range(1, 1 + options.seed_count):
        (directory / "model.toml").write_text(model_text.replace("\nseed = 1", f"\nseed = {seed}"))
        with start_cluster(directory, options) as cluster:
            output = cluster.run_client("train", path, label="label", keep_order=True).stdout
            losses = " and ".join(re.findall(r"log loss ([\d.]+)", output))
            print(f"{path.stem}, seed {seed}: {losses}", flush=True)
    (directory / "model.toml").write_text(model_text)
    table = pd.read_csv(path, dtype=str, keep_default_na=False).astype({"label": int})
    for row_count in options.history_rows:
        print(f"{path.stem} after {row_count} rows")
        table[:row_count].to_csv(directory / "history.csv", index=False)
        with start_cluster(directory, options) as cluster:
            cluster.run_client("train", directory / "history.csv", label="label", keep_order=True)
            print_feed_results(cluster, table[row_count:], options.scored_rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tables", nargs="+", type=Path, help="with model fields and `label` only")
    parser.add_argument("--history-rows", type=int, nargs="*", default=[])
    parser.add_argument("--scored-rows", type=int, default=10_000)
    parser.add_argument("--burst-rows", type=int, help="replaces the drafted feed_burst_rows")
    parser.add_argument("--seed-count", type=int, default=1, help="network seeds for the log loss")
    options = parser.parse_args()
    for path in options.tables:
        with tempfile.TemporaryDirectory() as directory:
            measure_table(path, Path(directory), options)


if __name__ == "__main__":
    main()
