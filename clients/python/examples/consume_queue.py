"""Trains on one partition of a queue, with no row lost or repeated and no state of its own.

The offsets are the sequences, so the cluster commits them with the rows. Any number of these
processes may run at once, and each may be killed or paused at any time.

A JSON Lines file stands in for the partition. A message's offset is its line index, and a blank
line is an offset without a message, like a transaction marker or a compacted message.
"""

import argparse
import functools
import itertools
import json
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Any

from neurocut import Client, NeurocutError

LABEL_FIELD = "fraud"
END_OFFSET = 2**63 - 1
SKIPPED_GENERATION = "skipped"
# Another consumer has applied some of the offsets, or a rollback has happened.
OUTDATED_PLAN_CODES = frozenset({"batch_conflict", "batch_content_unknown", "batch_rolled_back"})


@dataclass(frozen=True)
class Plan:
    """What remains to be done at `version`."""

    version: int
    next_offset: int
    # The offsets that the model may lack, each with the first generation that has not used them.
    undone_offsets: dict[range, int]
    is_exact: bool
    # The offsets that --first-offset has skipped. No rollback makes them due again.
    skipped_offsets: list[range]


def subtract_ranges(ranges: Iterable[range], removed: Iterable[range]) -> list[range]:
    holes = sorted(removed, key=lambda hole: hole.start)
    parts = []
    for offsets in ranges:
        start = offsets.start
        for hole in holes:
            parts.append(range(start, min(hole.start, offsets.stop)))
            start = max(start, hole.stop)
        parts.append(range(start, offsets.stop))
    return [part for part in parts if part]


