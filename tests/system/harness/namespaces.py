"""A cluster with one network namespace for each host, and network cuts by nftables. Needs root."""

import contextlib
import ctypes
import os
import shutil
import subprocess

from harness.fault_cluster import FaultCluster

CLONE_NEWNET = 0x40000000
CLIENT_ADDRESS = "10.0.0.254"
REQUIRED_PROGRAMS = ("ip", "nft", "nsenter", "unshare")
FILTER_TABLE = """
table ip faults {
  set blocked { type ipv4_addr; }
  chain input { type filter hook input priority 0; ip saddr @blocked drop; }
}
"""


def can_create_namespaces():
    return (
        all(map(shutil.which, REQUIRED_PROGRAMS))
        and subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode == 0
    )


def call_libc(function_name, *arguments):
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function_name}{arguments} failed")


def open_current_namespace():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def run_script(command, script):
    subprocess.run(command, input=script, text=True, check=True)


@contextlib.contextmanager
def enter_new_namespace():
    """Moves the calling thread, and so the threads and processes that it starts."""
    original_descriptor = open_current_namespace()
    try:
        call_libc("unshare", CLONE_NEWNET)
        yield
    finally:
        call_libc("setns", original_descriptor, CLONE_NEWNET)
        os.close(original_descriptor)


class NamespaceCluster(FaultCluster):
    """The test's thread runs in a namespace with a bridge, from which it reaches every host.

    The namespaces are unnamed, so they end with their processes.
    """

    def __init__(self, directory):
        super().__init__(directory)
        self.subnet = CLIENT_ADDRESS.rpartition(".")[0]
        self.client_address = CLIENT_ADDRESS
        self.resources = contextlib.ExitStack()

    def format_address_command(self, host, device):
        return f"address add {host}/24 dev {device}\n"

    def configure(self, model, **options):
        super().configure(model, **options)
        self.resources.enter_context(enter_new_namespace())
        run_script(
            ["ip", "-batch", "-"],
            "link set lo up\n"
            "link add name bridge0 address 02:00:00:00:00:01 up type bridge\n"
            + self.format_address_command(self.client_address, "bridge0"),
        )
        for index, (name, node) in enumerate(self.nodes.items()):
            with enter_new_namespace():
                descriptor = open_current_namespace()
            self.resources.callback(os.close, descriptor)
            path = f"/proc/{os.getpid()}/fd/{descriptor}"
            prefix = self.command_prefixes[name] = ["nsenter", f"--net={path}"]
            run_script(
                ["ip", "-batch", "-"],
                f"link add name port{index} type veth peer name eth0 netns {path}\n"
                f"link set port{index} master bridge0 up\n",
            )
            run_script(
                [*prefix, "ip", "-batch", "-"],
                "link set lo up\nlink set eth0 up\n"
                + self.format_address_command(node["host"], "eth0"),
            )
            run_script([*prefix, "nft", "-f", "-"], FILTER_TABLE)

    def stop(self):
        with self.resources:
            super().stop()

    def run_nft(self, name, script):
        run_script([*self.command_prefixes[name], "nft", "-f", "-"], script)

    def cut_off_nodes(self, *names, direction="both"):
        """Drops "inbound", "outbound" or "both" packets between `names` and the other nodes."""
        others = [name for name in self.nodes if name not in names]
        blocked_senders = {}
        if direction != "outbound":
            blocked_senders |= dict.fromkeys(names, others)
        if direction != "inbound":
            blocked_senders |= dict.fromkeys(others, names)
        return self.drop_packets(blocked_senders)

    @contextlib.contextmanager
    def drop_packets(self, blocked_senders):
        """`blocked_senders` maps each receiver's name to the nodes whose packets it drops."""
        try:
            for receiver, senders in blocked_senders.items():
                addresses = ", ".join(self.nodes[sender]["host"] for sender in senders)
                self.run_nft(receiver, f"add element ip faults blocked {{ {addresses} }}")
            yield
        finally:
            for receiver in blocked_senders:
                self.run_nft(receiver, "flush set ip faults blocked")
