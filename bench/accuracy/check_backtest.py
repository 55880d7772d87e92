#!/usr/bin/env python3
"""Compares `neurocut evaluate` with scikit-learn's measures of a real cluster's served scores.

It needs the packages pandas and scikit-learn, and exits with 1 if they differ. The model's fields
must be columns of the file, and its labels 0 and 1.
NEUROCUT_BINARY names the binary (default: build/bin/neurocut).
"""

import argparse
import json
import sys
import tempfile
import tomllib
from pathlib import Path

import numpy as np
import pandas as pd
from sklearn import metrics

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))

from harness.backtest import list_default_steps, serve_with_delay
from harness.cluster import Cluster
from harness.processes import run_neurocut

SCORE_BOUNDS = [-1, 0.001, 0.003, 0.01, 0.03, 0.1, 0.2, 0.3, 0.5, 0.7, 0.9, 1]
MAX_DIFFERENCE = 1e-9


def measure_scores(events: pd.DataFrame) -> dict[str, float]:
    labels, scores = events["label"], events["score"].astype(float)
    curve = metrics.roc_curve(labels, scores, drop_intermediate=False)
    false_positive_rates, recalls, _ = curve
    errors = (scores - labels).groupby(pd.cut(scores, SCORE_BOUNDS), observed=True).sum()
    clipped_scores = np.where(labels == 1, scores.clip(lower=1e-7), scores.clip(upper=1 - 1e-7))
    return {
        "log_loss": metrics.log_loss(labels, clipped_scores),
        "auc": metrics.roc_auc_score(labels, scores),
        "average_precision": metrics.average_precision_score(labels, scores),
        "recall": recalls[false_positive_rates <= 0.01].max(),
        "mean_score": scores.mean(),
        "calibration_error": errors.abs().sum() / len(events),
    }


def compare_backtest(options: argparse.Namespace, directory: Path) -> bool:
    result = run_neurocut(
        *("evaluate", options.file, "--json"),
        model=options.model,
        label=options.label,
        time_column=options.time_column,
        label_delay=f"{options.delay_days}d",
        scores=directory / "scores.csv",
        timeout_seconds=None,
    )
    (report,) = json.loads(result.stdout)["models"]
    table = pd.read_csv(options.file)
    features = tomllib.loads(options.model.read_text())["features"]
    kinds = ("categorical", "numeric", "timestamps")
    fields = table[[name for kind in kinds for name in features.get(kind, [])]]
    times = pd.to_datetime(table[options.time_column], utc=True)
    seconds = (times - pd.Timestamp(0, tz="UTC")) // pd.Timedelta(seconds=1)
    events = pd.DataFrame({"time": seconds, "label": table[options.label]})
    steps = list_default_steps(len(table), report["max_step_rows"])
    cluster = Cluster(directory / "cluster")
    try:
        cluster.start(model=options.model, servers=3, port=0, threads=1)
        delay = options.delay_days * 86_400
        events["score"] = serve_with_delay(cluster.get_gateway(), fields, events, steps, delay)
    finally:
        cluster.stop()
    offline_scores = pd.read_csv(directory / "scores.csv", dtype=np.float32)["score_1"]
    are_equal = offline_scores.fillna(-1) == events["score"].fillna(-1)
    print(f"{are_equal.sum()} of {len(events)} scores are equal")

    periods = report["periods"]
    ends = [None, None, *(period["start_time"] for period in periods[1:]), None]
    max_difference = 0.0
    ranges = [report["after_warmup"], report["all_rows"], *periods]
    for measures, end in zip(ranges, ends, strict=True):
        is_selected = times >= measures["start_time"]
        if end is not None:
            is_selected &= times < end
        if measures["auc"] is None:
            continue
        for name, expected in measure_scores(events[is_selected].dropna()).items():
            max_difference = max(max_difference, abs(measures[name] - expected))
            if measures is report["after_warmup"]:
                print(f"{name}: evaluate {measures[name]:.9f}, scikit-learn {expected:.9f}")
    print(f"Largest difference in the totals and {len(periods)} periods: {max_difference:.1e}")
    return bool(are_equal.all()) and max_difference <= MAX_DIFFERENCE


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="a CSV file in time order, with ISO 8601 times")
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--label", required=True)
    parser.add_argument("--time-column", required=True)
    parser.add_argument("--delay-days", type=int, default=7)
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(0 if compare_backtest(parser.parse_args(), Path(directory)) else 1)


if __name__ == "__main__":
    main()
