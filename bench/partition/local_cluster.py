"""A temporary cluster of `neurocut up`, for the measurements in bench/."""

import http.client
import json
import os
import ssl
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import closing, contextmanager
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
    is_secure: bool

    def read_nodes(self) -> Any:
        return json.loads((self.directory / "cluster/nodes.json").read_text())

    def get_url(self) -> str:
        return str(next(node["url"] for node in self.read_nodes() if node["role"] == "gateway"))

    def list_pids(self, role: str) -> list[int]:
        return [node["pid"] for node in self.read_nodes() if node["role"] == role]

    def get_credential_paths(self) -> tuple[Path, Path]:
        """Returns the paths of the authority's certificate and of the admin token."""
        client_directory = self.directory / "cluster/cluster/client"
        return client_directory / "ca.crt", client_directory / "admin.token"

    def list_client_options(self) -> list[str]:
        ca_path, token_path = self.get_credential_paths()
        credentials = [f"--ca-file={ca_path}", f"--token-file={token_path}"]
        return [f"--url={self.get_url()}", *(credentials if self.is_secure else [])]

    def open_connection(self) -> tuple[http.client.HTTPConnection, dict[str, str]]:
        """Returns a connection to the gateway, and the headers that its requests need."""
        address = self.get_url().partition("//")[2]
        if not self.is_secure:
            return http.client.HTTPConnection(address), {}
        ca_path, token_path = self.get_credential_paths()
        context = ssl.create_default_context(cafile=ca_path)
        headers = {"Authorization": f"Bearer {token_path.read_text().strip()}"}
        return http.client.HTTPSConnection(address, context=context), headers

    def fetch_text(self, path: str) -> str:
        connection, headers = self.open_connection()
        with closing(connection):
            connection.request("GET", path, headers=headers)
            return connection.getresponse().read().decode()

    def fetch_status(self) -> Any:
        return json.loads(self.fetch_text("/v1/status"))

    def start_bench(self, *options: str) -> subprocess.Popen[bytes]:
        """The process writes its report to standard output, as JSON."""
        outputs = [f"--history={self.directory / 'history'}", "--json=-", "--quiet"]
        (self.directory / "history").unlink(missing_ok=True)
        command = build_command("bench", *self.list_client_options(), *outputs, *options)
        return subprocess.Popen(command, stdout=subprocess.PIPE)


@contextmanager
def run_cluster(
    model: Path,
    partition_count: int,
    replica_count: int,
    is_secure: bool = False,
    gateway_count: int = 1,
) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as name:
        data_directory = Path(name, "cluster")
        layout = [f"--partitions={partition_count}", f"--replicas={replica_count}", "--port=0"]
        layout.append(f"--gateways={gateway_count}")
        options = ["--detach", *layout, *(["--secure"] if is_secure else [])]
        run_neurocut("up", "--model", model, "--data-dir", data_directory, *options)
        try:
            yield Cluster(Path(name), is_secure)
        finally:
            run_neurocut("down", "--data-dir", data_directory)
