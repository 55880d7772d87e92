"""A deployment whose hosts have their own copies of its files, as real machines do."""

import shutil

from harness.fault_cluster import FaultCluster
from harness.processes import TIMEOUT_SECONDS, run_neurocut

REPLACED_EXIT_STATUS = 78


class MachineCluster(FaultCluster):
    """Nodes read only machines/HOST, so a change to the deployment reaches them by a copy."""

    def get_host_directory(self, host):
        return self.directory / "machines" / host

    def get_data_directory(self, name):
        return self.get_host_directory(self.nodes[name]["host"]) / "data" / name

    def list_hosts(self, role=None):
        return sorted({self.nodes[name]["host"] for name in self.list_names(role)})

    def list_host_nodes(self, host):
        return [name for name, node in self.nodes.items() if node["host"] == host]

    def initialize_hosts(self, model, hosts, **options):
        result = super().initialize_hosts(model, hosts, **options)
        for host in self.list_hosts():
            self.copy_host_directory(host)
        return result

    def copy_host_directory(self, host, subdirectory=""):
        source = self.output_directory / "hosts" / host / subdirectory
        shutil.copytree(source, self.get_host_directory(host) / subdirectory, dirs_exist_ok=True)

    def copy_cluster_file(self):
        for host in self.list_hosts():
            shutil.copy(self.cluster_file, self.get_host_directory(host))

    def detach_host(self, host, old_machines):
        """Hands the machine, with its files and its running processes, to `old_machines`."""
        directory = old_machines.get_host_directory(host)
        directory.parent.mkdir(parents=True, exist_ok=True)
        names = self.list_host_nodes(host)
        if any(name in self.processes for name in names):
            directory.symlink_to(self.get_host_directory(host))
        else:
            self.get_host_directory(host).rename(directory)
        for name in names:
            old_machines.nodes[name] = self.nodes[name]
            if name in self.processes:
                old_machines.processes[name] = self.processes.pop(name)

    def replace_host(self, old_host, new_host):
        """Runs `neurocut replace`, and copies the new host's directory. Starts nothing."""
        run_neurocut("replace", self.output_directory, old_host=old_host, new_host=new_host)
        vars(self).pop("nodes", None)
        self.copy_host_directory(new_host)


class OldMachines(MachineCluster):
    """The machines that MachineCluster.detach_host took out of a cluster."""

    def __init__(self, directory):
        super().__init__(directory)
        self.nodes = {}

    def expect_replaced(self, *names):
        """Waits until each process has ended because it was replaced."""
        for name in names:
            assert self.wait_for_exit_status(name) == REPLACED_EXIT_STATUS, name

    def wait_for_exit_status(self, name):
        exit_status = self.processes[name].wait(TIMEOUT_SECONDS)
        del self.processes[name]
        return exit_status
