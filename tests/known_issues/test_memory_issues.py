"""Memory beyond the documented bounds."""

import json
import random
import re
from pathlib import Path

import pytest
from known_issue import check_promise, known_issue

pytestmark = known_issue

FIELDS = [f"f{index:02}" for index in range(48)]
# It has 37 million connections, and a batch of ROW_COUNT rows changes about half of them.
DENSE_MODEL = f"""
[features]
categorical = {json.dumps(FIELDS)}

[network]
neurons = 9000
layer_shares = [1]
dense_neurons = 4096
seed = 11

[training.dense]
connection_rate = 0.001
output_rate = 0.0001
"""
ROW_COUNT = 240
TOLERANCE = 1.25


def read_memory_bytes(process, key):
    text = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(rf"{key}:\s+(\d+)", text)[1]) * 1024


@pytest.mark.manual
def test_replicated_steps_stay_within_the_memory_budget(configure_cluster):
    """It takes 30 s and 5 GB."""
    cluster = configure_cluster(
        model_text=DENSE_MODEL, replicas=3, checkpoint_interval_ms=3_600_000
    )
    cluster.start()
    gateway = cluster.get_gateway()
    servers = [cluster.processes[name] for name in cluster.list_names("server")]
    budget_bytes = 500_000_000 + gateway.get_status()["nodes"][0]["parameter_bytes"] // 4
    idle_bytes = {server: read_memory_bytes(server, "VmRSS") for server in servers}
    generator = random.Random(1)
    for sequence in range(4):
        rows = [
            {field: f"v{generator.randrange(100_000)}" for field in FIELDS}
            for _ in range(ROW_COUNT)
        ]
        batch = {"producer_id": "ledger", "sequence": sequence, "transactions": rows}
        batch["labels"] = [index % 2 for index in range(ROW_COUNT)]
        assert gateway.send_until_decided("/v1/train", batch).status_code in (200, 413)
    added_bytes = max(read_memory_bytes(server, "VmHWM") - idle_bytes[server] for server in servers)
    check_promise(
        added_bytes <= TOLERANCE * budget_bytes,
        f"a server grew by {added_bytes} bytes, and its budget is {budget_bytes}",
    )
