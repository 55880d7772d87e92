"""Uses every thread of every role. scripts/sanitize runs this file on instrumented binaries."""

import re
import signal

import pytest
from harness.fault_cluster import FaultCluster
from harness.load import REFUSAL_CODES
from harness.workload import LIGHT_MODEL

SANITIZER_REPORT = re.compile(r"Sanitizer|runtime error:")


class ThreadedCluster(FaultCluster):
    def get_node_options(self, name):
        return super().get_node_options(name) | {"threads": 3}


@pytest.mark.parametrize(("partitions", "replicas"), [(2, 2), (6, 5)], ids=["shared", "dedicated"])
def test_nodes_stop_cleanly_after_faults(create_scenario, tmp_path, partitions, replicas):
    scenario = create_scenario(
        ThreadedCluster,
        LIGHT_MODEL,
        partitions=partitions,
        replicas=replicas,
        checkpoint_interval_ms=500,
    )
    cluster = scenario.cluster
    try:
        cluster.start()
        scenario.start_load(score_rate=20, train_rate=200)
        cluster.wait_for_training()
        cluster.wait_for_checkpoint()
        # A state transfer with a new coordinator, and then a replay from a checkpoint.
        for names in (["server-0", cluster.get_coordinator()], cluster.list_group(1)):
            cluster.kill_nodes(*names)
            scenario.restart_nodes(*names)
        cluster.run_client("export", tmp_path / "export")
        assert cluster.get_gateway().send_until_decided("/metrics").status_code == 200
        scenario.check_load(REFUSAL_CODES)
        for name in reversed(cluster.nodes):
            assert cluster.stop_node(name, signal.SIGTERM) == 0, name
        cluster.verify_histories()
    finally:
        for path in cluster.list_log_files():
            if SANITIZER_REPORT.search(log_text := path.read_text()):
                pytest.fail(f"{path}:\n{log_text}")
