"""The runbook "A replay cannot compute a batch" of docs/operations.md."""

import re
import struct
from pathlib import Path

import pytest
from harness.processes import run_neurocut, wait_until
from test_memory_corruption import BIAS_FIELD, LINE_BYTES, OUTPUT_WEIGHT_FIELD, find_neuron_cells

HUB_NEURON = 600
# With the largest activation_cap, a row that activates all of these exceeds the hidden mass.
HUB_FAN_OUT = 9_000
CRC32C_POLYNOMIAL = 0x82F63B78
ROWS = [{"indices": [0], "values": [1]}, {"indices": [7], "values": [1]}]
BATCH = {"producer_id": "ledger", "sequence": 0, "inputs": ROWS, "labels": [1, 1]}


def import_network(directory):
    edges = [(source, HUB_NEURON, int(source == 0)) for source in range(HUB_NEURON)]
    edges += [(HUB_NEURON, HUB_NEURON + 1 + index, 2) for index in range(HUB_FAN_OUT)]
    (directory / "edges.csv").write_text("".join("{},{},{}\n".format(*edge) for edge in edges))
    run_neurocut("import", directory / "edges.csv", "--bias=-0.5", output=directory / "network")
    path = directory / "network/model.toml"
    text = re.sub(r"(?m)^activation_cap.*\n", "", path.read_text())
    path.write_text(text.replace("[network]\n", "[network]\nactivation_cap = 1024\n"))
    return directory / "network"


def deactivate_hub(cluster):
    """Sets its bias to -1, and flips bits of its output weight so that the line's CRC matches."""
    crc = flipped_bits = 1 << 23
    for _ in range(32):
        crc = crc >> 1 ^ (CRC32C_POLYNOMIAL if crc & 1 else 0)
    pid = cluster.get_pid("server-0")
    try:
        memory = Path(f"/proc/{pid}/mem").open("r+b", buffering=0)  # noqa: SIM115
    except PermissionError:
        pytest.skip("needs permission to trace the server process")
    with memory, cluster.pause_node("server-0"):
        get_value_address = find_neuron_cells(pid, memory)
        address = get_value_address(HUB_NEURON, BIAS_FIELD)
        next_address = get_value_address(HUB_NEURON, OUTPUT_WEIGHT_FIELD)
        assert address // LINE_BYTES == next_address // LINE_BYTES, "the cells must share a line"
        memory.seek(address)
        bias_bits, weight_bits = struct.unpack("<2I", memory.read(8))
        memory.seek(address)
        memory.write(struct.pack("<2I", bias_bits ^ flipped_bits, weight_bits ^ crc))


def test_cluster_stops_until_the_omission_is_accepted(start_cluster, tmp_path):
    cluster = start_cluster(model=import_network(tmp_path), servers=1)
    gateway = cluster.get_gateway()
    assert gateway.send_until_decided("/v1/train", BATCH).status_code == 413

    # The scrub may be faster than the batch.
    def acknowledge_batch():
        gateway.wait_until_healthy()
        deactivate_hub(cluster)
        return gateway.send_until_decided("/v1/train", BATCH).status_code == 200

    wait_until(acknowledge_batch, "the corrupt server accepts the batch")
    wait_until(lambda: "--accept-omitted" in gateway.get_status()["detail"], "the replay stops")
    status = gateway.get_status()
    assert status["phase"] == "blocked"
    assert 'sequence 0 of producer "ledger"' in status["detail"]
    assert gateway.fetch_json("/v1/producers/ledger")["ranges"] == [{"first": 0, "last": 0}]

    cluster.stop()
    cluster.start(accept_omitted_batches=status["detail"].split()[-1])
    gateway = cluster.get_gateway()
    assert gateway.get_status()["applied_rows"] == 0
    assert gateway.fetch_json("/v1/producers/ledger")["ranges"] == []
    assert gateway.send_until_decided("/v1/train", BATCH).status_code == 413
    gateway.train_batch(BATCH | {"inputs": ROWS[1:], "labels": [1]})
