"""Producers do not run out, and archived ones survive restarts, damage and exports."""

import json
import re
import socket
from urllib.parse import urlsplit

from harness.processes import TIMEOUT_SECONDS, wait_until

PRODUCER_COUNT = 100_000
PIPELINE_DEPTH = 1000
PAGE_COUNT = 5


def make_first_batch(index):
    transactions = [{"customer": f"c{index}", "terminal": f"t{index % 97}", "amount": index % 89}]
    return {"producer_id": f"p{index}", "sequence": 0, "transactions": transactions, "labels": [0]}


def send_first_batches(connection, responses, indices):
    """Pipelines one batch for each index, and returns the indices that were not acknowledged."""
    bodies = [json.dumps(make_first_batch(index)) for index in indices]
    header = "POST /v1/train HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length"
    connection.sendall("".join(f"{header}: {len(body)}\r\n\r\n{body}" for body in bodies).encode())
    failed_indices = []
    for index in indices:
        head = b"".join(iter(lambda: responses.readline().strip(b"\n").lstrip(b"\r"), b"")).decode()
        body = responses.read(int(re.search(r"(?i)content-length: (\d+)", head)[1]))
        status_code = int(head.split()[1])
        assert status_code in (200, 429, 503, 504), body
        if status_code != 200:
            failed_indices.append(index)
    return failed_indices


def create_producers(cluster):
    url = urlsplit(cluster.list_urls()[0])
    pending = list(range(PRODUCER_COUNT))
    with (
        socket.create_connection((url.hostname, url.port), TIMEOUT_SECONDS) as connection,
        connection.makefile("rb") as responses,
    ):
        while pending:
            indices = pending[:PIPELINE_DEPTH]
            pending[:PIPELINE_DEPTH] = send_first_batches(connection, responses, indices)


def train_file(cluster, path, row_count):
    rows = "".join(f"{path.stem}{index},t,1,{index % 2}\n" for index in range(row_count))
    path.write_text("customer,terminal,amount,y\n" + rows)
    return cluster.run_client("train", path, label="y", assume="new").stdout


def test_files_are_applied_once_beyond_100000_producers(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, checkpoint_interval_ms=500)
    train_file(cluster, tmp_path / "old.csv", 150)
    create_producers(cluster)
    assert "Applied 20 rows" in train_file(cluster, tmp_path / "new.csv", 20)
    gateway = cluster.get_gateway()
    metrics = gateway.send_request("/metrics").text.splitlines()
    assert f"neurocut_producers {PRODUCER_COUNT + 2}" in metrics

    # After three checkpoints, the stored applied batch table has every batch.
    for _ in range(3):
        gateway.wait_for_checkpoint(gateway.get_status()["version"] + 1)
    cluster.kill_all_processes()
    page_directory = next(cluster.directory.rglob("ledger-page-*")).parent
    page_files = list(page_directory.glob("ledger-page-*"))
    assert len(page_files) == PAGE_COUNT
    page_files[0].unlink()
    cluster.start()
    wait_until(page_files[0].exists, "the page is fetched from another controller")
    assert cluster.get_gateway().train_batch(make_first_batch(0))["duplicate"]

    cluster.run_client("export", tmp_path / "export")
    copy = start_cluster(model=tmp_path / "export", servers=1)
    for index in range(0, PRODUCER_COUNT, 5000):
        assert copy.get_gateway().train_batch(make_first_batch(index))["duplicate"]
    assert "Skipped 150 rows" in train_file(copy, tmp_path / "old.csv", 151)
    assert copy.get_gateway().get_status()["applied_rows"] == PRODUCER_COUNT + 20 + 151
