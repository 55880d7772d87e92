#!/usr/bin/python3
"""Times `draft`, `up`, `train` and `score` of one file with default options (docs/performance.md).

The programs take turns in each round, and each run has a new cluster. Times include the start of
the process. Vowpal Wabbit reads a copy of the file in its own format, which is written untimed.
"""

import argparse
import csv
import json
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "partition"))

from local_cluster import BINARY, Cluster, read_cpu_seconds

ROLES = ("gateway", "controller", "server")


@dataclass
class Timing:
    seconds: float
    cpu_seconds: float
    output: str  # The end of standard output and standard error.


def time_command(*arguments: object) -> Timing:
    with tempfile.TemporaryFile() as output:
        start_time = time.monotonic()
        process = subprocess.Popen(list(map(str, arguments)), stdout=output, stderr=output)
        _, status, usage = os.wait4(process.pid, 0)
        seconds = time.monotonic() - start_time
        output.seek(max(0, output.tell() - (1 << 20)))
        text = output.read().decode()
    if status != 0:
        sys.exit(f"{arguments} exited with {os.waitstatus_to_exitcode(status)}: {text[-2000:]}")
    return Timing(seconds, usage.ru_utime + usage.ru_stime, text)


def time_client(cluster: Cluster, *arguments: object) -> tuple[str, str]:
    """Returns the formatted times, and the command's output."""
    start_seconds = [read_cpu_seconds(cluster.list_pids(role)) for role in ROLES]
    timing = time_command(*arguments, *cluster.list_client_options())
    cpu_seconds = [timing.cpu_seconds] + [
        read_cpu_seconds(cluster.list_pids(role)) - start
        for role, start in zip(ROLES, start_seconds, strict=True)
    ]
    cpu_text = " ".join(f"{seconds:.1f}" for seconds in cpu_seconds)
    return f"{timing.seconds:.2f} s (CPU {cpu_text})", timing.output


def list_label_options(arguments: argparse.Namespace) -> list[str]:
    positive_options = [f"--positive={arguments.positive}"] if arguments.positive else []
    return [f"--label={arguments.label}", *positive_options]


def choose_model(binary: str, arguments: argparse.Namespace, directory: str) -> Path:
    if arguments.model:
        return Path(arguments.model)
    model = Path(directory, "model.toml")
    command = [binary, "draft", arguments.file, *list_label_options(arguments)]
    model.write_bytes(subprocess.run(command, capture_output=True, check=True).stdout)
    return model


def time_neurocut(binary: str, arguments: argparse.Namespace) -> str:
    label_options = list_label_options(arguments)
    draft = time_command(binary, "draft", arguments.file, *label_options)
    with tempfile.TemporaryDirectory() as directory:
        model = choose_model(binary, arguments, directory)
        cluster = Cluster(Path(directory), is_secure=False)
        data_option = f"--data-dir={directory}/cluster"
        up_options = [f"--model={model}", data_option, "--port=0", "--detach", *arguments.up_option]
        try:
            up = time_command(binary, "up", *up_options)
            train, summary = time_client(cluster, binary, "train", arguments.file, *label_options)
            score, _ = time_client(cluster, binary, "score", arguments.file)
        finally:
            time_command(binary, "down", data_option)
    version, log_loss = re.findall(r"at version (\d+)\n.*?log loss ([\d.]+)", summary)[0]
    return (
        f"draft {draft.seconds:.2f} s, up {up.seconds:.2f} s, train {train}, version {version}, "
        f"log loss {log_loss}, score {score}"
    )


def write_vowpal_wabbit_rows(arguments: argparse.Namespace, model: Path, path: Path) -> None:
    """A number becomes the category of its magnitude, with four buckets for each factor of 2."""
    features = tomllib.loads(model.read_text())["features"]
    with arguments.file.open(newline="") as lines, path.open("w") as output:
        is_json = arguments.file.suffix == ".jsonl"
        for row in map(json.loads, lines) if is_json else csv.DictReader(lines):
            cells = {name: row[name] for name in features.get("categorical", [])}
            for name in features.get("numeric", []):
                if row[name]:
                    cells[name] = math.floor(4 * math.log2(1 + abs(float(row[name]))))
            label = 1 if str(row[arguments.label]) == (arguments.positive or "1") else -1
            print(label, "|", *(f"{name}={cell}" for name, cell in cells.items()), file=output)


def time_vowpal_wabbit(python: str, rows_path: Path) -> str:
    command = [python, "-m", "vowpalwabbit", "--loss_function=logistic", "-d", rows_path]
    weights_path = rows_path.with_suffix(".weights")
    train = time_command(*command, "-b", 22, "-f", weights_path)
    score = time_command(*command, "-t", "-i", weights_path, "-p", rows_path.with_suffix(".scores"))
    log_loss = float(re.findall(r"average loss = (\S+)", train.output)[0])
    return f"train {train.seconds:.2f} s, log loss {log_loss:.4f}, score {score.seconds:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="CSV with commas, or JSON Lines named *.jsonl")
    parser.add_argument("label", help="the label's column")
    parser.add_argument("--positive", help="the label that means 1")
    parser.add_argument("--model", type=Path, help="default: each binary's own draft")
    parser.add_argument("--binary", action="append", help="may be repeated")
    parser.add_argument("--up-option", action="append", default=[], help="may be repeated")
    parser.add_argument("--vowpal-wabbit", metavar="PYTHON", help="a Python with that package")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    binaries = arguments.binary or [BINARY]
    print(f"CPU seconds are those of the client, {', '.join(f'{role}s' for role in ROLES)}")
    with tempfile.TemporaryDirectory() as directory:
        rows_path = Path(directory, "rows.vw")
        if arguments.vowpal_wabbit:
            model = choose_model(binaries[0], arguments, directory)
            write_vowpal_wabbit_rows(arguments, model, rows_path)
        for _ in range(arguments.rounds):
            for binary in binaries:
                print(f"{binary}: {time_neurocut(binary, arguments)}", flush=True)
            if arguments.vowpal_wabbit:
                figures = time_vowpal_wabbit(arguments.vowpal_wabbit, rows_path)
                print(f"Vowpal Wabbit: {figures}", flush=True)


if __name__ == "__main__":
    # So that the cluster is stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    main()
