"""Runs the commands of "Deploy" in docs/operations.md, with a mock systemd on each host."""

import configparser
import os
import re
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

from harness.cluster import Deployment
from harness.processes import BINARY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, wait_until
from harness.workload import PAYMENT_MODEL, make_batch

PACKAGING_DIRECTORY = SOURCE_DIRECTORY / "packaging"
MOCK_PROGRAMS = {
    "getent": "exit 2",
    "useradd": 'echo useradd "$@"',
    "install": 'for path; do :; done; mkdir -p "$path"',
    "chown": 'test -d "$3"',
    "systemctl": 'echo systemctl "$@"',
}


def read_code_blocks():
    text = (SOURCE_DIRECTORY / "docs/operations.md").read_text()
    section = text.split("\n## Deploy\n")[1].split("\n### ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def read_service_section():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(PACKAGING_DIRECTORY / "neurocut@.service")
    return unit["Service"]


class PackagedDeployment(Deployment):
    """Each host's /etc and /var are in a directory of its own."""

    def __init__(self, directory):
        super().__init__(directory)
        self.hosts_by_node = {}
        self.program_directory = directory / "bin"
        self.program_directory.mkdir(parents=True)
        (self.program_directory / "neurocut").symlink_to(BINARY)
        for name, script in MOCK_PROGRAMS.items():
            (self.program_directory / name).write_text(f"#!/bin/sh\n{script}\n")
            (self.program_directory / name).chmod(0o755)

    def relocate_paths(self, text, host):
        return re.sub(r"/(etc|var/lib)/neurocut", rf"{self.directory / host}\g<0>", text)

    def run_script(self, script):
        path = f"{self.program_directory}:{os.environ['PATH']}"
        options = {"cwd": self.directory, "env": os.environ | {"PATH": path}, "text": True}
        return subprocess.check_output(["sh", "-ec", script], timeout=TIMEOUT_SECONDS, **options)

    def build_node_command(self, name):
        command = read_service_section()["ExecStart"].replace("%i", name)
        program, *arguments = shlex.split(self.relocate_paths(command, self.hosts_by_node[name]))
        assert program == "/usr/bin/neurocut"
        return [BINARY, *arguments]


def test_packaged_hosts_are_deployed_and_restarted_in_turn(manage_cluster, tmp_path):
    init_script, _, enable_script, connect_script = read_code_blocks()
    service = read_service_section()
    cluster = manage_cluster(PackagedDeployment(tmp_path / "cluster"))
    hosts = [cluster.get_host(index) for index in range(3)]
    (cluster.directory / "model.toml").write_text(PAYMENT_MODEL)
    lines = (f"{host} zone-{index} memory=64G cores=1\n" for index, host in enumerate(hosts))
    (cluster.directory / "hosts.txt").write_text("".join(lines))
    cluster.run_script(init_script)

    for host in hosts:
        postinst = cluster.relocate_paths((PACKAGING_DIRECTORY / "postinst").read_text(), host)
        output = cluster.run_script(f"set -- configure\n{postinst}")
        assert re.match(rf"useradd .* {service['User']}\n", output)
        config_directory = cluster.relocate_paths("/etc/neurocut", host)
        assert Path(config_directory).is_dir()
        shutil.copytree(cluster.get_host_directory(host), config_directory, dirs_exist_ok=True)
        output = cluster.run_script(cluster.relocate_paths(enable_script, host))
        for name in re.findall(r"systemctl enable --now neurocut@(\S+)", output):
            cluster.hosts_by_node[name] = host
            cluster.start_node(name)

    node_count = len(cluster.list_node_configs())
    summary = f"{node_count} of {node_count} healthy"

    def wait_until_healthy():
        wait_until(lambda: summary in cluster.run_script(f"({connect_script}) || true"), summary)

    wait_until_healthy()
    cluster.get_gateway().train_batch(make_batch(0))
    for name in cluster.hosts_by_node:
        cluster.run_script(f"export MAINPID={cluster.processes[name].pid}; {service['ExecReload']}")
        assert cluster.stop_node(name, signal.SIGTERM) == 0
        cluster.launch_node(name)
        wait_until_healthy()
    assert cluster.get_gateway().train_batch(make_batch(0))["duplicate"]
