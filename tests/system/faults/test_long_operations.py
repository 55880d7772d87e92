"""Long operations finish beside a slow disk, and although the coordinator keeps changing."""

import contextlib
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.load import REFUSAL_CODES
from harness.processes import wait_until

TAKEOVER_INTERVAL_SECONDS = 4
DISK_CALLS = "pread64,fsync,fdatasync"
SLOW_DISK_PREFIX = [
    *("strace", "-D", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null"),
    *(f"--trace={DISK_CALLS}", f"--inject={DISK_CALLS}:delay_enter=100ms"),
]


@contextlib.contextmanager
def repeat_takeovers(cluster):
    is_stopped = threading.Event()

    def pause_coordinators():
        while not is_stopped.is_set():
            deadline = time.monotonic() + TAKEOVER_INTERVAL_SECONDS
            with cluster.pause_nodes(cluster.get_coordinator(), min_seconds=1):
                pass
            is_stopped.wait(deadline - time.monotonic())

    with ThreadPoolExecutor(1) as executor:
        takeovers = executor.submit(pause_coordinators)
        try:
            yield
        finally:
            is_stopped.set()
        takeovers.result()


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace to slow a disk")
def test_operations_finish_with_a_slow_disk_and_frequent_takeovers(create_scenario, tmp_path):
    scenario = create_scenario(replicas=4, checkpoint_interval_ms=1000, repair_delay_ms=6000)
    cluster = scenario.cluster
    group = cluster.list_group(0)
    cluster.command_prefixes[group[-1]] = SLOW_DISK_PREFIX
    cluster.start()
    scenario.start_load()
    first_epoch = cluster.fetch_report()["epoch"]

    def has_repaired_partition_0():
        return any(
            (node.get("partition"), node["state"]) == (0, "active") and node["name"] not in group
            for node in cluster.fetch_report()["nodes"]
        )

    with repeat_takeovers(cluster):
        cluster.wait_for_checkpoint()
        version = re.search(r"version (\d+)", cluster.run_client("snapshot", "create").stdout)[1]
        cluster.wait_for_training()
        cluster.run_client("rollback", to_version=version)
        cluster.wait_for_training()

        # Two servers stay down, so the export awaits their scrubs while the repair moves a server.
        cluster.kill_nodes(*group[:2])
        cluster.run_client("export", tmp_path / "export")
        wait_until(has_repaired_partition_0, "a repair has finished")
        cluster.wait_for_training()
        cluster.wait_for_scores()

        recovery_count = cluster.count_recoveries()
        servers = [name for name in cluster.list_names("server") if name in cluster.processes]
        cluster.kill_nodes(*servers)
        cluster.start_nodes(*servers)
        cluster.wait_for_training()
        assert cluster.count_recoveries() > recovery_count
    assert cluster.fetch_report()["epoch"] >= first_epoch + 4
    scenario.finish(allowed_failures=REFUSAL_CODES)
