"""Memory beyond the documented bounds."""

import json
import os
import random
import re
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness.processes import build_command, measure_resident_megabytes
from harness.workload import BENCH_MODEL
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


@pytest.mark.manual
def test_slow_peer_does_not_triple_the_memory_of_a_healthy_server(
    start_cluster, resources, tmp_path
):
    """The peer runs for 3 ms in every 400. It takes up to 3 minutes."""
    cluster = start_cluster(BENCH_MODEL.replace("5_000", "50_000"), servers=2, replicas=2)
    command = build_command(
        "bench", url=cluster.list_urls()[0], score_rate=50, train_rate=1000, duration=600
    )
    bench = resources.enter_context(subprocess.Popen(command, cwd=tmp_path))
    resources.callback(bench.kill)
    time.sleep(10)
    assert bench.poll() is None
    healthy_pid, slow_pid = cluster.get_pid("server-0"), cluster.get_pid("server-1")
    initial_megabytes = measure_resident_megabytes(healthy_pid)
    resources.callback(os.kill, slow_pid, signal.SIGCONT)
    for _ in range(400):
        os.kill(slow_pid, signal.SIGSTOP)
        time.sleep(0.397)
        os.kill(slow_pid, signal.SIGCONT)
        time.sleep(0.003)
        megabytes = measure_resident_megabytes(healthy_pid)
        check_promise(
            megabytes <= 3 * initial_megabytes,
            f"it grew from {initial_megabytes} to {megabytes} MB",
        )
