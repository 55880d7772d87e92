"""Random faults, one at a time. bench/faults/soak runs this for 30 minutes."""

import collections
import os
import random
import statistics
import time
from pathlib import Path

from harness.load import CONNECTION_CODES, REFUSAL_CODES
from harness.namespaces import NamespaceCluster
from harness.processes import SOURCE_DIRECTORY, measure_resident_megabytes

DURATION_SECONDS = int(os.environ.get("NEUROCUT_SOAK_SECONDS", "20"))
SEED = int(os.environ.get("NEUROCUT_SOAK_SEED", "1"))
# The idempotency records and the checkpoint chains grow for 5 minutes, a third of this.
MIN_FLATNESS_SECONDS = 900
MAX_GROWTH_FACTOR = 1.25
# From 5 minutes on, `verify` also checks learning, which needs a model with the default shape.
MIN_LONG_RUN_SECONDS = 240
# These are never killed, so that a leak shows in their memory.
LONG_LIVED_NODES = ("server-0", "controller-0", "gateway-0")


class FaultInjector:
    """Each fault method returns once the fault has ended."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.generator = random.Random(SEED)

    def choose_node(self, excluded_names=()):
        role = self.generator.choice(["server", "server", "controller", "controller", "gateway"])
        names = [name for name in self.cluster.list_names(role) if name not in excluded_names]
        return self.generator.choice(names)

    def draw_seconds(self):
        return self.generator.choice([0.3, 1, 2, 5])

    def pause_node(self):
        with self.cluster.pause_nodes(self.choose_node()):
            time.sleep(self.draw_seconds())

    def pause_coordinator(self):
        with self.cluster.pause_nodes(self.cluster.get_coordinator()):
            time.sleep(self.draw_seconds())

    def restart_nodes(self, names, change_disk=lambda name: None):
        self.cluster.kill_nodes(*names)
        time.sleep(self.draw_seconds())
        for name in names:
            change_disk(name)
        self.cluster.start_nodes(*names)

    def kill_node(self):
        self.restart_nodes([self.choose_node(LONG_LIVED_NODES)])

    def wipe_node(self):
        self.restart_nodes([self.choose_node(LONG_LIVED_NODES)], self.cluster.wipe_disk)

    def roll_back_node(self):
        name = self.choose_node(LONG_LIVED_NODES)
        copy_directory = self.cluster.copy_disk(name)
        time.sleep(self.draw_seconds())
        self.restart_nodes([name], lambda name: self.cluster.restore_disk(name, copy_directory))

    def kill_group(self):
        self.restart_nodes(self.cluster.list_group(1))

    def kill_controller_majority(self):
        self.restart_nodes(["controller-1", "controller-2"])

    def cut_off_nodes(self, names):
        direction = self.generator.choice(["both", "inbound", "outbound"])
        with self.cluster.cut_off_nodes(*names, direction=direction):
            time.sleep(self.draw_seconds())

    def cut_off_node(self):
        self.cut_off_nodes([self.choose_node()])

    def cut_off_zone(self):
        self.cut_off_nodes(self.cluster.list_zone(f"zone-{self.generator.randrange(3)}"))

    def inject_fault(self):
        """Returns the fault's name."""
        common_faults = [self.pause_node, self.pause_coordinator, self.kill_node, self.wipe_node]
        common_faults += [self.roll_back_node, self.cut_off_node, self.cut_off_zone]
        rare_faults = [self.kill_group, self.kill_controller_majority]
        fault = self.generator.choice(3 * common_faults + rare_faults)
        fault()
        return fault.__name__


def measure_disk_megabytes(directory):
    byte_count = 0
    for parent, _, file_names in os.walk(directory):
        for file_name in file_names:
            try:
                byte_count += Path(parent, file_name).stat().st_blocks * 512
            except FileNotFoundError:
                continue
    return byte_count / 1e6


def take_sample(cluster):
    report = cluster.fetch_report()
    sample = {"visits for each row": report["mean_visits_per_row"]}
    sample["active hidden neurons"] = sum(report["mean_active_neurons"][1:])
    for name in LONG_LIVED_NODES:
        pid = cluster.processes[name].pid
        sample[f"{name} memory, MB"] = measure_resident_megabytes(pid)
        sample[f"{name} descriptors"] = len(list(Path(f"/proc/{pid}/fd").iterdir()))
    for name in ("server-0", "controller-0"):
        sample[f"{name} disk, MB"] = measure_disk_megabytes(cluster.get_data_directory(name))
    return sample


def report_growth(series):
    """Prints the median of each third of each series, and returns the labels of those that grow."""
    growing_labels = []
    for label, values in series.items():
        size = len(values) // 3
        medians = [statistics.median(values[index * size :][:size]) for index in range(3)]
        print(f"| {label} |", *(f"{median:.1f} |" for median in medians))
        if medians[2] > MAX_GROWTH_FACTOR * medians[1]:
            growing_labels.append(label)
    return growing_labels


def test_random_faults_keep_every_promise(create_scenario):
    is_long = DURATION_SECONDS >= MIN_LONG_RUN_SECONDS
    long_model = {"model_text": (SOURCE_DIRECTORY / "examples/small.toml").read_text()}
    long_load = {"score_rate": 1000, "train_rate": 1000}
    scenario = create_scenario(NamespaceCluster, **long_model if is_long else {})
    cluster = scenario.cluster
    cluster.start()
    scenario.start_load(duration=DURATION_SECONDS + 900, **long_load if is_long else {})
    injector = FaultInjector(cluster)
    series = collections.defaultdict(list)
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < DURATION_SECONDS:
        fault_name = injector.inject_fault()
        scenario.wait_for_recovery()
        print(f"{elapsed_seconds:6.0f} s  {fault_name:26}{scenario.recovery_durations[-1]:5.1f} s")
        scenario.loads[0].wait_for_progress(line_count=3)
        for label, value in take_sample(cluster).items():
            series[label].append(value)

    allowed_failures = REFUSAL_CODES + CONNECTION_CODES
    if not is_long:
        scenario.finish(allowed_failures)
        return
    growing_labels = report_growth(series)
    timeline = scenario.finish(allowed_failures, threads=None, timeout_seconds=3600)["timeline"]
    latencies = {
        key: [second[key] for second in timeline if second[key] is not None]
        for key in ("p50_ms", "acknowledgement_p99_ms")
    }
    growing_labels += report_growth(latencies)
    assert DURATION_SECONDS < MIN_FLATNESS_SECONDS or not growing_labels
