#!/usr/bin/env python3
"""Prints the score-before-learn log loss of neurocut, Vowpal Wabbit and LightGBM on CSV tables.

Each table needs a column of labels 0 and 1. All systems get the fields that `neurocut draft` keeps.
"""

import argparse
import itertools
import math
import re
import subprocess
import tempfile
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from peer_models import predict_with_lightgbm, predict_with_vowpal_wabbit, read_table

SYSTEMS = ["neurocut", "half-draft", "vw", "vw-quadratic", "lightgbm"]
DEFAULT_PROGRAM = Path(__file__).resolve().parents[2] / "build/bin/neurocut"


def compute_losses(scores: Any, labels: Any) -> list[float]:
    """Returns the mean log loss of all rows, and that of the second half."""
    losses = -np.log(np.clip(np.where(labels == 1, scores, 1 - scores), 1e-7, 1))
    return [losses.mean(), losses[len(losses) // 2 :].mean()]


def compute_default_step_rows(row_count: int) -> int:
    """Returns the size to which the steps of `neurocut train` grow."""
    return min(max(int(0.5 * math.sqrt(row_count)) // 100 * 100, 100), 10_000)


class Comparison:
    def __init__(self, path: Path, directory: Path, options: argparse.Namespace) -> None:
        self._path = path
        self._directory = directory
        self._options = options

    def _run_neurocut(self, *arguments: object) -> str:
        command = [str(argument) for argument in (self._options.program, *arguments)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"{' '.join(command)} failed: {result.stderr}")
        return result.stdout

    def _draft_model(self, path: Path) -> str:
        return self._run_neurocut("draft", path, "--label", self._options.label)

    def _draft_from_first_half(self, row_count: int) -> str:
        """A draft uses labels, so this one is the control for the second half's loss."""
        half_path = self._directory / "half.csv"
        with self._path.open() as source, half_path.open("w") as target:
            target.writelines(itertools.islice(source, 1 + row_count // 2))
        return self._draft_model(half_path)

    def _train_cluster(self, model_text: str) -> list[float]:
        directory = Path(tempfile.mkdtemp(dir=self._directory))
        model_path = directory / "model.toml"
        model_path.write_text(model_text)
        cluster = ["--data-dir", directory / "cluster"]
        output = self._run_neurocut("up", "--model", model_path, *cluster, "--detach", "--port", 0)
        try:
            arguments = ["--keep-order", "--url", re.findall(r"http://\S+\d", output)[0]]
            if self._options.step_rows:
                arguments += ["--step-rows", self._options.step_rows]
            output = self._run_neurocut(
                "train", self._path, "--label", self._options.label, *arguments
            )
        finally:
            self._run_neurocut("down", *cluster)
        return [float(loss) for loss in re.findall(r"log loss ([\d.]+)", output)]

    def print_losses(self) -> None:
        model_text = self._draft_model(self._path)
        table = read_table(
            str(self._path), self._options.label, tomllib.loads(model_text)["features"]
        )
        row_count = len(table.labels)
        delay_rows = self._options.step_rows or compute_default_step_rows(row_count)

        def run_vowpal_wabbit(options: str) -> list[float]:
            return compute_losses(
                predict_with_vowpal_wabbit(table, delay_rows, options), table.labels
            )

        runners: dict[str, Callable[[], list[float]]] = {
            "neurocut": lambda: self._train_cluster(model_text),
            "half-draft": lambda: self._train_cluster(self._draft_from_first_half(row_count)),
            "vw": lambda: run_vowpal_wabbit(""),
            "vw-quadratic": lambda: run_vowpal_wabbit("-q ::"),
            "lightgbm": lambda: compute_losses(predict_with_lightgbm(table), table.labels),
        }
        for system in self._options.systems:
            losses = [f"{loss:.4f}" for loss in runners[system]()]
            print(self._path.stem, row_count, delay_rows, system, *losses, sep=",", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tables", nargs="+", type=Path)
    parser.add_argument("--label", default="label")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--step-rows", type=int, help="label delay; by default that of `train`")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    options = parser.parse_args()
    print("table,rows,step_rows,system,loss,second_half_loss")
    for path in options.tables:
        with tempfile.TemporaryDirectory() as directory:
            Comparison(path, Path(directory), options).print_losses()


if __name__ == "__main__":
    main()
