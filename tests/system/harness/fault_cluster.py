"""A deployment whose nodes can be paused, killed, wiped and rolled back."""

import contextlib
import functools
import os
import re
import shutil
import signal
import subprocess
import time

from harness.cluster import Deployment
from harness.processes import (
    TIMEOUT_SECONDS,
    build_command,
    is_stopped,
    list_descendants,
    wait_for_exit,
    wait_until,
)
from harness.workload import BENCH_SCORE_REQUEST

# Further servers share hosts, which keeps every host index below 100.
MAX_SERVER_HOST_COUNT = 60


class FaultCluster(Deployment):
    """Three zones, and one host for each node. With 3 replicas, a zone holds one model replica."""

    def __init__(self, directory):
        super().__init__(directory)
        # For each node name, the words that precede `neurocut node` in its command.
        self.command_prefixes = {}

    def configure(self, model, partitions=2, replicas=3, controllers=3, gateways=2, **options):
        hosts = [(i % MAX_SERVER_HOST_COUNT, "role=server") for i in range(partitions * replicas)]
        hosts += [(MAX_SERVER_HOST_COUNT + i, "role=controller") for i in range(controllers)]
        hosts += [(MAX_SERVER_HOST_COUNT + 6 + i, "role=gateway") for i in range(gateways)]
        self.initialize_hosts(
            model, hosts, partitions=partitions, replicas=replicas, memory="64G", **options
        )
        self.partition_count = partitions

    @functools.cached_property
    def nodes(self):
        """Node configurations by name, in the order of their ids."""
        return {node["name"]: node for node in self.list_node_configs()}

    def list_names(self, role=None):
        return [name for name, node in self.nodes.items() if role in (None, node["role"])]

    def list_group(self, partition):
        return [name for name, node in self.nodes.items() if node.get("partition") == partition]

    def list_zone(self, zone):
        return [name for name, node in self.nodes.items() if node["zone"] == zone]

    def get_data_directory(self, name):
        return self.directory / "data" / self.nodes[name]["host"] / name

    def get_node_options(self, name):
        cluster_file = self.get_host_directory(self.nodes[name]["host"]) / "cluster.toml"
        return {"cluster": cluster_file, "name": name, "data_dir": self.get_data_directory(name)}

    def build_node_command(self, name):
        command = build_command("node", **self.get_node_options(name))
        return [*self.command_prefixes.get(name, []), *command]

    def start_nodes(self, *names):
        for name in names:
            self.launch_node(name)
        for name in names:
            self.wait_until_started(name)

    def start(self):
        self.start_nodes(*self.nodes)
        self.wait_until_healthy()

    def list_pids(self, *names):
        """The nodes' processes, and the etcd members of the controllers among them."""
        pids = [self.processes[name].pid for name in names]
        for name in names:
            if self.nodes[name]["role"] == "controller":
                pids += list_descendants(self.processes[name].pid)
        return pids

    def kill_nodes(self, *names):
        pids = self.list_pids(*names)
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait(TIMEOUT_SECONDS)
        wait_for_exit(pids)

    def stop(self):
        self.kill_nodes(*self.processes)

    @contextlib.contextmanager
    def pause_processes(self, pids, min_seconds=0):
        """The pause lasts for the body of the `with` statement, and at least min_seconds."""

        def signal_processes(signal_number):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)

        end_time = time.monotonic() + min_seconds
        signal_processes(signal.SIGSTOP)
        try:
            yield
            time.sleep(max(0, end_time - time.monotonic()))
        finally:
            signal_processes(signal.SIGCONT)

    def pause_nodes(self, *names, min_seconds=0):
        return self.pause_processes(self.list_pids(*names), min_seconds)

    def wipe_disk(self, name):
        shutil.rmtree(self.get_data_directory(name))

    def copy_disk(self, name):
        """Returns a crash-consistent copy of the running node's data directory."""
        copy_directory = self.directory / "data" / f"{name}.copy"
        shutil.rmtree(copy_directory, ignore_errors=True)
        pids = self.list_pids(name)
        with self.pause_processes(pids):
            wait_until(lambda: all(map(is_stopped, pids)), f"every thread of {name} has stopped")
            command = ["cp", "-a", "--sparse=always", self.get_data_directory(name), copy_directory]
            subprocess.run(command, check=True)
        return copy_directory

    def restore_disk(self, name, copy_directory):
        self.wipe_disk(name)
        copy_directory.rename(self.get_data_directory(name))

    def list_checkpoint_files(self, name, partition=None):
        """Oldest first within each partition."""
        pattern = "checkpoint-*" if partition is None else f"checkpoint-{partition:05}-*"
        return sorted((self.get_data_directory(name) / "checkpoints").glob(pattern))

    def count_log_lines(self, text, name=""):
        """Counts over every process that the node, or by default any node, has had."""
        paths = self.directory.glob(f"{name}.*log" if name else "*.log")
        return sum(path.read_text(errors="replace").count(text) for path in paths)

    def count_recoveries(self):
        return self.count_log_lines("recovering version")

    def fetch_report(self, gateway_index=0):
        """Waits for a status that includes the coordinator's report."""

        def fetch_complete_status():
            status = self.get_gateway(gateway_index).get_status()
            return status if status["nodes"] else None

        return wait_until(fetch_complete_status, "a coordinator reports")

    def get_coordinator(self):
        return self.fetch_report()["coordinator"]

    def wait_for_training(self, gateway_index=0, step_count=3):
        """Waits until step_count further steps with batches have been committed."""
        gateway = self.get_gateway(gateway_index)
        row_counts = set()

        def has_trained():
            row_counts.add(gateway.get_status()["applied_rows"])
            return len(row_counts) > step_count

        wait_until(has_trained, "training advances")

    def wait_for_scores(self):
        """Waits until each running gateway has served a score."""
        for index, name in enumerate(self.list_names("gateway")):
            if name in self.processes:
                self.get_gateway(index).score_rows(**BENCH_SCORE_REQUEST)

    def wait_for_refusal(self, gateway_index=0):
        gateway = self.get_gateway(gateway_index)
        wait_until(
            lambda: gateway.send_request("/v1/score", BENCH_SCORE_REQUEST).status_code == 503,
            f"gateway-{gateway_index} refuses scores",
        )

    def wait_for_phase(self, phase):
        wait_until(lambda: self.fetch_report()["phase"] == phase, f"the phase is {phase}")

    def wait_for_log_line(self, text, name=""):
        wait_until(lambda: self.count_log_lines(text, name), f"the log of {name!r} has {text!r}")

    def fetch_outage_id(self, *names):
        """Runs the stopped controllers `names` until all log one id for --accept-bare-majority."""

        def read_id(name):
            state = self.get_log_file(name).read_text().rpartition("[info] etcd: ")[2]
            match = re.match(r".*--accept-bare-majority (\w+),", state)
            return match and match[1]

        def read_common_id():
            outage_ids = set(map(read_id, names))
            return len(outage_ids) == 1 and outage_ids.pop()

        self.start_nodes(*names)
        outage_id = wait_until(read_common_id, "the controllers log the id of their outage")
        self.kill_nodes(*names)
        return outage_id

    def wait_for_checkpoint(self):
        """Waits for a complete checkpoint that covers the present version, and returns its own."""
        self.get_gateway().wait_for_checkpoint(self.fetch_report()["version"])
        return self.fetch_report()["checkpoint_version"]

    def poll_status_until_healthy(self):
        """The check of "Restart in turn": returns with the first status that names no node."""
        summary = f"{len(self.nodes)} of {len(self.nodes)} healthy"
        wait_until(lambda: summary in self.run_client("status", check=False).stdout, summary)

    def wait_until_healthy(self):
        """Also waits for the etcd members, and for each gateway."""

        def is_voting(name):
            log_text = self.get_log_file(name).read_text()
            assert self.processes[name].poll() is None, log_text
            return "etcd: voting" in log_text

        for name in self.list_names("controller"):
            wait_until(functools.partial(is_voting, name), f"{name} votes")
        for index in range(len(self.list_urls())):
            self.get_gateway(index).wait_until_healthy()