class Consumer:
    """A sequence stays applied after a rollback, so undone offsets go to the next generation.

    Each generation is a producer. Generation 0 has every offset that was ever consumed. One more
    producer lists the skipped offsets, whose rows the model may have from elsewhere.
    """

    def __init__(
        self, client: Client, name: str, queue: Path, batch_rows: int, is_complete: bool = False
    ) -> None:
        self._client = client
        self._name = name
        self._queue = queue
        self._batch_rows = batch_rows
        self._is_complete = is_complete

    def get_producer_id(self, generation: int | str) -> str:
        return f"{self._name}/offsets/{generation}"

    def fetch_plan(self) -> Plan:
        first_state = state = self._client.get_producer(self.get_producer_id(0))
        # This follows that query, because offsets are listed here before generation 0 claims them.
        skipped = self._client.get_producer(self.get_producer_id(SKIPPED_GENERATION)).ranges
        pending, uncertain = subtract_ranges(state.ranges, skipped), []
        undone_offsets: dict[range, int] = {}
        for generation in itertools.count(1):
            uncertain += state.possibly_rolled_back_ranges
            undone = state.rolled_back_ranges + state.possibly_rolled_back_ranges
            pending = subtract_ranges(pending, subtract_ranges(state.ranges, undone))
            if not pending:
                break
            state = self._client.get_producer(self.get_producer_id(generation))
            undone_offsets |= dict.fromkeys(subtract_ranges(pending, state.ranges), generation)
            pending = subtract_ranges(pending, undone_offsets)
        next_offset = first_state.ranges[0].stop if first_state.ranges else 0
        is_exact = subtract_ranges(undone_offsets, uncertain) == list(undone_offsets)
        return Plan(first_state.version, next_offset, undone_offsets, is_exact, skipped)

    def read_lines(self, offsets: range) -> Iterator[bytes]:
        """Yields the complete lines among `offsets`."""
        with self._queue.open("rb") as file:
            lines = itertools.takewhile(lambda line: line.endswith(b"\n"), file)
            if sum(1 for _ in itertools.islice(lines, offsets.start)) < offsets.start:
                raise SystemExit(f"the queue ends before offset {offsets.start}; was it recreated?")
            yield from itertools.islice(lines, offsets.stop - offsets.start)

    def parse_line(self, line: bytes) -> dict[str, Any]:
        """A float would turn the version 2.10 into 2.1."""
        row: dict[str, Any] = json.loads(line, parse_float=Decimal)
        for name, value in row.items():
            if isinstance(value, Decimal) and (
                name == LABEL_FIELD or not self._client.get_spelling_rule(name)
            ):
                row[name] = float(value)
        return row

    def send_lines(
        self,
        generation: int | str,
        offsets: range,
        lines: list[bytes],
        plan: Plan,
        unless_claimed_by: int | str | None = None,
    ) -> None:
        """`unless_claimed_by` is a generation. With it, no offset is both learned and skipped."""
        rows = [self.parse_line(line) for line in lines if line.strip()]
        labels = [row.pop(LABEL_FIELD) for row in rows]
        send_batch = functools.partial(
            self._client.train_batch,
            self.get_producer_id(generation),
            offsets.start,
            rows,
            labels,
            last_sequence=offsets[-1],
            no_rollback_after=plan.version,
            complete=self._is_complete,
        )
        other_id = None if unless_claimed_by is None else self.get_producer_id(unless_claimed_by)
        try:
            send_batch(unless_claimed_by=other_id)
        except NeurocutError as error:
            if error.code != "invalid_argument" or '"unless_claimed_by"' not in str(error):
                raise
            send_batch()  # The cluster version is below 5.

    def consume_offsets(self, generation: int, offsets: range, plan: Plan) -> int:
        """Returns the first offset that the queue does not have, or else `offsets.stop`."""
        start, remaining_lines = offsets.start, self.read_lines(offsets)
        while lines := list(itertools.islice(remaining_lines, self._batch_rows)):
            batch_offsets = range(start, start + len(lines))
            self.send_lines(generation, batch_offsets, lines, plan, SKIPPED_GENERATION)
            start += len(lines)
        return start

    def resolve_rollback(self, plan: Plan, action: str | None) -> None:
        listing = ", ".join(f"{item.start}-{item[-1]}" for item in plan.undone_offsets)
        if action != "skip" and not plan.is_exact:
            raise SystemExit(f"a rollback may have undone the offsets {listing}; use --undone=skip")
        if action is None:
            raise SystemExit(
                f"a rollback has undone the offsets {listing}; use --undone=replay or --undone=skip"
            )
        for offsets, generation in plan.undone_offsets.items():
            if action == "skip":
                self.send_lines(generation, offsets, [], plan)
            elif self.consume_offsets(generation, offsets, plan) != offsets.stop:
                raise SystemExit(f"the queue ends before offset {offsets[-1]}; was it recreated?")

    def record_skipped_offsets(self, first_offset: int, plan: Plan) -> bool:
        """Lists the due offsets before `first_offset` as skipped, and returns whether any were."""
        due_offsets = plan.undone_offsets | {range(plan.next_offset, END_OFFSET): 0}
        excluded_offsets = [*plan.skipped_offsets, range(first_offset, END_OFFSET)]
        for due_range, generation in due_offsets.items():
            for offsets in subtract_ranges([due_range], excluded_offsets):
                self.send_lines(SKIPPED_GENERATION, offsets, [], plan, generation)
        return bool(subtract_ranges(due_offsets, excluded_offsets))

    def consume_queue(self, first_offset: int | None, undone_action: str | None) -> None:
        """`undone_action` applies only to the offsets that are undone at the start."""
        plan = first_plan = self.fetch_plan()
        is_new = plan.next_offset == 0 and first_offset is None and not plan.skipped_offsets
        if is_new and self._client.get_applied_sequences(self._name):
            raise SystemExit(
                f"the producer {self._name!r} has numbered batches, whose offsets the cluster does "
                "not know; give --first-offset"
            )
        while True:
            try:
                if self.record_skipped_offsets(first_offset or 0, plan):
                    plan = self.fetch_plan()
                if subtract_ranges(plan.undone_offsets, first_plan.undone_offsets):
                    undone_action = None
                if plan.undone_offsets:
                    self.resolve_rollback(plan, undone_action)
                start = max([plan.next_offset, *(item.stop for item in plan.skipped_offsets)])
                if start > plan.next_offset:
                    self.send_lines(0, range(plan.next_offset, start), [], plan)
                self.consume_offsets(0, range(start, END_OFFSET), plan)
                return
            except NeurocutError as error:
                if error.code not in OUTDATED_PLAN_CODES:
                    raise
            plan = self.fetch_plan()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("queue", type=Path)
    parser.add_argument("--producer-id", required=True, help="the prefix of its producers' ids")
    parser.add_argument("--batch-rows", type=int, default=100)
    parser.add_argument("--first-offset", type=int, help="skips all earlier offsets")
    parser.add_argument("--undone", choices=["replay", "skip"], help="resolves a rollback")
    parser.add_argument(
        "--assume-complete", action="store_true", help="the queue leaves out no row of either label"
    )
    options = parser.parse_args()
    if options.batch_rows < 1:
        parser.error(f"--batch-rows must be positive, but is {options.batch_rows}")
    with Client() as client:
        consumer = Consumer(
            client, options.producer_id, options.queue, options.batch_rows, options.assume_complete
        )
        consumer.consume_queue(options.first_offset, options.undone)


if __name__ == "__main__":
    main()
