"""A temporary cluster of `neurocut up`, for the measurements in this directory."""

import json
import os
import subprocess
import sys
import tempfile
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BINARY = os.environ.get("NEUROCUT", str(Path(__file__).parents[2] / "build/bin/neurocut"))


def build_command(*arguments: object) -> list[str]:
    return [BINARY, *map(str, arguments)]


def run_neurocut(*arguments: object) -> None:
    subprocess.run(build_command(*arguments), check=True, stdout=sys.stderr)


def read_cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


@dataclass
class Cluster:
    directory: Path  # Removed with the cluster.
    nodes: list[Any]  # The content of nodes.json.

    def get_url(self) -> str:
        return str(next(node["url"] for node in self.nodes if node["role"] == "gateway"))

    def list_pids(self, role: str) -> list[int]:
        return [node["pid"] for node in self.nodes if node["role"] == role]

    def fetch_status(self) -> Any:
        with urllib.request.urlopen(f"{self.get_url()}/v1/status") as response:
            return json.load(response)

    def start_bench(self, *options: str) -> subprocess.Popen[bytes]:
        """The process writes its report to standard output, as JSON."""
        outputs = [f"--history={self.directory / 'history'}", "--json=-", "--quiet"]
        (self.directory / "history").unlink(missing_ok=True)
        command = build_command("bench", f"--url={self.get_url()}", *outputs, *options)
        return subprocess.Popen(command, stdout=subprocess.PIPE)


@contextmanager
def run_cluster(model: Path, partition_count: int, replica_count: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as name:
        data_directory = Path(name, "cluster")
        layout = [f"--partitions={partition_count}", f"--replicas={replica_count}", "--port=0"]
        run_neurocut("up", "--model", model, "--data-dir", data_directory, "--detach", *layout)
        try:
            yield Cluster(Path(name), json.loads((data_directory / "nodes.json").read_text()))
        finally:
            run_neurocut("down", "--data-dir", data_directory)
