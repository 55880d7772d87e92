"""`import` and `calibrate` use all that the files state."""

import random
import re
import tomllib

import numpy as np
import pandas as pd
import pytest
from harness.processes import get_error_output, run_neurocut


def import_layer_sizes(path, **options):
    """Returns None if `path` is refused."""
    network = path.with_suffix(".network")
    if run_neurocut("import", path, output=network, check=False, **options).returncode == 1:
        return None
    return tomllib.loads((network / "model.toml").read_text())["network"]["layer_sizes"]


def check_layer_sizes_or_refusal(path, edges):
    reference_path = path.with_name("reference.csv")
    pd.DataFrame(edges, columns=["source", "target", "weight"]).to_csv(reference_path, index=False)
    expected_sizes = import_layer_sizes(reference_path)
    assert expected_sizes
    assert import_layer_sizes(path) in (None, expected_sizes)


def test_matrices_must_agree_on_a_layers_size(tmp_path):
    paths = [tmp_path / "layer-1.mtx", tmp_path / "layer-2.mtx"]
    for path, shape in zip(paths, ("4 3", "2 4"), strict=True):
        path.write_text(f"%%MatrixMarket matrix coordinate real general\n{shape} 1\n1 1 0.5\n")
    error = get_error_output("import", *paths, output=tmp_path / "network")
    assert "layer 1 has 2 neurons, but the previous file gives it 3" in error
    run_neurocut("import", *paths, output=tmp_path / "network", transpose=True)


def test_calibrated_threshold_follows_the_bias(tmp_path):
    generator = random.Random(1)
    lines = [f"{s} {t} {generator.uniform(2, 3)}\n" for s in range(20) for t in range(100)]
    (tmp_path / "layer.txt").write_text("".join(lines))
    thresholds = []
    for bias in (0, -1):
        network = tmp_path / f"network{bias}"
        run_neurocut(
            "import", tmp_path / "layer.txt", f"--bias={bias}", per_layer=True, output=network
        )
        model_file = network / "model.toml"
        model_file.write_text(
            re.sub("target_active = .*", "target_active = 10", model_file.read_text())
        )
        run_neurocut("calibrate", network)
        thresholds.append(tomllib.loads(model_file.read_text())["network"]["thresholds"][1])
    assert thresholds[1] == pytest.approx(thresholds[0] - 1, abs=1e-4)


@pytest.mark.parametrize("weight", [3.0, 3])
def test_default_pandas_header_is_no_connection(tmp_path, weight):
    path = tmp_path / "edges.csv"
    edges = [(5, 9, weight), (6, 9, weight)]
    pd.DataFrame(edges).to_csv(path, index=False)
    check_layer_sizes_or_refusal(path, edges)
    assert import_layer_sizes(path, index_row="header") == [7, 1]


def test_ids_that_r_abbreviates_can_be_declared_exact(tmp_path):
    path = tmp_path / "edges.csv"
    path.write_text("1,1e+05,0.5\n1,2e+05,0.5\n")
    assert import_layer_sizes(path) is None
    assert import_layer_sizes(path, exact_ids=True) == [2, 2]


@pytest.mark.parametrize("input_count", [50, 5])
def test_rounded_ids_do_not_merge_neurons(tmp_path, input_count):
    path = tmp_path / "edges.txt"
    edges = [(1_000_000 + index, 1 + index, 0.5) for index in range(input_count)]
    edges += [(1 + index, 0, 0.5) for index in range(input_count)]
    np.savetxt(path, edges, fmt="%g")
    check_layer_sizes_or_refusal(path, edges)


@pytest.mark.parametrize("error_value", ["#SPILL!", "#NV", "#PUUTTUU!"])
def test_spreadsheet_error_value_is_no_comment(tmp_path, error_value):
    path = tmp_path / "edges.csv"
    path.write_text(f"source,target,weight\n1,3,0.5\n{error_value},3,0.25\n")
    assert import_layer_sizes(path) is None


def test_spreadsheet_error_values_are_no_header(tmp_path):
    path = tmp_path / "edges.csv"
    path.write_text("#N/A,#N/A,#N/A\n1,3,0.5\n")
    assert "line 1" in get_error_output("import", path, output=tmp_path / "network")
