"""Nodes lose their memory or their disks, or return with old disks."""

import time

import pytest
from harness.load import CONNECTION_CODES, REFUSAL_CODES
from harness.namespaces import NamespaceCluster
from harness.processes import TIMEOUT_SECONDS, run_neurocut, wait_until
from harness.proxy import ProxiedCluster


def kill_all_during_checkpoint(cluster):
    directory = cluster.get_data_directory("server-0") / "checkpoints"
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while cluster.processes:
        assert time.monotonic() < deadline, "server-0 was never paused during a checkpoint"
        # The file exists for a few milliseconds, which wait_until would miss.
        if not any(directory.glob("incomplete-*")):
            time.sleep(0.0002)
            continue
        with cluster.pause_nodes("server-0"):
            if any(directory.glob("incomplete-*")):
                cluster.kill_nodes(*cluster.processes)
        if not cluster.processes and not any(directory.glob("incomplete-*")):
            cluster.start_nodes(*cluster.nodes)


def test_all_killed_during_a_checkpoint_and_twice_during_the_recovery(start_scenario):
    scenario = start_scenario(ProxiedCluster, checkpoint_interval_ms=2000)
    cluster, proxy = scenario.cluster, scenario.cluster.proxy
    cluster.wait_for_checkpoint()
    cluster.wait_for_training()
    kill_all_during_checkpoint(cluster)

    def starts_restore_of_group_1(message):
        return message.body.sync.is_restoring and message.receiver in cluster.list_group(1)

    with proxy.drop_messages("desired_state", starts_restore_of_group_1):
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_for_phase("restoring")
        cluster.kill_nodes(*cluster.nodes)

    with proxy.watch_messages("prepare") as prepares:

        def starts_second_step(message):
            return prepares and message.body.base.state == prepares[0].body.result

        with proxy.drop_messages("training_request", starts_second_step) as passes:
            cluster.start_nodes(*cluster.nodes)
            wait_until(lambda: passes, "one step has been replayed")
            cluster.wait_for_phase("replaying")
            cluster.kill_nodes(*cluster.nodes)
    scenario.restart_nodes(*cluster.nodes)

    # This recovery loads the checkpoint that follows the interrupted one.
    cluster.wait_for_checkpoint()
    cluster.kill_nodes(*cluster.list_names("server"))
    scenario.restart_nodes(*cluster.list_names("server"))
    scenario.finish(REFUSAL_CODES + CONNECTION_CODES)


def test_all_killed(start_scenario):
    scenario = start_scenario()
    scenario.cluster.wait_for_checkpoint()
    scenario.cluster.wait_for_training()
    scenario.cluster.kill_nodes(*scenario.cluster.nodes)
    scenario.restart_nodes(*scenario.cluster.nodes)
    scenario.finish(REFUSAL_CODES + CONNECTION_CODES)


def replace_disk(cluster, name, disk, copy_directory):
    if disk == "empty":
        cluster.wipe_disk(name)
    else:
        cluster.restore_disk(name, copy_directory)


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("role", ["server", "controller"])
def test_node_returns(start_scenario, role, disk):
    scenario = start_scenario(checkpoint_interval_ms=500)
    cluster = scenario.cluster
    name = "server-1" if role == "server" else cluster.get_coordinator()
    cluster.wait_for_checkpoint()
    copy_directory = cluster.copy_disk(name)
    # Three further checkpoints trim what the copy holds from every other node.
    for _ in range(3):
        cluster.wait_for_checkpoint()
    cluster.kill_nodes(name)
    replace_disk(cluster, name, disk, copy_directory)
    scenario.restart_nodes(name)
    if role == "server":
        scenario.check_server_state(name)
    else:
        cluster.kill_nodes(next(other for other in cluster.list_names(role) if other != name))
    scenario.finish()


def test_every_controller_is_wiped_in_turn(start_scenario):
    """With no checkpoint, the replay needs the whole log, of which only repaired copies remain."""
    scenario = start_scenario(checkpoint_interval_ms=3_600_000)
    cluster = scenario.cluster
    for name in cluster.list_names("controller"):
        cluster.kill_nodes(name)
        cluster.wipe_disk(name)
        scenario.restart_nodes(name)
    scenario.check_load()
    scenario.start_load()
    cluster.kill_nodes(*cluster.nodes)
    scenario.restart_nodes(*cluster.nodes)
    scenario.finish(REFUSAL_CODES + CONNECTION_CODES)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_bad_disk_and_lagging_controller_form_no_majority(start_scenario, disk):
    """etcd alone would elect one of the two, and lose the records that only the third holds."""
    scenario = start_scenario(NamespaceCluster)
    cluster = scenario.cluster
    leader = cluster.get_coordinator()
    damaged, lagging = (name for name in cluster.list_names("controller") if name != leader)
    copy_directory = cluster.copy_disk(damaged)
    with cluster.cut_off_nodes(lagging):
        first_version = cluster.fetch_report()["version"]
        wait_until(
            lambda: cluster.fetch_report()["version"] > first_version + 100, "100 records commit"
        )
        cluster.kill_nodes(leader, damaged)
    replace_disk(cluster, damaged, disk, copy_directory)
    cluster.start_node(damaged)
    cluster.wait_for_refusal()
    for _ in range(3):
        scenario.loads[0].wait_for_progress(line_count=2)
        assert not cluster.get_gateway().fetch_json("/v1/status")["is_fresh"]
    assert "etcd: voting" not in cluster.get_log_file(damaged).read_text()
    scenario.restart_nodes(leader)
    scenario.finish(REFUSAL_CODES)


