"""Compares one training step of a running cluster with PyTorch's autograd in float64.

Usage: python3 tests/system/check_training_step.py build/bin/neurocut URL

It needs PyTorch and a cluster with no other producer. It applies one batch of random rows.
"""

import json
import re
import subprocess
import sys
import tempfile
import tomllib
import urllib.request
import uuid
from pathlib import Path

import numpy as np
import torch

ROW_COUNT = 32
INPUTS_PER_ROW = 6
TOLERANCE = 1e-5


def export_model(binary: str, url: str) -> tuple[dict, dict]:
    """Returns model.toml and the tensors, read by the example of docs/networks.md."""
    example = {}
    text = (Path(__file__).parents[2] / "docs/networks.md").read_text()
    section = text.split("# Scoring an export with NumPy\n")[1]
    exec(re.search(r"```python\n(.*?)```", section, re.DOTALL)[1], example)
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent, "export")
        subprocess.run([binary, "export", directory, "--url", url], check=True)
        model = tomllib.loads((directory / "model.toml").read_text())
        _, arrays = example["load_network"](directory)
    order = np.lexsort((arrays["connection_target"], arrays["connection_source"]))
    arrays |= {name: array[order] for name, array in arrays.items() if "connection" in name}
    arrays["output_bias"] = np.array(model["network"]["output_bias"])
    return model, {
        name: torch.tensor(array.astype(np.int64 if array.dtype.kind == "u" else np.float64))
        for name, array in arrays.items()
    }


def compute_step(model: dict, tensors: dict, inputs: torch.Tensor, labels: torch.Tensor) -> dict:
    """Returns the parameters after one step, by the rules of docs/model.md."""
    network, training = model["network"], model["training"]
    names = ("connection_weight", "neuron_bias", "neuron_output_weight", "output_bias")
    weight, bias, output_weight, output_bias = (tensors[n].clone().requires_grad_() for n in names)
    source, target = tensors["connection_source"], tensors["connection_target"]
    sizes = network["layer_sizes"]
    layers = torch.repeat_interleave(torch.tensor(sizes))
    activations = torch.nn.functional.pad(inputs, (0, sum(sizes[1:])))
    for layer in range(1, len(sizes)):
        sums = torch.zeros_like(activations).index_add(1, target, activations[:, source] * weight)
        outputs = torch.nn.functional.hardtanh(
            sums + bias - network["thresholds"][layer], 0, network["activation_cap"]
        )
        if limit := np.broadcast_to(training["hidden"]["max_active"], len(sizes) - 1)[layer - 1]:
            order = (outputs * (layers == layer)).argsort(dim=1, descending=True, stable=True)
            outputs = outputs.scatter(1, order[:, limit:], 0)
        activations = torch.where(layers == layer, outputs, activations)
    torch.nn.functional.binary_cross_entropy_with_logits(
        activations @ output_weight + output_bias, labels, reduction="sum"
    ).backward()

    def get_neuron_settings(key: str) -> torch.Tensor:
        hidden_values = np.broadcast_to(training["hidden"][key], len(sizes) - 1)
        return torch.tensor([training["input"].get(key, 0), *hidden_values])[layers]

    def compute_adagrad_step(gradient: torch.Tensor, square_sum: torch.Tensor) -> torch.Tensor:
        return gradient / (square_sum + gradient**2 + 1).sqrt()

    clip = get_neuron_settings("clip")
    weight_step = get_neuron_settings("connection_rate")[target] * weight.grad
    new_bias = bias - (get_neuron_settings("bias_rate") * bias.grad).clamp(-clip, clip)
    is_regulated = get_neuron_settings("target_active") > 0
    output_step = compute_adagrad_step(output_weight.grad, tensors["neuron_output_square_sum"])
    output_bias_step = compute_adagrad_step(output_bias.grad, network["output_bias_square_sum"])
    return {
        "connection_weight": weight - weight_step.clamp(-clip[target], clip[target]),
        "neuron_bias": torch.where(is_regulated, new_bias.clamp(max=0), new_bias),
        "neuron_output_weight": output_weight - get_neuron_settings("output_rate") * output_step,
        "output_bias": output_bias - training["output_bias_rate"] * output_bias_step,
    }


def main() -> int:
    binary, url = sys.argv[1:]
    model, tensors = export_model(binary, url)
    generator = np.random.default_rng(model["network"].get("applied_rows", 0))
    inputs = torch.zeros(ROW_COUNT, model["network"]["layer_sizes"][0], dtype=torch.float64)
    rows = []
    for row in inputs:
        indices = sorted(generator.choice(len(row), INPUTS_PER_ROW, replace=False).tolist())
        row[indices] = 1
        rows.append({"indices": indices, "values": [1.0] * INPUTS_PER_ROW})
    labels = generator.integers(0, 2, ROW_COUNT).tolist()
    batch = {"producer_id": uuid.uuid4().hex, "sequence": 1, "inputs": rows, "labels": labels}
    urllib.request.urlopen(f"{url}/v1/train", json.dumps(batch).encode()).close()
    _, actual_tensors = export_model(binary, url)
    errors = []
    expected_tensors = compute_step(model, tensors, inputs, torch.tensor(labels).double())
    for name, expected in expected_tensors.items():
        change = (actual_tensors[name] - tensors[name]).abs()
        errors.append((actual_tensors[name] - expected).abs().max().item())
        print(
            f"{name}: {change.count_nonzero()} changed, by up to {change.max():.1e}; "
            f"largest error {errors[-1]:.1e}"
        )
    return int(not all(error <= TOLERANCE for error in errors))


if __name__ == "__main__":
    sys.exit(main())
