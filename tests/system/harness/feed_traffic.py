"""Complete payment traffic, and a cluster that has learned its history."""

import contextlib
import json
import os
import subprocess
import sys
from pathlib import Path

from harness.processes import TIMEOUT_SECONDS, run_neurocut

START_TIME = 1_700_000_000
CLIENT_DIRECTORY = Path(__file__).parents[3] / "clients/python"


def generate_rows(generator, row_count):
    """About 1.3% of the rows are fraud, most of them at 10 of 500 terminals."""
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


def add_wave(generator, rows, share):
    """Turns about `share` of the rows into frauds at one terminal."""
    for row in rows:
        if generator.random() < share:
            row.update(terminal="t499", fraud=1)


def add_times(rows, start_seconds, interval_seconds):
    times = (int(start_seconds + index * interval_seconds) for index in range(len(rows)))
    return [row | {"time": START_TIME + time} for row, time in zip(rows, times, strict=True)]


def split_by_terminal(rows, partition_count):
    return [
        [row for row in rows if int(row["terminal"][1:]) % partition_count == index]
        for index in range(partition_count)
    ]


def write_rows(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def list_transactions(rows):
    return [{key: row[key] for key in ("terminal", "channel", "amount")} for row in rows]


def start_trained_cluster(start_cluster, directory, rows, **options):
    """Drafts a model from `rows`, and trains it on them."""
    path = write_rows(directory / "history.jsonl", rows)
    cluster = start_cluster(run_neurocut("draft", path, label="fraud", **options).stdout)
    cluster.run_client("train", path, label="fraud", **options)
    return cluster


def find_refusal(gateway, producer_id, rows, batch_row_count):
    """Sends `rows` in batches, and describes the first refusal. Returns None without one."""
    for sequence, start in enumerate(range(0, len(rows), batch_row_count)):
        batch = rows[start : start + batch_row_count]
        labels = [row["fraud"] for row in batch]
        body = {
            "producer_id": producer_id,
            "sequence": sequence,
            "transactions": list_transactions(batch),
            "labels": labels,
            "weights": [row.get("weight", 1) for row in batch],
        }
        response = gateway.send_until_decided("/v1/train", body)
        if response.status_code != 200:
            assert response.body["error"]["code"] == "label_run_exceeded", response.text
            return f"at row {start}, {sum(labels)} frauds in {len(batch)} rows: {response.text}"
    return None


def count_false_declines(gateway, rows):
    transactions = list_transactions([row for row in rows if not row["fraud"]])
    return sum(
        score > 0.1
        for start in range(0, len(transactions), 500)
        for score in gateway.score_rows(transactions[start : start + 500])["scores"]
    )


def generate_wave_rows(generator):
    rows = generate_rows(generator, 6000)
    add_wave(generator, rows[2000:], 0.2)
    return rows


def generate_backlog(generator):
    """900 chargebacks and 100 good rows."""
    pool = generate_rows(generator, 90_000)
    rows = [row for row in pool if row["fraud"]][:900]
    rows += [row for row in pool if not row["fraud"]][:100]
    generator.shuffle(rows)
    return rows


def run_queue_consumers(cluster, directory, generator, *arguments):
    """Consumes 8,000 rows with an attack on one of 8 partitions. Returns the failures' output."""
    rows = generate_rows(generator, 8000)
    add_wave(generator, rows[2000:], 0.25)
    environment = os.environ | {
        "PYTHONPATH": str(CLIENT_DIRECTORY),
        "NEUROCUT_URL": cluster.list_urls()[0],
    }
    with contextlib.ExitStack() as stack:
        processes = []
        for index, partition_rows in enumerate(split_by_terminal(rows, 8)):
            command = [
                sys.executable,
                CLIENT_DIRECTORY / "examples/consume_queue.py",
                write_rows(directory / f"queue-{index}.jsonl", partition_rows),
                f"--producer-id=payments-{index}",
                "--batch-rows=1000",  # With the default, a refusal depends on the interleaving.
                *arguments,
            ]
            process = subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        outputs = [process.communicate(timeout=TIMEOUT_SECONDS)[1] for process in processes]
        return "".join(
            f"exit status {process.returncode}: {output}"
            for process, output in zip(processes, outputs, strict=True)
            if process.returncode != 0
        )
