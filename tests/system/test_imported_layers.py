"""`import` and `calibrate` use all that the files state."""

import random
import re
import tomllib

import pytest
from harness.processes import get_error_output, run_neurocut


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
