"""Trains on a queue of labelled rows, and resumes after a crash with no row lost or repeated.

A JSON Lines file stands in for one partition of the queue: a row's offset is its line index.
"""

import argparse
import contextlib
import itertools
import json
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO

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


class BatchJournal:
    """An append-only local file with a line `[sequence, offset, row_count]` for each batch.

    The first line of a sequence decides its rows, so a consumer that was paused cannot change a
    batch of its successor.
    """

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._read_position = 0
        self._offsets: dict[int, range] = {}
        self._max_sequence = -1
        self._read_new_lines()

    def find_offsets(self, sequence: int) -> range | None:
        return self._offsets.get(sequence)

    def has_later_sequence(self, sequence: int) -> bool:
        return self._max_sequence > sequence

    def propose_offsets(self, sequence: int, offsets: range) -> range:
        """Returns the durable offsets of `sequence`, which another process may have chosen."""
        # The leading line break ends whatever an interrupted write has left.
        self._file.write(f"\n{json.dumps([sequence, offsets.start, len(offsets)])}".encode())
        self._read_new_lines()
        return self._offsets[sequence]

    def _read_new_lines(self) -> None:
        self._file.seek(self._read_position)
        content = self._file.read()
        os.fsync(self._file.fileno())
        # The last line may be incomplete, so the next call reads it again.
        self._read_position += max(content.rfind(b"\n"), 0)
        for line in content.splitlines():
            with contextlib.suppress(json.JSONDecodeError):
                sequence, offset, row_count = json.loads(line.decode(errors="replace"))
                self._offsets.setdefault(sequence, range(offset, offset + row_count))
                self._max_sequence = max(self._max_sequence, sequence)


@contextlib.contextmanager
def open_journal(path: Path) -> Iterator[BatchJournal]:
    with path.open("a+b", buffering=0) as file:
        descriptor = os.open(path.parent, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
        yield BatchJournal(file)


def choose_offsets(
    journal: BatchJournal, sequence: int, queue: Path, max_batch_rows: int
) -> range | None:
    """Returns None if `sequence` is new and the queue has no further row."""
    if offsets := journal.find_offsets(sequence):
        return offsets
    previous_offsets = journal.find_offsets(sequence - 1) if sequence > 0 else range(0)
    if previous_offsets is None or journal.has_later_sequence(sequence):
        raise SystemExit(
            f"the cluster needs sequence {sequence}, but the state file lacks its offsets; "
            "the file is older than the cluster, incomplete, or of another producer id"
        )
    start = previous_offsets.stop
    row_count = len(read_queue(queue, start, max_batch_rows)[0])
    return journal.propose_offsets(sequence, range(start, start + row_count)) if row_count else None


def consume_available_rows(
    client: Client, producer_id: str, queue: Path, max_batch_rows: int, state_file: Path
) -> None:
    """Sends batches of any size. The cluster gives the next sequence, and the file its rows."""
    # The journal is read second, so that it has every sequence that the cluster has listed.
    producer = Producer(client, producer_id)
    with open_journal(state_file) as journal:
        while offsets := choose_offsets(journal, producer.next_sequence, queue, max_batch_rows):
            rows, labels = read_queue(queue, offsets.start, len(offsets))
            if len(rows) != len(offsets):
                raise SystemExit(f"the queue lacks rows of sequence {producer.next_sequence}")
            producer.send_batch(rows, labels)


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
