"""A seeded schedule of overlapping faults, within the limits of docs/failures.md.

Rounds alternate. One confines its faults to a zone, and requires that service continues meanwhile.
The next may stop service, and adds a fault during the recovery. After each, every node must become
healthy unaided. The client is never cut off, so it also hears from the minority side.
Link rounds come last. They break some links of the coordinator's zone, for longer than any timeout.
"""

import contextlib
import random
import time

from fault_kinds import ALL_FAULTS, DISK_FAULTS, FaultInjector
from virtual_cluster import ZONES

LINK_FAULT_SECONDS = 8


class FaultSchedule:
    def __init__(self, cluster, seed, max_fault_seconds):
        self._cluster = cluster
        self._generator = random.Random(seed)
        self._injector = FaultInjector(cluster.hosts, random.Random(f"injector {seed}"))
        self._faults = self._generate_faults(random.Random(f"faults {seed}"))
        self._max_fault_seconds = max_fault_seconds
        self._start_time = time.monotonic()
        self._coordinator = None
        self._replaceable_hosts = []  # Those whose disks may be lost in the current round.

    def run_rounds(self, round_count, link_round_count):
        self._coordinator = self._cluster.wait_until_healthy()
        for host in self._cluster.hosts:
            host.save_disk_snapshot()
        for round_index in range(round_count):
            self._coordinator = self._cluster.wait_until_healthy()
            self._log_event(f"round {round_index}: healthy, coordinator {self._coordinator.name}")
            zone = self._generator.choice([self._coordinator.zone, *ZONES])
            self._select_replaceable_hosts(zone)
            if round_index % 2 == 0 and self._cluster.tolerates_zone_failure:
                self._run_zone_round(zone)
            else:
                self._run_outage_round()
        for round_index in range(link_round_count):
            self._coordinator = self._cluster.wait_until_healthy()
            self._run_link_round(isolates_replica=round_index % 2 == 0)
        self._cluster.wait_until_healthy()
        for gateway in self._cluster.get_hosts("gateway"):
            self._cluster.wait_until_serving(gateway)

    @staticmethod
    def _generate_faults(generator):
        """Yields every kind once before it repeats any."""
        while True:
            yield from generator.sample(ALL_FAULTS, len(ALL_FAULTS))

    def _select_replaceable_hosts(self, zone):
        hosts = [host for host in self._cluster.hosts if host.zone == zone]
        controller = self._generator.choice([host for host in hosts if host.role == "controller"])
        self._replaceable_hosts = [controller, *(host for host in hosts if host.role == "server")]

    def _run_zone_round(self, zone):
        hosts = [host for host in self._cluster.hosts if host.zone == zone]
        with contextlib.ExitStack() as stack:
            for _ in range(2):
                subset = self._generator.sample(hosts, self._generator.randint(1, len(hosts)))
                self._start_fault(self._generator.choice([hosts, subset]), stack)
            for gateway in self._cluster.get_hosts("gateway"):
                if gateway.zone != zone:
                    self._cluster.wait_until_serving(gateway)
            self._log_event(f"service continues without zone {zone}; end of all faults")

    def _run_link_round(self, isolates_replica):
        """Every gateway keeps its links to the two healthy zones, so every gateway must serve."""
        hosts, zone = self._cluster.hosts, self._coordinator.zone
        with contextlib.ExitStack() as stack:
            if isolates_replica:
                cuts = self._choose_replica_cuts()
            else:
                cuts = {
                    host: self._generator.sample(hosts, len(hosts) // 2)
                    for host in hosts
                    if host.zone == zone and host.role != "gateway"
                }
            for host, peers in cuts.items():
                self._log_event(f"cut {host.name} from {' '.join(peer.name for peer in peers)}")
                self._injector.cut_links(host, peers, stack)
            time.sleep(LINK_FAULT_SECONDS)
            for gateway in self._cluster.get_hosts("gateway"):
                self._cluster.wait_until_serving(gateway)
            self._log_event("every gateway serves; end of all faults")

    def _choose_replica_cuts(self):
        """Leaves the coordinator one server of a group, which the other zones cannot use."""
        zone, partition_count = self._coordinator.zone, self._cluster.partition_count
        partition = self._generator.randrange(partition_count)
        group = self._cluster.get_group(partition)
        remote_servers = [host for host in group if host.zone != zone]
        remote_gateways = [host for host in self._cluster.get_hosts("gateway") if host.zone != zone]
        cuts = {host: remote_servers + remote_gateways for host in group if host.zone == zone}
        return {self._coordinator: remote_servers} | cuts

    def _run_outage_round(self):
        for host in self._generator.sample(self._cluster.hosts, 3):
            host.save_disk_snapshot()
        with contextlib.ExitStack() as outer_stack:
            stacks = {}
            for _ in range(3):
                stack = outer_stack.enter_context(contextlib.ExitStack())
                stacks[stack] = self._start_fault(self._choose_outage_targets(), stack)
            for stack in self._generator.sample(list(stacks), len(stacks)):
                stack.close()
                self._log_event(f"end of {stacks[stack]}")
                time.sleep(self._generator.uniform(0, 1))
            self._start_fault(self._choose_outage_targets(), outer_stack)
        self._log_event("end of all faults")

    def _choose_outage_targets(self):
        hosts, partition_count = self._cluster.hosts, self._cluster.partition_count
        controllers = self._cluster.get_hosts("controller")
        candidates = [
            hosts,
            controllers,
            [self._coordinator],
            [host for host in hosts if host.zone == self._coordinator.zone],
            self._cluster.get_group(self._generator.randrange(partition_count)),
            self._generator.sample(controllers, len(controllers) // 2 + 1),
            self._generator.sample(self._cluster.get_hosts("gateway"), 2),
            self._generator.sample(hosts, len(hosts) // 2),
        ]
        return self._generator.choice(candidates)

    def _start_fault(self, targets, stack):
        """Starts the next fault, lets it act for a random time, and returns its name."""
        inject_fault = next(self._faults)
        if inject_fault in DISK_FAULTS:
            targets = self._replaceable_hosts
        self._log_event(f"{inject_fault.__name__} {' '.join(host.name for host in targets)}")
        inject_fault(self._injector, targets, stack)
        time.sleep(self._max_fault_seconds * self._generator.random() ** 2)
        return inject_fault.__name__

    def _log_event(self, message):
        elapsed_seconds = time.monotonic() - self._start_time
        print(f"{time.strftime('%T')} {elapsed_seconds:6.1f} {message}", flush=True)
