"""Concurrent first runs of `neurocut train` agree on one batch size."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness.workload import make_batch, make_transactions


def test_one_of_concurrent_only_if_first_batches_is_applied(start_cluster):
    cluster = start_cluster(servers=2, gateways=2)
    gateways = [cluster.get_gateway(index) for index in range(2)]
    batches = [
        make_batch(sequence, producer_id=f"producer-{index}") | {"only_if_first": True}
        for index in range(5)
        for sequence in range(6)
    ]

    def send_batch(batch):
        return gateways[batch["sequence"] % 2].send_until_decided("/v1/train", batch).status_code

    with ThreadPoolExecutor(len(batches)) as threads:
        status_codes = list(threads.map(send_batch, batches))
    assert sorted(status_codes) == 5 * [200] + 25 * [409]
    assert list(map(send_batch, batches)) == status_codes
    assert gateways[0].get_status()["applied_rows"] == 5 * 50


def test_concurrent_runs_with_different_batch_sizes_apply_each_row_once(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, secure=True)
    path = tmp_path / "rows.jsonl"
    rows = make_transactions("file", 600)
    path.write_text("".join(json.dumps(row | {"y": i % 2}) + "\n" for i, row in enumerate(rows)))

    def run_train(batch_rows):
        cluster.run_client("train", path, label="y", batch_rows=batch_rows, right="train")

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(run_train, [30, 50, 70, 100]))
    assert cluster.get_gateway().get_status()["applied_rows"] == len(rows)
