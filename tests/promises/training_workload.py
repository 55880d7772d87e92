"""Sends batches with resends, concurrent duplicates, conflicts and abandoned requests."""

import asyncio
import itertools
from dataclasses import dataclass

from history_file import Operation, get_claimed_sequences
from recording_client import DEFAULT_TIMEOUT_SECONDS
from request_rows import EMPTY_CONTENT_SEED

# Abandoned batches leave gaps, and a producer may have at most 4,096 ranges.
SEQUENCES_PER_PRODUCER = 200
CONCURRENT_PRODUCER_COUNT = 16
MAX_OPEN_REQUESTS_PER_GATEWAY = 50
FINAL_STATUSES = (200, 400, 409, 413)


@dataclass
class Batch:
    options: dict
    content_seeds: list  # Several contents may compete for one batch id.
    applied_seed: int | None = None  # Set by an acknowledgement.


class TrainingWorkload:
    def __init__(self, client, generator, producer_prefix):
        self._client = client
        self._generator = generator
        self._producer_prefix = producer_prefix
        self._batch_numbers = itertools.count()
        self._batches_by_producer = {}  # producer_id -> sequence -> Batch.
        self._acknowledged_batches = []
        self._open_request_counts = [0] * len(client.urls)

    def create_duplicate(self):
        """Returns a resend of a recent or of any acknowledged batch, or None if there is none."""
        if not self._acknowledged_batches:
            return None
        start_index = self._generator.choice([0, -20])
        batch = self._generator.choice(self._acknowledged_batches[start_index:])
        return Operation("train", batch.options, batch.applied_seed)

    async def run_random_scenario(self):
        weights = {
            self._send_with_retries: 8,
            self._send_without_retry: 4,
            self._send_concurrent_duplicates: 3,
            self._send_concurrent_conflicts: 1,
            self._resend_acknowledged_batch: 3,
            self._send_concurrent_first_batches: 0.4,
            self._send_overlapping_ranges: 0.6,
        }
        await self._generator.choices(list(weights), list(weights.values()))[0]()

    def get_producer_ids(self):
        return list(self._batches_by_producer)

    async def resolve_batches(self, producer_id):
        """Resends the unacknowledged batches that the cluster lists as applied.

        This finds their applied_version, and cannot apply an abandoned batch. Returns whether the
        list was read and all its batches were already acknowledged.
        """
        operation = Operation("producers", {"producer_id": producer_id})
        await self._send_request(operation, timeout=3)
        if operation.status != 200:
            return False
        ranges = operation.response["ranges"]
        batches = self._batches_by_producer[producer_id]
        acknowledged_sequences = set().union(
            *(
                get_claimed_sequences(batch.options)
                for batch in batches.values()
                if batch.applied_seed is not None
            )
        )
        resends = [
            self._send_batch(batch, content_seed)
            for sequence, batch in batches.items()
            if sequence not in acknowledged_sequences
            and any(bounds["first"] <= sequence <= bounds["last"] for bounds in ranges)
            for content_seed in batch.content_seeds
        ]
        await asyncio.gather(*resends)
        return not resends

    async def _send_request(self, operation, timeout=DEFAULT_TIMEOUT_SECONDS):
        """Uses a random gateway, but lets no unresponsive one hold all training tasks."""
        counts = self._open_request_counts
        limit = max(min(counts), MAX_OPEN_REQUESTS_PER_GATEWAY)
        candidates = [index for index, count in enumerate(counts) if count <= limit]
        gateway_index = self._generator.choice(candidates)
        counts[gateway_index] += 1
        try:
            await self._client.send_requests(gateway_index, [operation], timeout)
        finally:
            counts[gateway_index] -= 1

    def _choose_timeout(self):
        """A short timeout closes the connection while the batch is being committed."""
        is_short = self._generator.random() < 0.25
        return self._generator.uniform(0, 0.1) if is_short else DEFAULT_TIMEOUT_SECONDS

    def _create_batch(self, content_count=1, **overrides):
        index, producer_index = divmod(next(self._batch_numbers), CONCURRENT_PRODUCER_COUNT)
        generation, sequence = divmod(index, SEQUENCES_PER_PRODUCER)
        options = {
            "producer_id": f"{self._producer_prefix}/{generation} {producer_index}",
            "sequence": sequence,
        } | overrides
        if self._generator.random() < 0.3:
            options["return_scores"] = True
        batch = Batch(options, [self._generator.getrandbits(40) for _ in range(content_count)])
        batches = self._batches_by_producer.setdefault(options["producer_id"], {})
        batches[options["sequence"]] = batch
        return batch

    async def _send_batch(self, batch, content_seed, timeout=DEFAULT_TIMEOUT_SECONDS):
        operation = Operation("train", batch.options, content_seed)
        await self._send_request(operation, timeout)
        if operation.status == 200 and batch.applied_seed is None:
            batch.applied_seed = content_seed
            self._acknowledged_batches.append(batch)
        return operation.status

    async def _retry_batch(self, batch, content_seed):
        timeout = self._choose_timeout()
        while await self._send_batch(batch, content_seed, timeout) not in FINAL_STATUSES:
            timeout = DEFAULT_TIMEOUT_SECONDS
            await asyncio.sleep(self._generator.uniform(0, 2))

    async def _send_with_retries(self):
        batch = self._create_batch()
        await self._retry_batch(batch, batch.content_seeds[0])

    async def _send_without_retry(self):
        batch = self._create_batch()
        await self._send_batch(batch, batch.content_seeds[0], self._choose_timeout())

    async def _send_concurrent_duplicates(self):
        batch = self._create_batch()
        await asyncio.gather(*(self._send_batch(batch, batch.content_seeds[0]) for _ in range(3)))

    async def _send_concurrent_conflicts(self):
        batch = self._create_batch(content_count=2)
        await asyncio.gather(*(self._retry_batch(batch, seed) for seed in batch.content_seeds))

    async def _send_concurrent_first_batches(self):
        producer_id = f"{self._producer_prefix}/first-{len(self._batches_by_producer)}"
        batches = [
            self._create_batch(producer_id=producer_id, sequence=sequence, only_if_first=True)
            for sequence in range(3)
        ]
        await asyncio.gather(*(self._retry_batch(batch, *batch.content_seeds) for batch in batches))

    async def _send_overlapping_ranges(self):
        producer_id = f"{self._producer_prefix}/ranges-{len(self._batches_by_producer)}"
        batches = [
            self._create_batch(
                producer_id=producer_id,
                sequence=sequence,
                last_sequence=sequence + self._generator.randrange(6),
            )
            for sequence in self._generator.sample(range(12), 4)
        ]
        batches[0].content_seeds = [EMPTY_CONTENT_SEED]
        await asyncio.gather(*(self._retry_batch(batch, *batch.content_seeds) for batch in batches))

    async def _resend_acknowledged_batch(self):
        if operation := self.create_duplicate():
            if self._generator.random() < 0.3:
                operation.content_seed = self._generator.getrandbits(40)
            await self._send_request(operation)
