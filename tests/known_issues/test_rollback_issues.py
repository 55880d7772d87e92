"""Rollbacks above the memory limit."""

import json
import random
import time

import pytest
from known_issue import check_promise, known_issue, start_client

pytestmark = known_issue

FIELDS = [f"f{index:02}" for index in range(48)]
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


def make_rows(seed, row_count):
    generator = random.Random(seed)
    return [{f: f"v{generator.randrange(100_000)}" for f in FIELDS} for _ in range(row_count)]


@pytest.mark.manual
def test_three_replicas_keep_a_standby_during_a_large_rollback(configure_cluster, resources):
    """It needs 5 GB of memory."""
    cluster = configure_cluster(model_text=DENSE_MODEL, replicas=3)
    cluster.start()
    gateway = cluster.get_gateway()
    for sequence in range(24):
        batch = {"producer_id": "ledger", "sequence": sequence, "labels": [0, 1] * 20}
        gateway.train_batch(batch | {"transactions": make_rows(sequence, 40)})
    cluster.wait_until_healthy()
    start_client(resources, cluster, "rollback", to_version=0)
    cluster.wait_for_log_line("it restores the snapshot of a rollback")
    with cluster.pause_nodes("server-0"):
        for _ in range(100):
            response = gateway.send_request("/v1/score", {"transactions": make_rows(0, 1)})
            check_promise(response.status_code == 200, response.text)
            time.sleep(0.05)
