"""Times score requests through each client of a running cluster, one request at a time.

Usage: PYTHONPATH=clients/python ~/.cache/neurocut/standard-clients/bin/python \
           bench/gateway/time_interfaces.py HOST:PORT

The model needs the fields customer, terminal and amount, and no credentials. Each time includes the
client's encoding and decoding, and for curl and grpcurl the start of the process.
"""

import base64
import importlib
import json
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from neurocut import Client

# From the row count to the number of repetitions.
REPETITION_COUNTS = {1: 100, 100: 50, 10_000: 9}
TIMEOUT_MS = 60_000

Rows = list[dict[str, Any]]


def make_rows(row_count: int) -> Rows:
    return [
        {"customer": f"c{index}", "terminal": f"t{index % 97}", "amount": index + 0.5}
        for index in range(row_count)
    ]


def make_triton_scorer(protocol: str, address: str) -> Callable[[Rows], object]:
    numpy = importlib.import_module("numpy")
    module = importlib.import_module(f"tritonclient.{protocol}")
    client = module.InferenceServerClient(address)

    def score_rows(rows: Rows) -> object:
        inputs = []
        for name in rows[0]:
            datatype, dtype = ("FP64", float) if name == "amount" else ("BYTES", object)
            inputs.append(module.InferInput(name, [len(rows)], datatype))
            inputs[-1].set_data_from_numpy(numpy.array([row[name] for row in rows], dtype))
        return client.infer("fraud", inputs, parameters={"timeout_ms": TIMEOUT_MS}).as_numpy(
            "score"
        )

    return score_rows


def run_command(command: list[str], request: object) -> object:
    body = json.dumps(request).encode()
    return json.loads(subprocess.run(command, input=body, capture_output=True, check=True).stdout)


def score_with_curl(address: str, rows: Rows) -> object:
    command = ["curl", "--fail", "--data-binary", "@-", f"http://{address}/v1/score"]
    return run_command(command, {"transactions": rows, "timeout_ms": TIMEOUT_MS})


def score_with_grpcurl(address: str, rows: Rows) -> object:
    inputs = []
    for name in rows[0]:
        elements = [base64.b64encode(str(row[name]).encode()).decode() for row in rows]
        tensor = {"name": name, "datatype": "BYTES", "shape": [len(rows)]}
        inputs.append(tensor | {"contents": {"bytes_contents": elements}})
    program = str(Path(sys.executable).with_name("grpcurl"))
    command = [
        program,
        "-plaintext",
        "-d",
        "@",
        address,
        "inference.GRPCInferenceService/ModelInfer",
    ]
    parameters = {"timeout_ms": {"int64_param": TIMEOUT_MS}}
    return run_command(command, {"model_name": "fraud", "inputs": inputs, "parameters": parameters})


def main(address: str) -> None:
    client = Client(f"http://{address}")
    scorers: dict[str, Callable[[Rows], object]] = {
        "neurocut.Client": lambda rows: client.score_rows(rows, timeout_ms=TIMEOUT_MS),
        "tritonclient.http": make_triton_scorer("http", address),
        "tritonclient.grpc": make_triton_scorer("grpc", address),
        "curl": lambda rows: score_with_curl(address, rows),
        "grpcurl": lambda rows: score_with_grpcurl(address, rows),
    }
    for row_count, repetition_count in REPETITION_COUNTS.items():
        rows = make_rows(row_count)
        durations_ms: dict[str, list[float]] = {name: [] for name in scorers}
        for _ in range(repetition_count):
            for name, score_rows in scorers.items():
                # A gateway paces its passes, so a request right after another would wait.
                time.sleep(0.01)
                start = time.perf_counter()
                score_rows(rows)
                durations_ms[name].append(1000 * (time.perf_counter() - start))
        for name, values in durations_ms.items():
            median = statistics.median(values)
            print(
                f"{row_count:6} rows  {name:18} median {median:7.1f} ms  max {max(values):7.1f} ms"
            )


if __name__ == "__main__":
    main(sys.argv[1])