def test_replica_group_loses_its_memory(start_scenario):
    scenario = start_scenario()
    cluster = scenario.cluster
    cluster.wait_for_checkpoint()
    cluster.wait_for_training()
    cluster.kill_nodes(*cluster.list_group(1))
    cluster.wait_for_refusal()
    scenario.restart_nodes(*cluster.list_group(1))
    assert cluster.count_recoveries() > 0
    scenario.finish(REFUSAL_CODES)


def test_zone_is_destroyed_and_replaced_at_other_addresses(start_scenario):
    scenario = start_scenario(checkpoint_interval_ms=1000)
    cluster = scenario.cluster
    cluster.wait_for_checkpoint()
    names = cluster.list_zone("zone-1")
    assert {cluster.nodes[name]["role"] for name in names} == {"server", "controller", "gateway"}
    cluster.kill_nodes(*names)
    cluster.wait_for_checkpoint()
    for index, name in enumerate(names):
        hosts = {"old_host": cluster.nodes[name]["host"], "new_host": cluster.get_host(80 + index)}
        run_neurocut("replace", cluster.output_directory, **hosts)
    del cluster.nodes
    scenario.restart_nodes(*names)
    scenario.start_load()

    # The new zone is now half of the servers, and is needed for a majority of the controllers.
    cluster.kill_nodes(*cluster.list_zone("zone-2"))
    scenario.finish(CONNECTION_CODES)


@pytest.mark.parametrize("controllers", [3, 5])
def test_largest_tolerated_failure(start_scenario, controllers):
    """A minority of the controllers, and all but one server of each group, are killed at once."""
    scenario = start_scenario(controllers=controllers)
    cluster = scenario.cluster
    coordinator = cluster.get_coordinator()
    followers = [name for name in cluster.list_names("controller") if name != coordinator]
    # The two servers that remain are in different model replicas.
    names = [coordinator, *followers[: controllers // 2 - 1], *cluster.list_names("server")[1:-1]]
    cluster.kill_nodes(*names)
    cluster.wait_for_training()
    scenario.restart_nodes(*names)
    assert cluster.count_recoveries() == 0
    scenario.finish()


def test_all_killed_and_one_zone_wiped(start_scenario):
    scenario = start_scenario(checkpoint_interval_ms=500)
    cluster = scenario.cluster
    for _ in range(2):
        cluster.wait_for_checkpoint()
    names = cluster.list_zone(cluster.nodes[cluster.get_coordinator()]["zone"])
    cluster.kill_nodes(*cluster.nodes)
    for name in names:
        cluster.wipe_disk(name)
    scenario.restart_nodes(*cluster.nodes)
    scenario.finish(REFUSAL_CODES + CONNECTION_CODES)


def test_all_killed_and_a_zone_with_two_controllers_wiped(start_scenario):
    """The only remaining controller that has the last commits is the last to start."""
    scenario = start_scenario(controllers=5, checkpoint_interval_ms=3_600_000)
    cluster = scenario.cluster
    names = cluster.list_zone(cluster.nodes["controller-0"]["zone"])
    assert "controller-3" in names
    cluster.kill_nodes("controller-1", "controller-4")
    cluster.wait_for_training()
    cluster.kill_nodes(*cluster.processes)
    for name in names:
        cluster.wipe_disk(name)
    cluster.start_nodes(*(name for name in cluster.nodes if name != "controller-2"))
    cluster.wait_for_log_line("(4 reachable, 0 damaged); 3 must have a copy, and 2 do")
    cluster.wait_for_refusal()
    assert "etcd: voting" not in cluster.get_log_file("controller-1").read_text()
    scenario.restart_nodes("controller-2")
    scenario.finish(REFUSAL_CODES + CONNECTION_CODES)


@pytest.mark.parametrize("order", ["ascending", "descending"])
@pytest.mark.parametrize("replicas", [1, 2])
def test_both_checkpoint_replicas_are_wiped_in_turn(start_scenario, replicas, order):
    scenario = start_scenario(partitions=4 // replicas, replicas=replicas)
    cluster = scenario.cluster
    # After two checkpoints the log no longer reaches back to the initial network.
    for _ in range(2):
        cluster.wait_for_checkpoint()
    servers = [n for n in cluster.list_names("server") if cluster.list_checkpoint_files(n, 0)]
    assert len(servers) == 2
    for name in sorted(servers, reverse=order == "descending"):
        cluster.kill_nodes(name)
        cluster.wipe_disk(name)
        cluster.start_node(name)
        wait_until(lambda name=name: cluster.list_checkpoint_files(name), f"{name} has a file")
        cluster.wait_until_healthy()
    cluster.kill_nodes(*cluster.nodes)
    scenario.restart_nodes(*cluster.nodes)
    scenario.finish(REFUSAL_CODES + CONNECTION_CODES)
