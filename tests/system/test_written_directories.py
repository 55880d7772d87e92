"""Network directories that another tool wrote are read as their author meant, or refused."""

import json
import struct

import pytest
from harness.processes import get_error_output, run_neurocut

LAYERS = "[network]\nlayer_sizes = [64, 1]\n"
FEATURES = '[features]\ncategorical = ["customer"]\n'
NEURON_TENSORS = {
    "neuron_id": ("U32", struct.pack("<65I", *range(65))),
    "neuron_bias": ("F32", bytes(4 * 65)),
    "neuron_output_weight": ("F32", bytes(4 * 65)),
}
CONNECTION_TENSORS = {
    "connection_source": ("U32", struct.pack("<I", 0)),
    "connection_target": ("U32", struct.pack("<I", 64)),
    "connection_weight": ("F32", struct.pack("<f", 0.5)),
}


def write_part(path, tensors, offsets, size, metadata="{}"):
    data = bytearray(size)
    header = {"__metadata__": "METADATA"}
    for (name, (dtype, value)), begin in zip(tensors.items(), offsets, strict=True):
        end = begin + len(value)
        header[name] = {"dtype": dtype, "shape": [len(value) // 4], "data_offsets": [begin, end]}
        data[begin:end] = value
    text = json.dumps(header).replace('"METADATA"', metadata).encode()
    path.write_bytes(struct.pack("<Q", len(text)) + text + data)


def write_directory(directory, model_text=LAYERS, offsets=(0, 4, 8), size=12, metadata="{}"):
    (directory / "model.toml").write_text(model_text)
    write_part(directory / "part-0.safetensors", CONNECTION_TENSORS, offsets, size, metadata)
    write_part(directory / "part-1.safetensors", NEURON_TENSORS, (0, 260, 520), 780)


def test_tensors_may_be_in_any_order(tmp_path):
    write_directory(tmp_path, offsets=(8, 0, 4), metadata='{"format": "np"}')
    run_neurocut("inspect", tmp_path)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"offsets": (4, 0, 4), "size": 8}, "overlap"),
        ({"size": 16}, "belong to no tensor"),
        ({"offsets": (0, 4, 12), "size": 16}, "belong to no tensor"),
        ({"metadata": "[" * 200_000 + "]" * 200_000}, "__metadata__"),
        ({"metadata": '{"key": ' + "[" * 200_000 + "]" * 200_000 + "}"}, "__metadata__"),
    ],
    ids=["overlap", "trailing bytes", "gap", "nested metadata", "nested value"],
)
def test_invalid_part_is_refused_by_name(tmp_path, options, cause):
    write_directory(tmp_path, **options)
    error = get_error_output("inspect", tmp_path)
    assert "part-0.safetensors" in error
    assert cause in error


def test_features_need_a_version_of_the_defaults(tmp_path, start_cluster):
    network = tmp_path / "network"
    network.mkdir()
    write_directory(network, FEATURES + LAYERS)
    (tmp_path / "hosts.txt").write_text("127.0.0.2 a\n127.0.0.3 b\n127.0.0.4 c\n")
    options = {"hosts": tmp_path / "hosts.txt", "output": tmp_path / "deployment"}
    assert "defaults.version" in get_error_output("init", model=network, **options)

    # A stored cluster of version 1 still accepts the directory that an earlier release took.
    write_directory(network, "[defaults]\nversion = 1\n" + FEATURES + LAYERS)
    cluster = start_cluster(model=network, servers=1)
    cluster.stop()
    write_directory(network, FEATURES + LAYERS)
    cluster.start(model=network)
