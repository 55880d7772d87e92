"""How far a score can be from a float64 evaluation (docs/failures.md, Fault model)."""

import math

import pytest
from harness.processes import run_neurocut

INPUT_VALUE = 1 + 2**-13
# The first activation needs 26 bits. Each later layer multiplies its rounding error by 128, and
# the bias returns the rounded value to 0.5.
WEIGHTS = [0.5 + 2**-13, 128, 128, 128]
BIASES = [0, -63.5 - 2**-6 - 2**-7, -63.5, -63.5]


@pytest.fixture
def reply(start_cluster, tmp_path):
    edges = (f"{index},{index + 1},{weight!r}\n" for index, weight in enumerate(WEIGHTS))
    (tmp_path / "edges.csv").write_text("".join(edges))
    biases = (f"{index + 1},{bias!r}\n" for index, bias in enumerate(BIASES))
    (tmp_path / "biases.csv").write_text("".join(biases))
    options = {"biases": tmp_path / "biases.csv", "last_layer_output_weight": 1}
    run_neurocut("import", tmp_path / "edges.csv", output=tmp_path / "network", **options)
    gateway = start_cluster(model=tmp_path / "network", servers=1).get_gateway()
    row = {"indices": [0], "values": [INPUT_VALUE]}
    return gateway.fetch_json("/v1/score", {"inputs": [row]})


def evaluate_in_float64():
    """Returns the logit, and the stated bound on its difference from the served one."""
    activation, error_bound = INPUT_VALUE, 0
    for weight, bias in zip(WEIGHTS, BIASES, strict=True):
        activation = weight * activation + bias
        error_bound = abs(weight) * error_bound + 2**-24 * 0.51 + 3 * 2**-33
    return activation, error_bound


def test_four_layers_amplify_one_rounding_error_within_the_stated_bound(reply):
    assert reply["logits"] == [0.5]
    activation, error_bound = evaluate_in_float64()
    assert activation == 0.5 + 2**-5
    assert activation - 0.5 <= error_bound


def test_score_follows_the_float32_arithmetic_and_not_float64(reply):
    float64_logit, _ = evaluate_in_float64()
    assert reply["scores"][0] == pytest.approx(1 / (1 + math.exp(-0.5)), abs=2**-24)
    assert abs(reply["scores"][0] - 1 / (1 + math.exp(-float64_logit))) > 0.007
