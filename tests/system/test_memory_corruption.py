"""Values in the memory of a running server change, as after a hardware error."""

import functools
import re
import struct
from pathlib import Path

import pytest
from harness.processes import wait_until
from harness.workload import PROBE_ROWS, make_batch

# A cache line has the keys of eight cells, and then their values; see src/engine/cell_line.h.
CELLS_PER_LINE = 8
LINE_BYTES = 64
# A neuron has three cells, whose keys are its id, 0 and 0.
BIAS_FIELD, OUTPUT_WEIGHT_FIELD, FIELD_COUNT = 0, 1, 3
NEURON_COUNT = 5_000


def make_key_pattern(first_cell):
    """Matches 100 lines of neuron cells. The highest byte of a key has checksum bits."""
    pattern = b""
    for index, cell in enumerate(range(first_cell, first_cell + 100 * CELLS_PER_LINE), 1):
        neuron, field = divmod(cell, FIELD_COUNT)
        pattern += re.escape((neuron if field == BIAS_FIELD else 0).to_bytes(3, "little")) + b"."
        pattern += b".{32}" if index % CELLS_PER_LINE == 0 else b""
    return pattern


def find_neuron_cells(pid, memory):
    """Returns get_value_address(neuron, field) for a server that holds the whole network."""
    # The bias of one of eight consecutive neurons starts a line.
    first_cells = [neuron * FIELD_COUNT for neuron in range(1, 1 + CELLS_PER_LINE)]
    patterns = {cell: re.compile(make_key_pattern(cell), re.DOTALL) for cell in first_cells}

    def get_value_address(line_address, first_cell, neuron, field):
        line_index, offset = divmod(neuron * FIELD_COUNT + field - first_cell, CELLS_PER_LINE)
        return line_address + line_index * LINE_BYTES + 4 * (CELLS_PER_LINE + offset)

    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        addresses, permissions, _, _, inode = line.split()[:5]
        begin, end = (int(address, 16) for address in addresses.split("-"))
        # Sanitizers map terabytes of shadow memory.
        if permissions == "rw-p" and inode == "0" and end - begin < 1 << 28:
            memory.seek(begin)
            region = memory.read(end - begin)
            for first_cell, pattern in patterns.items():
                if match := pattern.search(region):
                    return functools.partial(get_value_address, begin + match.start(), first_cell)
    raise AssertionError(f"process {pid} has no neuron cells")


def corrupt_output_weights(cluster, name):
    pid = cluster.get_pid(name)
    try:
        memory = Path(f"/proc/{pid}/mem").open("r+b", buffering=0)  # noqa: SIM115
    except PermissionError:
        pytest.skip("needs permission to trace the server process")
    with memory, cluster.pause_node(name):
        get_value_address = find_neuron_cells(pid, memory)
        for neuron in range(NEURON_COUNT):
            memory.seek(get_value_address(neuron, OUTPUT_WEIGHT_FIELD))
            memory.write(struct.pack("<f", 0.25))


@pytest.mark.parametrize(("replicas", "keeps_training"), [(1, False), (1, True), (3, True)])
def test_model_equals_that_of_an_intact_cluster(start_cluster, replicas, keeps_training):
    batches = [make_batch(sequence) for sequence in range(6 if keeps_training else 3)]
    intact_cluster = start_cluster(servers=1)
    gateway = intact_cluster.get_gateway()
    for batch in batches:
        gateway.train_batch(batch)
    expected = gateway.get_model_state(), gateway.score_rows(PROBE_ROWS)["logits"]
    intact_cluster.stop()

    cluster = start_cluster(servers=replicas, replicas=replicas, checkpoint_interval_ms=200)
    gateway = cluster.get_gateway()
    for batch in batches[:3]:
        gateway.train_batch(batch)
    corrupt_output_weights(cluster, "server-0")
    for batch in batches[3:]:
        gateway.train_batch(batch)

    def has_expected_model():
        gateway = cluster.get_gateway()
        return (gateway.get_model_state(), gateway.score_rows(PROBE_ROWS)["logits"]) == expected

    wait_until(has_expected_model, "the digest and the scores are those of the intact cluster")
    gateway.wait_until_healthy()
    counters = re.findall(
        r"^neurocut_server_corruptions_total\S* (\d+)", gateway.send_request("/metrics").text, re.M
    )
    assert counters == ["1"] + ["0"] * (replicas - 1)

    cluster.kill_all_processes()
    cluster.start()
    assert has_expected_model()


def test_no_score_comes_from_corrupt_memory(start_cluster):
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()
    expected = gateway.score_rows(PROBE_ROWS)["logits"]
    # The scrub may be faster than one score, so the server is corrupted again after each repair.
    for _ in range(20):
        gateway.wait_until_healthy()
        corrupt_output_weights(cluster, "server-0")
        response = gateway.send_request("/v1/score", {"transactions": PROBE_ROWS})
        assert response.status_code != 200 or response.body["logits"] == expected
