"""Records a history on a local cluster under a seeded schedule of faults.

Writes history.jsonl.gz and network/ for check_history.py, and the nodes' logs. Exits with 1 if a
node exits by itself, or if service does not continue or return as docs/failures.md states.
Runs in private namespaces, so no process, mount or network device outlives it.
"""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path

from fault_schedule import FaultSchedule
from virtual_cluster import VirtualCluster
from virtual_host import run_command

SOURCE_DIRECTORY = Path(__file__).resolve().parent
UNSHARE_COMMAND = ["setpriv", "--pdeathsig=KILL"]
UNSHARE_COMMAND += ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
if os.geteuid() != 0:
    UNSHARE_COMMAND.append("--map-root-user")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/bin/neurocut"))
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument(
        "--model", type=Path, default=SOURCE_DIRECTORY / "model.toml", help="or an export of it"
    )
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--link-rounds", type=int, default=0, help="needs 3 or more replicas")
    parser.add_argument("--max-fault-seconds", type=float, default=6)
    parser.add_argument("--partitions", type=int, default=2)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--controllers", type=int, default=3, choices=[3, 5])
    parser.add_argument(
        "--disk-images",
        action="store_true",
        help="give each node an ext4 image, so that a power cut drops unsynced writes; needs root",
    )
    return parser.parse_args()


def record_under_faults(arguments):
    directory = arguments.output_directory.resolve()
    layout = arguments.partitions, arguments.replicas, arguments.controllers
    cluster = VirtualCluster(
        arguments.binary, directory, arguments.model, layout, arguments.disk_images
    )
    for host in cluster.hosts:
        host.start_node()
    cluster.wait_until_healthy()
    urls = (cluster.client_directory / "urls").read_text().strip()
    credentials = [f"--ca-file={cluster.client_directory / 'ca.crt'}"]
    credentials += [f"--token-file={cluster.client_directory / 'admin.token'}"]
    run_command(
        arguments.binary, "export", directory / "network", "--url", urls.split(",")[0], *credentials
    )
    command = [sys.executable, SOURCE_DIRECTORY / "record_history.py", *credentials]
    command += [f"--urls={urls}", f"--seed={arguments.seed}", "--seconds=inf"]
    with subprocess.Popen([*command, f"--output={directory / 'history.jsonl.gz'}"]) as client:
        try:
            cluster.wait_until_serving(cluster.get_hosts("gateway")[0])
            schedule = FaultSchedule(cluster, arguments.seed, arguments.max_fault_seconds)
            schedule.run_rounds(arguments.rounds, arguments.link_rounds)
        finally:
            client.terminate()
    return client.returncode


def main():
    arguments = parse_arguments()
    if os.getpid() == 1 and "NEUROCUT_IN_NAMESPACE" in os.environ:
        return record_under_faults(arguments)
    arguments.output_directory.mkdir(parents=True)
    variables = {"NEUROCUT_IN_NAMESPACE": "1", "PATH": os.environ["PATH"] + ":/usr/sbin"}
    command = [*UNSHARE_COMMAND, sys.executable, *sys.argv]
    exit_code = subprocess.call(command, env=os.environ | variables)
    if exit_code == 0:
        shutil.rmtree(arguments.output_directory / "disks")
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
