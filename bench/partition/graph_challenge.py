"""Serves the Sparse DNN Graph Challenge network, checks it, and times it beside GraphBLAS.

Needs SciPy and python-graphblas. Run it under `taskset` to give both systems the same cores.
"""

import argparse
import json
import os
import subprocess
import tarfile
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import graphblas
import numpy
import scipy

WIDTH = 1024
LAYER_COUNT = 120
CUT_LAYER_COUNT = 5
BIAS = -0.3
ACTIVATION_CAP = 32
ROWS_PER_REQUEST = 50
CONNECTION_COUNT = 4
REPEAT_COUNT = 5


def read_layer(path: Path) -> Any:
    sources, targets, weights = numpy.loadtxt(path, unpack=True)
    positions = (sources.astype(int) - 1, targets.astype(int) - 1)
    return scipy.sparse.csr_array((weights, positions), shape=(WIDTH, WIDTH))


def compute_scipy_logits(images: Any, layers: list[Any]) -> Any:
    activations = images.toarray()
    for layer in layers:
        activations = numpy.clip(activations @ layer + BIAS, 0, ACTIVATION_CAP)
    return activations.sum(axis=1)


def compute_graphblas_logits(images: Any, layers: list[Any]) -> Any:
    activations = images
    for layer in layers:
        activations = activations.mxm(layer).new()
        activations << activations.apply(graphblas.binary.plus, right=numpy.float32(BIAS))
        activations << activations.select(">", 0)
        activations << activations.apply(graphblas.binary.min, right=numpy.float32(ACTIVATION_CAP))
    return activations.reduce_rowwise().new().to_dense(fill_value=0)


@contextmanager
def run_cluster(arguments: argparse.Namespace, layer_files: list[Path]) -> Iterator[list[Any]]:
    """Imports the layers and serves them. Yields the content of nodes.json."""

    def run_neurocut(*command: object) -> None:
        subprocess.run([arguments.neurocut, *map(str, command)], check=True)

    with tempfile.TemporaryDirectory() as name:
        network, data_directory = Path(name, "network"), Path(name, "cluster")
        settings = [f"--bias={BIAS}", f"--activation-cap={ACTIVATION_CAP}"]
        settings.append("--last-layer-output-weight=1")
        run_neurocut("import", *layer_files, f"--output={network}", *settings)
        layout = [f"--servers={arguments.partitions}", "--replicas=1", "--port=0"]
        run_neurocut("up", "--model", network, "--data-dir", data_directory, "--detach", *layout)
        try:
            yield json.loads((data_directory / "nodes.json").read_text())
        finally:
            run_neurocut("down", "--data-dir", data_directory)


def fetch_logits(nodes: list[Any], bodies: list[bytes]) -> Any:
    url = next(node["url"] for node in nodes if node["role"] == "gateway")

    def send_request(body: bytes) -> Any:
        with urllib.request.urlopen(f"{url}/v1/score", body) as response:
            return json.load(response)["logits"]

    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        return numpy.concatenate(list(pool.map(send_request, bodies)))


def encode_requests(images: Any) -> list[bytes]:
    rows = [
        {"indices": (indices + 1).tolist(), "values": [1] * len(indices)}
        for indices in numpy.split(images.indices, images.indptr[1:-1])
    ]
    batches = (rows[i : i + ROWS_PER_REQUEST] for i in range(0, len(rows), ROWS_PER_REQUEST))
    return [json.dumps({"inputs": batch, "timeout_ms": 10_000}).encode() for batch in batches]


def read_cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def time_system(name: str, pids: list[int], compute_logits: Callable[[], Any]) -> Any:
    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds(pids)
    logits = compute_logits()
    seconds, cpu_seconds = time.monotonic() - start_time, read_cpu_seconds(pids) - start_cpu_seconds
    print(f"{name}: {seconds:.2f} s, {cpu_seconds:.2f} s of CPU, load {os.getloadavg()[0]:.0f}")
    return logits


def check_networks(arguments: argparse.Namespace, layer_files: list[Path]) -> bool:
    def read_matrix(name: str) -> Any:
        return scipy.io.mmread(arguments.data / name, spmatrix=False)

    images = read_matrix("sparse-images-1024_subset.mtx").tocsr().astype(float)
    categories = read_matrix("neuron1024-l120-categories_subset.mtx")
    expected_rows = sorted(categories.row)
    layers = [read_layer(path) for path in layer_files]
    bodies = encode_requests(images)

    with run_cluster(arguments, layer_files[:CUT_LAYER_COUNT]) as nodes:
        logits = fetch_logits(nodes, bodies)
    expected_logits = compute_scipy_logits(images, layers[:CUT_LAYER_COUNT])
    error = numpy.max(abs(logits - expected_logits) / numpy.maximum(expected_logits, 1))
    print(f"{CUT_LAYER_COUNT} layers: {numpy.count_nonzero(logits)} logits above 0;", end=" ")
    print(f"the largest difference from SciPy is {error:.1e} of max(logit, 1)")

    matrices = [graphblas.io.from_scipy_sparse(m.astype(numpy.float32)) for m in [images, *layers]]
    results = []
    with run_cluster(arguments, layer_files) as nodes:
        pids = [node["pid"] for node in nodes]
        for _ in range(REPEAT_COUNT):
            results.append(time_system("neurocut", pids, lambda: fetch_logits(nodes, bodies)))
            results.append(
                time_system(
                    "GraphBLAS",
                    [os.getpid()],
                    lambda: compute_graphblas_logits(matrices[0], matrices[1:]),
                )
            )
    is_truth = all(numpy.flatnonzero(logits).tolist() == expected_rows for logits in results)
    print(f"{LAYER_COUNT} layers: every run gives the {len(expected_rows)} true rows: {is_truth}")
    return bool(is_truth and error < 1e-4)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="has neuron1024.tar.xz and the two .mtx subsets")
    parser.add_argument("--neurocut", default="build/bin/neurocut")
    parser.add_argument("--partitions", type=int, default=8)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        layer_files = [Path(name, f"n1024-l{index + 1}.tsv") for index in range(LAYER_COUNT)]
        with tarfile.open(arguments.data / "neuron1024.tar.xz") as archive:
            for member in archive:
                path = Path(name, Path(member.name).name)
                if path in layer_files and (content := archive.extractfile(member)):
                    path.write_bytes(content.read())
        return 0 if check_networks(arguments, layer_files) else 1


if __name__ == "__main__":
    raise SystemExit(main())
