"""The faults. Each method starts one on `targets`, and registers its end with `stack`."""

import itertools
import random
import signal
import threading


class FaultInjector:
    def __init__(self, hosts, generator):
        self._hosts = hosts
        self._generator = generator
        self._table_numbers = itertools.count()

    def kill_nodes(self, targets, stack):
        self._signal_hosts(targets, signal.SIGSTOP)  # Makes the kills nearly simultaneous.
        for host in targets:
            host.stop_node()
            stack.callback(host.start_node)

    def terminate_nodes(self, targets, stack):
        for host in targets:
            host.stop_node(signal.SIGTERM)
            stack.callback(host.start_node)

    def cut_power(self, targets, stack):
        self._signal_hosts(targets, signal.SIGSTOP)
        for host in targets:
            host.disconnect_and_stop()
            host.drop_unsynced_writes()
            stack.callback(host.start_node)

    def wipe_disks(self, targets, stack):
        for host in targets:
            host.wipe_disk()
            stack.callback(host.start_node)

    def restore_old_disks(self, targets, stack):
        for host in targets:
            host.restore_disk_snapshot()
            stack.callback(host.start_node)

    def pause_hosts(self, targets, stack, program=""):
        self._signal_hosts(targets, signal.SIGSTOP, program)
        stack.callback(self._signal_hosts, targets, signal.SIGCONT)

    def pause_one_program(self, targets, stack):
        """Pauses either the nodes or their etcd members."""
        self.pause_hosts(targets, stack, self._generator.choice(["node", "etcd"]))

    def kill_etcd_members(self, targets, stack):
        self._signal_hosts(targets, signal.SIGKILL, "etcd")

    def pause_repeatedly(self, targets, stack):
        generator, stop_event = random.Random(self._generator.random()), threading.Event()

        def toggle_pauses():
            while not stop_event.wait(generator.uniform(0.02, 0.4)):
                for host in targets:
                    host.send_signal(generator.choice([signal.SIGSTOP, signal.SIGCONT]))

        thread = threading.Thread(target=toggle_pauses)
        thread.start()
        stack.callback(self._signal_hosts, targets, signal.SIGCONT)
        stack.callback(thread.join)
        stack.callback(stop_event.set)

    def partition_inbound(self, targets, stack, percent=100):
        self._drop_packets(self._get_other_hosts(targets), targets, stack, percent)

    def partition_outbound(self, targets, stack, percent=100):
        self._drop_packets(targets, self._get_other_hosts(targets), stack, percent)

    def partition_hosts(self, targets, stack, percent=100):
        self.partition_inbound(targets, stack, percent)
        self.partition_outbound(targets, stack, percent)

    def partition_partially(self, targets, stack):
        """Cuts each target off from a random half of the hosts."""
        for host in targets:
            peers = self._generator.sample(self._get_other_hosts([host]), len(self._hosts) // 2)
            self.cut_links(host, peers, stack)

    def cut_links(self, host, peers, stack):
        self._drop_packets(peers, [host], stack, 100)

    def add_packet_loss(self, targets, stack):
        self.partition_hosts(targets, stack, self._generator.choice([3, 10, 30]))

    def _get_other_hosts(self, targets):
        """Returns all hosts if all are targets, so that a partition isolates each one."""
        return [host for host in self._hosts if host not in targets] or self._hosts

    def _signal_hosts(self, targets, signal_number, program=""):
        for host in targets:
            host.send_signal(signal_number, program)

    def _drop_packets(self, sources, destinations, stack, percent):
        table_name = f"fault{next(self._table_numbers)}"
        for host in destinations:
            host.add_drop_rule(table_name, [peer for peer in sources if peer != host], percent)
            stack.callback(host.delete_drop_rule, table_name)


DISK_FAULTS = (FaultInjector.wipe_disks, FaultInjector.restore_old_disks)
ALL_FAULTS = (
    *DISK_FAULTS,
    FaultInjector.kill_nodes,
    FaultInjector.terminate_nodes,
    FaultInjector.cut_power,
    FaultInjector.pause_hosts,
    FaultInjector.pause_one_program,
    FaultInjector.kill_etcd_members,
    FaultInjector.pause_repeatedly,
    FaultInjector.partition_inbound,
    FaultInjector.partition_outbound,
    FaultInjector.partition_hosts,
    FaultInjector.partition_partially,
    FaultInjector.add_packet_loss,
)
