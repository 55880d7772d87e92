"""Clusters of real processes: from `neurocut up`, and from `neurocut init` and `neurocut node`."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import time
import tomllib
import weakref

from harness.gateway import Gateway
from harness.processes import (
    BINARY,
    TIMEOUT_SECONDS,
    build_command,
    list_descendants,
    read_process_state,
    run_neurocut,
    wait_for_exit,
    wait_until,
)

SUBNET_RESERVATION_PORT = 8469


class BaseCluster:
    """The client side. A subclass sets the three paths and has list_urls and list_log_files."""

    def __init__(self, directory, cluster_file, client_directory, binary=BINARY):
        self.directory = directory
        self.cluster_file = cluster_file
        self.client_directory = client_directory
        self.binary = binary
        self.history_files = []

    def read_config(self):
        return tomllib.loads(self.cluster_file.read_text())

    def list_node_configs(self, role=None):
        nodes = [node for node in self.read_config()["nodes"] if node.get("state") != "removed"]
        return [node for node in nodes if role in (None, node["role"])]

    def get_gateway(self, index=0, right="admin"):
        url = self.list_urls()[index]
        if not self.client_directory.exists():
            return Gateway(url)
        token = (self.client_directory / f"{right}.token").read_text().strip()
        return Gateway(url, self.client_directory / "ca.crt", token)

    def get_client_options(self, right="admin"):
        if not self.client_directory.exists():
            return {"binary": self.binary}
        return {
            "binary": self.binary,
            "ca_file": self.client_directory / "ca.crt",
            "token_file": self.client_directory / f"{right}.token",
        }

    def run_client(self, *arguments, right="admin", **options):
        """Runs a client command against every gateway."""
        urls = [f"--url={url}" for url in self.list_urls()]
        return run_neurocut(*arguments, *urls, **options | self.get_client_options(right))

    def add_history_file(self):
        """Returns a new path, which verify_histories will read."""
        name = f"{self.directory.name}-{len(self.history_files)}.history"
        self.history_files.append(self.directory.with_name(name))
        return self.history_files[-1]

    def run_bench(self, **options):
        """Records a history for verify_histories. Missing a latency gate is not an error."""
        history_file = self.add_history_file()
        defaults = {"score_rate": 200, "train_rate": 1000, "warmup": 0, "duration": 3}
        result = self.run_client("bench", check=False, history=history_file, **defaults | options)
        assert history_file.exists(), result.stderr
        return result

    def verify_histories(self, **options):
        """Requires that all training of this cluster came from `neurocut bench`."""
        defaults = {"binary": self.binary, "threads": 2}
        return run_neurocut("verify", *self.history_files, **defaults | options)

    def print_logs(self):
        for path in sorted(self.list_log_files()):
            print(f"--- {path}", *path.read_text(errors="replace").splitlines()[-15:], sep="\n")


class Cluster(BaseCluster):
    """A cluster of `neurocut up`, whose supervisor restarts the nodes that end."""

    def __init__(self, directory, binary=BINARY):
        super().__init__(
            directory, directory / "cluster/cluster.toml", directory / "cluster/client", binary
        )

    def start(self, **options):
        """Creates the cluster, or recovers it, and returns once it serves scores."""
        return run_neurocut(
            "up",
            binary=self.binary,
            data_dir=self.directory,
            detach=True,
            start_timeout=TIMEOUT_SECONDS,
            **options,
        )

    def stop(self):
        if self.cluster_file.exists():
            run_neurocut("down", binary=self.binary, data_dir=self.directory)

    def list_nodes(self, role=None):
        nodes = json.loads((self.directory / "nodes.json").read_text())
        return [node for node in nodes if role in (None, node["role"])]

    def list_urls(self):
        return [node["url"] for node in self.list_nodes("gateway")]

    def list_log_files(self):
        return self.directory.glob("logs/*.log")

    def get_pid(self, name):
        """Returns None while the node awaits its restart."""
        return next((node["pid"] for node in self.list_nodes() if node["name"] == name), None)

    def get_supervisor_pid(self):
        return read_process_state(self.list_nodes()[0]["pid"])[1]

    def list_pids(self):
        """The supervisor, and then the nodes and etcd members."""
        supervisor_pid = self.get_supervisor_pid()
        return [supervisor_pid, *list_descendants(supervisor_pid)]

    def signal_node(self, name, signal_number):
        os.kill(self.get_pid(name), signal_number)

    @contextlib.contextmanager
    def pause_node(self, name):
        pid = self.get_pid(name)
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    def kill_node(self, name):
        """Returns once the supervisor has started the node again."""
        old_pid = self.get_pid(name)
        os.kill(old_pid, signal.SIGKILL)
        wait_until(lambda: self.get_pid(name) not in (old_pid, None), f"{name} has restarted")

    def kill_all_processes(self):
        pids = self.list_pids()
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        wait_for_exit(pids)


def reserve_subnet():
    """Returns a loopback subnet, and a socket that reserves it until it is closed.

    Clusters of concurrent tests use the same ports, so they need different addresses.
    """
    generator = random.SystemRandom()
    for _ in range(100):
        subnet = f"127.{generator.randrange(1, 255)}.{generator.randrange(256)}"
        with contextlib.suppress(OSError):
            return subnet, socket.create_server((f"{subnet}.1", SUBNET_RESERVATION_PORT))
    raise OSError(f"cannot bind port {SUBNET_RESERVATION_PORT} in any of 100 loopback subnets")


class Deployment(BaseCluster):
    """A cluster of `neurocut init`. Each host is a loopback address, and nothing restarts nodes."""

    def __init__(self, directory):
        self.output_directory = directory / "deployment"
        super().__init__(
            directory, self.output_directory / "cluster.toml", self.output_directory / "client"
        )
        self.subnet, reservation = reserve_subnet()
        weakref.finalize(self, reservation.close)
        self.processes = {}

    def get_host(self, index):
        return f"{self.subnet}.{index + 1}"

    def initialize(self, model, host_count, **options):
        return self.initialize_hosts(model, [(i, "") for i in range(host_count)], **options)

    def initialize_hosts(self, model, hosts, **options):
        """Each of `hosts` is a host index and further words for its line of the hosts file."""
        self.directory.mkdir()
        hosts_file = self.directory / "hosts.txt"
        lines = (f"{self.get_host(i)} zone-{i % 3} cores=1 {words}\n" for i, words in hosts)
        hosts_file.write_text("".join(lines))
        return run_neurocut(
            "init",
            binary=self.binary,
            model=model,
            hosts=hosts_file,
            output=self.output_directory,
            **options,
        )

    def get_host_directory(self, host):
        return self.output_directory / "hosts" / host

    def get_node_options(self, name):
        host = next(node["host"] for node in self.list_node_configs() if node["name"] == name)
        return {
            "cluster": self.get_host_directory(host) / "cluster.toml",
            "name": name,
            "data_dir": self.directory / "data" / host / name,
        }

    def get_log_file(self, name):
        """The log of the node's latest process."""
        return self.directory / f"{name}.log"

    def build_node_command(self, name):
        return build_command("node", **self.get_node_options(name))

    def launch_node(self, name):
        log_file = self.get_log_file(name)
        if log_file.exists():
            log_file.rename(log_file.with_suffix(f".{time.monotonic_ns()}.log"))
        with log_file.open("w") as log:
            command = self.build_node_command(name)
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def wait_until_started(self, name):
        def has_started():
            log_text = self.get_log_file(name).read_text()
            assert self.processes[name].poll() is None, log_text
            return "started in cluster" in log_text

        wait_until(has_started, f"{name} has started")

    def start_node(self, name):
        """Returns once the node listens."""
        self.launch_node(name)
        self.wait_until_started(name)

    def start(self):
        for node in self.list_node_configs():
            self.start_node(node["name"])
        self.get_gateway().wait_until_healthy()

    def wait_until_voting(self, controller_name):
        log_file = self.get_log_file(controller_name)
        wait_until(lambda: "etcd: voting" in log_file.read_text(), f"{controller_name} votes")

    def stop_node(self, name, signal_number=signal.SIGKILL):
        """Returns the node's exit status."""
        process = self.processes.pop(name)
        descendants = list_descendants(process.pid)
        process.send_signal(signal_number)
        exit_status = process.wait(TIMEOUT_SECONDS)
        wait_for_exit(descendants)
        return exit_status

    def stop(self):
        for name in list(self.processes):
            self.stop_node(name)

    def list_urls(self):
        return (self.client_directory / "urls").read_text().strip().split(",")

    def list_log_files(self):
        return self.directory.glob("*.log")
