"""An older history that is served under the same cluster id, without acknowledged batches."""

import shutil

from harness.machines import MachineCluster, OldMachines
from harness.processes import run_neurocut
from harness.workload import make_batch
from known_issue import check_promise, is_scoring, known_issue, poll_condition

pytestmark = known_issue

# A fixed cluster refuses to serve, and the tests then wait this long.
START_TIMEOUT_SECONDS = 120


def check_batch_is_kept(gateway, batch, cluster_id):
    """The cluster must refuse to serve, have another id, or have `batch`."""
    if poll_condition(lambda: is_scoring(gateway), START_TIMEOUT_SECONDS):
        sequence = batch["sequence"]
        ranges = gateway.fetch_json(f"/v1/producers/{batch['producer_id']}")["ranges"]
        check_promise(
            gateway.get_status()["cluster_id"] != cluster_id
            or any(item["first"] <= sequence <= item["last"] for item in ranges),
            f"sequence {sequence} was acknowledged, but cluster {cluster_id} has {ranges}",
        )


def test_replaced_machines_acknowledge_no_batch(configure_cluster, resources, tmp_path):
    """Every host of a stopped deployment is replaced, and the old machines then boot again."""
    cluster = configure_cluster(MachineCluster)
    old_machines = OldMachines(tmp_path / "old")
    resources.callback(old_machines.stop)
    cluster.start()
    old_gateway = cluster.get_gateway()
    old_gateway.train_batch(make_batch(0))
    cluster.stop()
    for index, old_host in enumerate(cluster.list_hosts()):
        [name] = cluster.list_host_nodes(old_host)
        cluster.detach_host(old_host, old_machines)
        cluster.replace_host(old_host, cluster.get_host(100 + index))
        shutil.copytree(old_machines.get_data_directory(name), cluster.get_data_directory(name))
        if name.startswith("controller"):
            run_neurocut("confirm-move", data_dir=cluster.get_data_directory(name))
    cluster.copy_cluster_file()
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(1))
    old_machines.start_nodes(*old_machines.nodes)
    if poll_condition(lambda: is_scoring(old_gateway), START_TIMEOUT_SECONDS):
        old_gateway.train_batch(batch := make_batch(2))
        check_batch_is_kept(cluster.get_gateway(), batch, old_gateway.get_status()["cluster_id"])
