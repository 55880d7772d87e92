"""Serves the Sparse DNN Graph Challenge network, checks it, and times it beside GraphBLAS.

Needs SciPy and python-graphblas. Run it under `taskset` to give both systems the same cores.
"""

import argparse
import json
import os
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
from local_cluster import Cluster, read_cpu_seconds, run_cluster, run_neurocut

WIDTH = 1024
LAYER_COUNT = 120
CUT_LAYER_COUNT = 5
BIAS = -0.3
ACTIVATION_CAP = 32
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
def serve_layers(layer_files: list[Path], partition_count: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as name:
        settings = [f"--bias={BIAS}", f"--activation-cap={ACTIVATION_CAP}"]
        settings.append("--last-layer-output-weight=1")
        run_neurocut("import", *layer_files, f"--output={name}", *settings)
        with run_cluster(Path(name), partition_count, replica_count=1) as cluster:
            yield cluster


def fetch_logits(cluster: Cluster, bodies: list[bytes]) -> Any:
    def send_request(body: bytes) -> Any:
        with urllib.request.urlopen(f"{cluster.get_url()}/v1/score", body) as response:
            return json.load(response)["logits"]

    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        return numpy.concatenate(list(pool.map(send_request, bodies)))


def encode_requests(images: Any, rows_per_request: int) -> list[bytes]:
    rows = [
        {"indices": (indices + 1).tolist(), "values": [1] * len(indices)}
        for indices in numpy.split(images.indices, images.indptr[1:-1])
    ]
    batches = (rows[i : i + rows_per_request] for i in range(0, len(rows), rows_per_request))
    return [json.dumps({"inputs": batch, "timeout_ms": 10_000}).encode() for batch in batches]


def time_system(name: str, roles: dict[str, list[int]], compute_logits: Callable[[], Any]) -> Any:
    """`roles` names the groups of processes whose CPU time is printed."""
    start_cpu_seconds = {role: read_cpu_seconds(pids) for role, pids in roles.items()}
    start_time = time.monotonic()
    logits = compute_logits()
    print(f"{name}: {time.monotonic() - start_time:.2f} s", end="")
    for role, pids in roles.items():
        print(f", {role} CPU {read_cpu_seconds(pids) - start_cpu_seconds[role]:.2f} s", end="")
    print(f", load {os.getloadavg()[0]:.0f}")
    return logits


def check_networks(arguments: argparse.Namespace, layer_files: list[Path]) -> bool:
    def read_matrix(name: str) -> Any:
        return scipy.io.mmread(arguments.data / name, spmatrix=False)

    images = read_matrix("sparse-images-1024_subset.mtx").tocsr().astype(float)
    categories = read_matrix("neuron1024-l120-categories_subset.mtx")
    expected_rows = sorted(categories.row)
    layers = [read_layer(path) for path in layer_files]
    bodies = encode_requests(images, arguments.request_rows)

    with serve_layers(layer_files[:CUT_LAYER_COUNT], arguments.partitions) as cluster:
        logits = fetch_logits(cluster, bodies)
    expected_logits = compute_scipy_logits(images, layers[:CUT_LAYER_COUNT])
    error = numpy.max(abs(logits - expected_logits) / numpy.maximum(expected_logits, 1))
    print(f"{CUT_LAYER_COUNT} layers: {numpy.count_nonzero(logits)} logits above 0;", end=" ")
    print(f"the largest difference from SciPy is {error:.1e} of max(logit, 1)")

    matrices = [graphblas.io.from_scipy_sparse(m.astype(numpy.float32)) for m in [images, *layers]]
    results = []
    with serve_layers(layer_files, arguments.partitions) as cluster:
        roles = {role: cluster.list_pids(role) for role in ("server", "gateway", "controller")}
        for _ in range(REPEAT_COUNT):
            results.append(time_system("neurocut", roles, lambda: fetch_logits(cluster, bodies)))
            results.append(
                time_system(
                    "GraphBLAS",
                    {"process": [os.getpid()]},
                    lambda: compute_graphblas_logits(matrices[0], matrices[1:]),
                )
            )
    is_truth = all(numpy.flatnonzero(logits).tolist() == expected_rows for logits in results)
    print(f"{LAYER_COUNT} layers: every run gives the {len(expected_rows)} true rows: {is_truth}")
    return bool(is_truth and error < 1e-4)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="has neuron1024.tar.xz and the two .mtx subsets")
    parser.add_argument("--request-rows", type=int, default=1200)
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
