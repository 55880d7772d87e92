"""Trains on a queue of labelled rows, and resumes after a crash with no row lost or repeated.

A JSON Lines file stands in for one partition of the queue: a row's offset is its line index.
"""

import argparse
import itertools
import json
import os
from pathlib import Path
from typing import Any

from neurocut import Client, Producer

LABEL_FIELD = "fraud"


def read_queue(queue: Path, offset: int, max_count: int) -> tuple[list[dict[str, Any]], list[int]]:
    """Returns the rows from `offset` on, and their labels."""
    with queue.open("rb") as lines:
        rows = [json.loads(line) for line in itertools.islice(lines, offset, offset + max_count)]
    return rows, [row.pop(LABEL_FIELD) for row in rows]


def consume_full_batches(client: Client, producer_id: str, queue: Path, batch_rows: int) -> None:
    """Needs no state of its own, but `batch_rows` must never change for `producer_id`."""
    producer = Producer(client, producer_id)
    while True:
        rows, labels = read_queue(queue, producer.next_sequence * batch_rows, batch_rows)
        if len(rows) < batch_rows:
            return
        producer.send_batch(rows, labels)


def store_durably(path: Path, value: object) -> None:
    temporary_path = path.with_name(path.name + ".tmp")
    with temporary_path.open("w") as file:
        json.dump(value, file)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    descriptor = os.open(path.parent, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def consume_available_rows(
    client: Client, producer_id: str, queue: Path, max_batch_rows: int, state_file: Path
) -> None:
    """Sends batches of any size. Each batch's bounds are stored before it is sent."""
    sequence, offset, row_count = -1, 0, 0
    if state_file.exists():
        sequence, offset, row_count = json.loads(state_file.read_text())
        client.train_batch(producer_id, sequence, *read_queue(queue, offset, row_count))
    while True:
        sequence, offset = sequence + 1, offset + row_count
        rows, labels = read_queue(queue, offset, max_batch_rows)
        if not (row_count := len(rows)):
            return
        store_durably(state_file, [sequence, offset, row_count])
        client.train_batch(producer_id, sequence, rows, labels)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("queue", type=Path)
    parser.add_argument("--producer-id", required=True)
    parser.add_argument("--batch-rows", type=int, default=100)
    parser.add_argument("--state-file", type=Path, help="permits batches of any size")
    options = parser.parse_args()
    with Client() as client:
        arguments = (client, options.producer_id, options.queue, options.batch_rows)
        if options.state_file:
            consume_available_rows(*arguments, options.state_file)
        else:
            consume_full_batches(*arguments)


if __name__ == "__main__":
    main()
