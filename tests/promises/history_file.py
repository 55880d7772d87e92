"""The history of one client process: gzip-compressed JSON Lines, one Operation on each line."""

import gzip
import json
from dataclasses import dataclass, field

NO_RESPONSE = 0


def get_claimed_sequences(options):
    return set(range(options["sequence"], options.get("last_sequence", options["sequence"]) + 1))


@dataclass(eq=False)
class Operation:
    """One HTTP request and its response."""

    route: str  # "score", "train", "status" or "producers".
    options: dict = field(default_factory=dict)  # The request's keys, except rows and labels.
    content_seed: int | None = None  # See request_rows.generate_content.
    gateway_index: int = 0
    connection_id: int = 0
    request_index: int = 0  # Counts the requests of one connection.
    # Seconds on the client's CLOCK_BOOTTIME, before the first write and after the last read.
    send_time: float = 0
    receive_time: float = 0
    status: int = NO_RESPONSE
    response: dict = field(default_factory=dict)
    client_index: int = 0  # Times are comparable only within one client.

    @property
    def version(self):
        return self.response.get("version")

    @property
    def batch_id(self):
        return self.options["producer_id"], self.options["sequence"]

    @property
    def sequences(self):
        return get_claimed_sequences(self.options)

    def __str__(self):
        return json.dumps(vars(self), separators=(",", ":"))


def read_histories(paths):
    operations = []
    for client_index, path in enumerate(paths):
        with gzip.open(path, "rt") as file:
            for line in file:
                operations.append(Operation(**json.loads(line) | {"client_index": client_index}))
    return operations
