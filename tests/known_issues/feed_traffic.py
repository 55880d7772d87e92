"""Complete payment traffic, and a cluster that has learned its history."""

import json

from harness.processes import run_neurocut

START_TIME = 1_700_000_000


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
