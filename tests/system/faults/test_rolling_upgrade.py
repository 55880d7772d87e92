"""The runbook "Upgrade in turn", from the last release, and to the one of tests/next_release."""

import os
import signal
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.fault_cluster import FaultCluster
from harness.processes import BINARY, TIMEOUT_SECONDS, wait_until
from harness.workload import make_batch

NEXT_BINARY = Path(os.environ.get("NEUROCUT_NEXT_BINARY", BINARY.with_name("neurocut_next")))
RELEASED_BINARY = BINARY.parents[1] / "releases/622ba7d2/neurocut"


class MixedCluster(FaultCluster):
    def __init__(self, directory):
        super().__init__(directory)
        self.binaries = {}

    def configure(self, model, binary, **options):
        self.binary = binary
        super().configure(model, **options)

    def build_node_command(self, name):
        return [self.binaries.get(name, self.binary), *super().build_node_command(name)[1:]]

    def run_cluster_command(self, *arguments):
        return self.run_client("cluster", *arguments, check=False)

    def restart_with_binary(self, binary, *names):
        def may_stop():
            return self.run_cluster_command("ok-to-stop", *names).returncode == 0

        wait_until(may_stop, f"{names} may stop")
        for name in names:
            assert self.stop_node(name, signal.SIGTERM) == 0
            self.binaries[name] = binary
        self.start_nodes(*names)

    def get_versions(self):
        """Returns the cluster version, and the set of the nodes' highest versions."""
        self.wait_until_healthy()
        status = self.fetch_report()
        return status["cluster_version"], {node["max_cluster_version"] for node in status["nodes"]}


@pytest.mark.parametrize(
    ("old_binary", "new_binary"),
    [(RELEASED_BINARY, BINARY), (BINARY, NEXT_BINARY)],
    ids=["from-release", "to-next"],
)
def test_every_node_is_upgraded_under_load_after_going_back_halfway(
    start_scenario, old_binary, new_binary
):
    if not old_binary.exists():
        pytest.skip("needs `scripts/build-release 622ba7d2`")
    scenario = start_scenario(MixedCluster, binary=old_binary, partitions=2, replicas=2)
    cluster = scenario.cluster
    version, _ = cluster.get_versions()
    # The coordinator goes last, so that an upgraded one commits records for older nodes.
    controllers = sorted(cluster.list_names("controller"), key=cluster.get_coordinator().__eq__)
    replicas = list(zip(cluster.list_group(0), cluster.list_group(1), strict=True))
    gateways = cluster.list_names("gateway")
    first_half = [controllers[0], gateways[0], *replicas[0]]
    second_half = [controllers[1], gateways[1], *replicas[1]]
    assert "would remain healthy" in cluster.run_cluster_command("ok-to-stop", *gateways).stderr

    for names in (first_half, controllers[1:2]):
        cluster.restart_with_binary(new_binary, *names)
    cluster.restart_with_binary(old_binary, controllers[2])
    assert cluster.get_versions() == (version, {version, version + 1})
    assert "5 of 9 nodes support a cluster version above" in cluster.run_client("status").stdout
    assert "upgrade every node first" in cluster.run_cluster_command("finalize-upgrade").stderr
    cluster.wait_for_training()
    for names in (first_half, controllers[1:2]):
        cluster.restart_with_binary(old_binary, *names)
    assert cluster.get_versions() == (version, {version})

    for names in (first_half, second_half, controllers[2:]):
        cluster.restart_with_binary(new_binary, *names)
    assert cluster.get_versions() == (version, {version + 1})
    result = cluster.run_cluster_command("finalize-upgrade")
    assert f"The cluster version is {version + 1}." in result.stdout, result.stderr
    cluster.wait_for_training()
    scenario.check_load()

    for name in (controllers[0], gateways[0], replicas[0][0]):
        cluster.stop_node(name, signal.SIGTERM)
        cluster.binaries[name] = old_binary
        cluster.launch_node(name)
        assert cluster.processes.pop(name).wait(TIMEOUT_SECONDS) == 1
        assert "the upgrade is finalized" in cluster.get_log_file(name).read_text()
        cluster.binaries[name] = new_binary
        cluster.start_nodes(name)
    assert cluster.get_versions() == (version + 1, {version + 1})
    cluster.stop()
    cluster.verify_histories()


def test_change_of_the_partitions_finalizes_no_upgrade(manage_cluster, payment_model, tmp_path):
    if not RELEASED_BINARY.exists():
        pytest.skip("needs `scripts/build-release 622ba7d2`")
    cluster = manage_cluster(Cluster(tmp_path / "data", RELEASED_BINARY))

    def restart_cluster(binary, **options):
        """Returns the cluster version."""
        cluster.stop()
        cluster.binary = binary
        cluster.start(**options)
        assert cluster.get_gateway().get_model_state() == state
        return cluster.get_gateway().fetch_json("/v1/admin/state")["cluster_version"]

    cluster.start(model=payment_model, partitions=1, replicas=1, threads=1, port=0)
    cluster.get_gateway().train_batch(make_batch(0))
    state = cluster.get_gateway().get_model_state()
    assert restart_cluster(BINARY, partitions=2) == 4
    assert restart_cluster(RELEASED_BINARY) == 4
    restart_cluster(BINARY)
    cluster.run_client("cluster", "finalize-upgrade")
    assert restart_cluster(BINARY, partitions=1) == 5
