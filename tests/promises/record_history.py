"""Sends scores, batches and reads to every gateway, and records them for check_history.py.

The cluster must run the model.toml of this directory. Needs only the standard library.
SIGTERM ends the load early. The client then resolves every batch of unknown outcome.
"""

import argparse
import asyncio
import contextlib
import gzip
import random
import signal
import sys
import time
from pathlib import Path

from history_file import Operation
from recording_client import RecordingClient
from training_workload import TrainingWorkload

# The limits of all request kinds together keep the connections below 1,024 file descriptors.
MAX_TRAINING_TASK_COUNT = 150
MAX_READ_TASK_COUNT = 20
MIN_FINAL_COMMIT_COUNT = 3


class Recorder:
    def __init__(self, client, seed):
        self._client = client
        self._generator = random.Random(seed)
        self._training = TrainingWorkload(client, self._generator, f"seed-{seed}")
        self._gateway_indices = range(len(client.urls))
        self._producers_to_resolve = []

    async def send_load(self, score_rate, batch_rate):
        """Runs until it is cancelled."""
        loops = [
            self._spawn_tasks(
                batch_rate, MAX_TRAINING_TASK_COUNT, self._training.run_random_scenario
            ),
            self._spawn_tasks(20, MAX_READ_TASK_COUNT, self._resolve_next_producer),
        ]
        gateway_rate = score_rate / len(self._gateway_indices)
        for index in self._gateway_indices:
            loops += [
                self._spawn_tasks(gateway_rate, MAX_READ_TASK_COUNT, self._send_pipeline, index),
                self._spawn_tasks(4, MAX_READ_TASK_COUNT, self._read_status, index),
                self._probe_version_order(index),
            ]
        async with asyncio.TaskGroup() as group:
            for loop in loops:
                group.create_task(loop)

    async def read_final_state(self):
        """Resolves all batches, then reads a score and the status from every gateway.

        Repeats if applied_rows changes meanwhile, because an abandoned batch may commit late.
        Commits must advance between the rounds, or such a batch could outlast both in a stall.
        """
        previous_row_counts, row_counts = None, []
        while row_counts != previous_row_counts:
            min_version = self._client.highest_version + MIN_FINAL_COMMIT_COUNT
            while self._client.highest_version < min_version:
                await self._read_status(0)
                await asyncio.sleep(0.05)
            for producer_id in self._training.get_producer_ids():
                while not await self._training.resolve_batches(producer_id):
                    await asyncio.sleep(0.05)
            previous_row_counts, row_counts = row_counts, []
            for index in self._gateway_indices:
                await self._retry_until_version(self._send_score, index)
                status = await self._retry_until_version(self._read_status, index)
                row_counts.append(status.response["applied_rows"])

    async def _retry_until_version(self, send_request, gateway_index):
        while (operation := await send_request(gateway_index)).version is None:
            await asyncio.sleep(0.2)
        return operation

    async def _spawn_tasks(self, rate, max_task_count, function, *arguments):
        """Calls `function` as a Poisson process with `rate` calls a second."""
        semaphore = asyncio.Semaphore(max_task_count)
        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(self._generator.expovariate(rate))
                await semaphore.acquire()
                task = group.create_task(function(*arguments))
                task.add_done_callback(lambda _: semaphore.release())

    def _create_score(self):
        return Operation("score", content_seed=self._generator.getrandbits(24))

    async def _send_score(self, gateway_index):
        operation = self._create_score()
        await self._client.send_requests(gateway_index, [operation])
        return operation

    async def _read_status(self, gateway_index):
        operation = Operation("status")
        await self._client.send_requests(gateway_index, [operation])
        return operation

    async def _send_pipeline(self, gateway_index):
        """A request that waits for a version or a commit finishes after the ones behind it."""
        operations = [self._create_score() for _ in range(self._generator.choice([1, 1, 2, 4]))]
        draw = self._generator.random()
        if draw < 0.15:
            operations[0].options["min_version"] = self._client.highest_version + 2
        elif draw < 0.25:
            operations[0].options["timeout_ms"] = self._generator.choice([5, 15_000])
        elif draw < 0.3 and (duplicate := self._training.create_duplicate()):
            operations.insert(self._generator.randrange(len(operations) + 1), duplicate)
        await self._client.send_requests(gateway_index, operations)

    async def _probe_version_order(self, gateway_index):
        """Scores as soon as any gateway shows a new version, when a lagging one would regress."""
        event = self._client.new_version_events[gateway_index]
        while True:
            await event.wait()
            event.clear()
            await self._send_score(gateway_index)

    async def _resolve_next_producer(self):
        self._producers_to_resolve = self._producers_to_resolve or self._training.get_producer_ids()
        if self._producers_to_resolve:
            await self._training.resolve_batches(self._producers_to_resolve.pop())


async def record_history(arguments, history_file):
    token = arguments.token_file.read_text().split()[0] if arguments.token_file else None
    client = RecordingClient(arguments.urls.split(","), token, arguments.ca_file, history_file)
    recorder = Recorder(client, arguments.seed)
    load = asyncio.create_task(recorder.send_load(arguments.score_rate, arguments.batch_rate))
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, load.cancel)
    asyncio.get_running_loop().call_later(arguments.seconds, load.cancel)
    print(f"History time 0 is Unix time {time.time() - client.get_time():.3f}", flush=True)
    with contextlib.suppress(asyncio.CancelledError):
        await load
    await asyncio.wait_for(recorder.read_final_state(), arguments.drain_timeout)
    print(f"Recorded {client.get_time():.0f} s, up to version {client.highest_version}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", required=True, help="gateway URLs, separated by commas")
    parser.add_argument("--token-file", type=Path, help="a token with the admin right")
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument("--output", type=Path, required=True, help="the history file to create")
    parser.add_argument("--seed", type=int, required=True, help="unique among a cluster's clients")
    parser.add_argument("--seconds", type=float, default=300, help="duration of the load")
    parser.add_argument("--score-rate", type=float, default=60, help="pipelines a second")
    parser.add_argument("--batch-rate", type=float, default=40, help="batches a second")
    parser.add_argument("--drain-timeout", type=float, default=180, help="seconds after the load")
    arguments = parser.parse_args()
    with gzip.open(arguments.output, "xt") as history_file:
        try:
            asyncio.run(record_history(arguments, history_file))
        except TimeoutError:
            sys.exit(f"service did not return within --drain-timeout {arguments.drain_timeout}")


if __name__ == "__main__":
    main()
