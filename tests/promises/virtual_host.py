"""One node on a host of its own: a network namespace, a boot clock and optionally a disk image.

Requires the private network, mount and PID namespaces that run_local.py creates.
"""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

BRIDGE_NAME = "bridge0"
SUBNET_PREFIX = "192.168.84"
LOOP_DEVICE_MAJOR = 7
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
UNMOUNT_TIMEOUT_SECONDS = 30


def run_command(*arguments, input_text=None):
    arguments = list(map(str, arguments))
    return subprocess.check_output(arguments, input=input_text, text=True)


def create_bridge():
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")  # Holds the names of `ip netns`.
    commands = f"""link set lo up
        link add {BRIDGE_NAME} address 02:00:00:00:00:01 up type bridge
        address add {SUBNET_PREFIX}.1/24 dev {BRIDGE_NAME}"""
    run_command("ip", "-batch", "-", input_text=commands)


class VirtualHost:
    """Starting, stopping and signalling are idempotent, so faults may overlap on one host."""

    def __init__(self, binary, directory, node, has_disk_image):
        """`node` is an entry of the cluster file in `directory`/deployment."""
        self.name, self.role, self.zone = node["name"], node["role"], node["zone"]
        self.address = node["host"]
        self.partition = node.get("partition")
        self._binary = binary
        self._cluster_file = directory / "deployment/hosts" / self.address / "cluster.toml"
        self._mount_point = directory / "disks" / self.name
        self._data_directory = self._mount_point / "data"
        self._snapshot_directory = self._mount_point.with_suffix(".snapshot")
        self._disk_image = self._mount_point.with_suffix(".image") if has_disk_image else None
        self._log_path = directory / f"{self.name}.log"
        self._log_offset = 0
        self._process = None
        self._mount_point.mkdir(parents=True)
        if self._disk_image:
            run_command("mkfs.ext4", "-q", "-E", "lazy_journal_init", self._disk_image, "2G")
            self._mount_disk_image()
        self._create_network_namespace()

    def start_node(self):
        """The monotonic and boot clocks restart near 0, as after a reboot."""
        if self._process:
            return
        offset = 5 - int(time.monotonic())
        command = self._get_namespace_prefix()
        command += ["unshare", "--time", f"--monotonic={offset}", f"--boottime={offset}", "--fork"]
        command += [self._binary, "node", "--cluster", self._cluster_file, "--name", self.name]
        command += ["--data-dir", self._data_directory]
        with self._log_path.open("ab") as log:
            self._log_offset = log.tell()
            self._process = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_node(self, signal_number=signal.SIGKILL):
        if not self._process:
            return
        self.send_signal(signal_number, "node")
        self.send_signal(signal.SIGCONT)
        if signal_number != signal.SIGKILL:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._process.wait(timeout=10)
        while self._list_process_ids():
            self.send_signal(signal.SIGKILL)
        self._process.wait()
        self._process = None

    def send_signal(self, signal_number, program=""):
        """`program` is "node", "etcd", or "" for all of this host's processes."""
        name_prefix = self._binary.name[:15] if program == "node" else program
        for process_id in self._list_process_ids():
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                if Path(f"/proc/{process_id}/comm").read_text().startswith(name_prefix):
                    os.kill(process_id, signal_number)

    def has_exited(self):
        return self._process is not None and self._process.poll() is not None

    def is_etcd_voting(self):
        # A warning about one failed call also has "etcd: ", but not at the start of its message.
        states = re.findall(rb"\] etcd: (\w+)", self._log_path.read_bytes()[self._log_offset :])
        return states[-1:] == [b"voting"]

    def disconnect_and_stop(self):
        """Peers get no FIN or RST, and the host forgets its connections."""
        run_command("ip", "link", "delete", self.name)
        self.stop_node()
        run_command("ip", "netns", "delete", self.name)
        self._create_network_namespace()

    def drop_unsynced_writes(self):
        """Does nothing without a disk image. The node must be stopped."""
        if not self._disk_image:
            return
        descriptor = os.open(self._mount_point, os.O_RDONLY)
        try:
            is_loop_device = os.major(os.fstat(descriptor).st_dev) == LOOP_DEVICE_MAJOR
            if not (is_loop_device and self._mount_point.is_mount()):
                raise RuntimeError(f"{self._disk_image} is not mounted at {self._mount_point}")
            flags = struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, flags)
        finally:
            os.close(descriptor)
        # `ip netns pids` omits a killed process whose other threads still have its files open.
        deadline = time.monotonic() + UNMOUNT_TIMEOUT_SECONDS
        while subprocess.run(["umount", self._mount_point], capture_output=True).returncode != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"cannot unmount {self._mount_point}")
            time.sleep(0.05)
        self._mount_disk_image()

    def save_disk_snapshot(self):
        shutil.rmtree(self._snapshot_directory, ignore_errors=True)
        self.send_signal(signal.SIGSTOP)
        run_command("cp", "-a", "--sparse=always", self._data_directory, self._snapshot_directory)
        self.send_signal(signal.SIGCONT)

    def wipe_disk(self):
        self.stop_node()
        if self._data_directory.exists():
            shutil.rmtree(self._data_directory)

    def restore_disk_snapshot(self):
        self.wipe_disk()
        run_command("cp", "-a", self._snapshot_directory, self._data_directory)
        if self._disk_image:
            run_command("sync", "--file-system", self._data_directory)

    def add_drop_rule(self, table_name, sources, percent):
        """Silently drops `percent` of the packets that arrive from the hosts `sources`."""
        addresses = ", ".join(source.address for source in sources)
        rules = f"""table ip {table_name} {{
            chain input {{
                type filter hook input priority 0
                ip saddr {{ {addresses} }} numgen random mod 100 <= {percent - 1} drop
            }}
        }}"""
        self._run_in_namespace("nft", "-f", "-", input_text=rules)

    def delete_drop_rule(self, table_name):
        commands = f"add table ip {table_name}; delete table ip {table_name}"
        self._run_in_namespace("nft", commands)

    def _run_in_namespace(self, *arguments, input_text=None):
        run_command(*self._get_namespace_prefix(), *arguments, input_text=input_text)

    def _get_namespace_prefix(self):
        # `ip netns exec` would copy the mount table, and keep other hosts' disk images mounted.
        return ["nsenter", f"--net=/run/netns/{self.name}"]

    def _list_process_ids(self):
        return list(map(int, run_command("ip", "netns", "pids", self.name).split()))

    def _mount_disk_image(self):
        # With these options, only fsync makes data or metadata durable within 30 s.
        options = "loop,commit=300,noauto_da_alloc,noinit_itable"
        run_command("mount", "-o", options, self._disk_image, self._mount_point)

    def _create_network_namespace(self):
        mac_address = f"02:00:00:00:00:{int(self.address.split('.')[3]):02x}"
        commands = f"""netns add {self.name}
            link add {self.name} type veth peer name eth0 netns {self.name} address {mac_address}
            link set {self.name} master {BRIDGE_NAME} up"""
        for command in commands.splitlines():
            run_command("ip", *command.split())
        commands = f"link set lo up\nlink set eth0 up\naddress add {self.address}/24 dev eth0"
        self._run_in_namespace("ip", "-batch", "-", input_text=commands)
