"""Fault cases on real processes under load (docs/failures.md)."""

import contextlib
import os
import time
from pathlib import Path

import pytest
from harness.fault_cluster import FaultCluster
from harness.load import Load
from harness.namespaces import REQUIRED_PROGRAMS, NamespaceCluster, can_create_namespaces
from harness.workload import FAULT_MODEL


class Scenario:
    """One cluster, its load, and the checks that end every case."""

    def __init__(self, name, cluster, resources):
        self.name = name
        self.cluster = cluster
        self.resources = resources
        self.loads = []
        self.recovery_durations = []

    def start_load(self, **options):
        load = Load(self.cluster, **options)
        self.resources.callback(load.print_output)
        self.resources.callback(load.kill)
        self.loads.append(load)
        load.wait_for_progress()
        return load

    def wait_for_recovery(self):
        """Call it when a fault has ended. Waits for training, scoring and healthy nodes."""
        start_time = time.monotonic()
        self.cluster.wait_for_training(step_count=1)
        self.cluster.wait_until_healthy()
        self.cluster.wait_for_scores()
        self.recovery_durations.append(time.monotonic() - start_time)
        self.cluster.wait_for_training()

    def restart_nodes(self, *names):
        for name in names:
            self.cluster.launch_node(name)
        self.wait_for_recovery()

    def check_server_state(self, name):
        """Makes `name` the only server of its group, so that every score and digest needs it."""
        group = self.cluster.list_group(self.cluster.nodes[name]["partition"])
        recovery_count = self.cluster.count_recoveries()
        self.cluster.kill_nodes(*(member for member in group if member != name))
        self.cluster.wait_for_training()
        self.cluster.wait_for_scores()
        assert self.cluster.count_recoveries() == recovery_count

    def check_load(self, allowed_failures=()):
        """Stops the load, and returns the first load's report.

        A score may fail only with a code in allowed_failures. Every batch must be acknowledged.
        """
        self.cluster.wait_for_training()
        self.cluster.wait_for_scores()
        self.loads[0].wait_for_progress()
        reports = [load.stop() for load in self.loads]
        self.loads = []
        self.append_figures(reports[0])
        for name, process in self.cluster.processes.items():
            assert process.poll() is None, f"{name} has ended by itself"
        for report in reports:
            assert report["training"]["unacknowledged_count"] == 0
            failures = report["scoring"]["failures"]
            assert set(failures) <= set(allowed_failures), failures
        assert reports[0]["scoring"]["admitted_per_second"] > 0
        return reports[0]

    def finish(self, allowed_failures=(), **verify_options):
        """Like check_load, and then verifies every history."""
        report = self.check_load(allowed_failures)
        self.cluster.stop()
        self.cluster.verify_histories(**verify_options)
        return report

    def append_figures(self, report):
        if not (path := os.environ.get("NEUROCUT_FAULT_REPORT")):
            return
        scoring = report["scoring"]
        cells = [
            self.name.removeprefix("test_"),
            f"{report['longest_version_gap_ms']:.0f} ms",
            f"{scoring['late_count']} late",
            f"{sum(scoring['failures'].values())} failed",
            f"{scoring['request_count']} scores",
            f"{max(self.recovery_durations):.1f} s" if self.recovery_durations else "",
        ]
        with Path(path).open("a") as report_file:
            report_file.write(f"| {' | '.join(cells)} |\n")


@pytest.fixture
def create_scenario(request, tmp_path, manage_cluster):
    """Takes a FaultCluster class and the options of its configure(). Starts nothing."""
    with contextlib.ExitStack() as resources:

        def create_new_scenario(cluster_class=FaultCluster, model_text=FAULT_MODEL, **options):
            if cluster_class is NamespaceCluster and not can_create_namespaces():
                pytest.skip(f"needs root for network namespaces, and {REQUIRED_PROGRAMS}")
            cluster = manage_cluster(cluster_class(tmp_path / "cluster"))
            resources.callback(cluster.stop)
            model = tmp_path / "model.toml"
            model.write_text(model_text)
            cluster.configure(model, **options)
            return Scenario(request.node.name, cluster, resources)

        yield create_new_scenario


@pytest.fixture
def start_scenario(create_scenario):
    """Like create_scenario, and returns once the cluster trains under the default load."""

    def start_new_scenario(cluster_class=FaultCluster, **options):
        scenario = create_scenario(cluster_class, **options)
        scenario.cluster.start()
        scenario.start_load()
        scenario.cluster.wait_for_training()
        return scenario

    return start_new_scenario
