#!/usr/bin/python3
"""Compares the label join of `neurocut ingest` with `train` on joined rows (docs/ingest.md).

Each fraud becomes a chargeback, at a random time within the delay. On each day, both clusters learn
what is at least the delay old, and then score that day's rows.
NEUROCUT_BINARY names the binary (default: build/bin/neurocut).
"""

import argparse
import contextlib
import io
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/system"))

from harness.cluster import Cluster
from harness.kafka_broker import ScriptedBroker
from harness.processes import run_neurocut

DAY = 86_400
PARTITION_COUNT = 4


def read_table(options: argparse.Namespace) -> pd.DataFrame:
    source = pd.read_csv(options.file)
    times = pd.to_datetime(source[options.time_column]).astype("int64") // 10**9
    table = source[options.fields].assign(fraud=source[options.label], time=times)
    delays = np.random.default_rng(1).integers(options.delay_days * DAY, size=len(table))
    return table.assign(id=table.index, label_time=times + delays)


def append_rows(partitions: list[object], rows: pd.DataFrame) -> None:
    for index, partition in enumerate(partitions):
        text = rows[rows["id"] % len(partitions) == index].to_json(orient="records", lines=True)
        partition.append_values(text.encode().split())  # type: ignore[attr-defined]


def describe_scores(scores: pd.Series, labels: pd.Series) -> str:
    log_loss = -np.log(np.where(labels == 1, scores, 1 - scores)).mean()
    positive_count = labels.sum()
    rank_sum = scores.rank()[labels == 1].sum() - positive_count * (positive_count + 1) / 2
    auc = rank_sum / positive_count / (len(labels) - positive_count)
    return f"log loss {log_loss:.5f}, AUC {auc:.4f}"


def compare_models(options: argparse.Namespace, directory: Path) -> None:
    table, rows_file = read_table(options), directory / "rows.csv"
    columns = [*options.fields, "fraud"]
    table[columns][: len(table) // 10].to_csv(rows_file, index=False)
    model = directory / "model.toml"
    model.write_text(run_neurocut("draft", rows_file, label="fraud").stdout)
    clusters = {name: Cluster(directory / name) for name in ("ingest", "train")}
    with contextlib.ExitStack() as stack:
        broker = stack.enter_context(ScriptedBroker())
        payments = broker.create_topic("payments", PARTITION_COUNT)
        chargebacks = broker.create_topic("chargebacks", 2)
        for cluster in clusters.values():
            stack.callback(cluster.stop)
            cluster.start(model=model, servers=1, port=0, threads=1)
        days = table["time"] // DAY
        for day, rows in table.groupby(days):
            for partition in chargebacks:
                partition.append_values([{"time": day * DAY}])
            clusters["ingest"].run_client(
                "ingest",
                *("--topic=payments", "--labels-topic=chargebacks", "--until-end"),
                *("--id-field=id", "--time-field=time", "--label=fraud", "--default-label=0"),
                *options.ingest_option,
                brokers=broker.address,
                label_delay=f"{options.delay_days}d",
                label_directory=directory / "labels",
            )
            if len(joined := table[days == day - options.delay_days - 1]):
                joined[columns].to_csv(day_file := directory / f"{day}.csv", index=False)
                clusters["train"].run_client("train", day_file, label="fraud", assume="new")
            rows[options.fields].to_csv(rows_file, index=False)
            for name, cluster in clusters.items():
                output = io.StringIO(cluster.run_client("score", rows_file).stdout)
                table.loc[rows.index, name] = pd.read_csv(output)["score"].to_numpy()
            append_rows(payments, rows[[*options.fields, "id", "time"]])
            labels = table[(table["label_time"] // DAY == day) & (table["fraud"] == 1)]
            labels = labels[["id", "fraud"]].assign(time=labels["label_time"])
            append_rows(chargebacks, labels.sort_values("time"))
        second_half = table[len(table) // 2 :]
        for name, cluster in clusters.items():
            row_count = cluster.get_gateway().get_status()["applied_rows"]
            print(
                name, row_count, "rows:", describe_scores(second_half[name], second_half["fraud"])
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="a CSV file in time order")
    parser.add_argument("--fields", nargs="+", required=True)
    parser.add_argument("--label", required=True)
    parser.add_argument("--time-column", required=True)
    parser.add_argument("--delay-days", type=int, default=7)
    parser.add_argument("--ingest-option", action="append", default=[])
    with tempfile.TemporaryDirectory() as directory:
        compare_models(parser.parse_args(), Path(directory))


if __name__ == "__main__":
    main()
