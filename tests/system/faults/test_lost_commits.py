"""All controllers return with old disks, while other nodes have seen later commits."""

import http.client
import re
import shutil
import subprocess
import time

import pytest
from harness.fault_cluster import FaultCluster
from harness.processes import TIMEOUT_SECONDS, run_neurocut, wait_until
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch
from neurocut import Client, ClusterChangedWarning, NeurocutError
from test_controller_recovery import inject_into_calls

LOSS_MESSAGE = "the controllers have lost commits"
ROWS_PER_BATCH = 50
MAX_LINEAGE_SIZE = 16


class RunbookCluster(FaultCluster):
    """Controllers start with `controller_options` too."""

    def __init__(self, directory):
        super().__init__(directory)
        self.controller_options = {}

    def get_node_options(self, name):
        is_controller = self.nodes[name]["role"] == "controller"
        return super().get_node_options(name) | (self.controller_options if is_controller else {})


def start_and_copy_controllers(create_scenario, checkpoint_interval_ms=3_600_000):
    """Returns the cluster, and the copy of each controller's disk, which has one applied batch."""
    cluster = create_scenario(
        RunbookCluster, model_text=PAYMENT_MODEL, checkpoint_interval_ms=checkpoint_interval_ms
    ).cluster
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0, ROWS_PER_BATCH))
    return cluster, {name: cluster.copy_disk(name) for name in cluster.list_names("controller")}


def train_batches(cluster, batch_count):
    for sequence in range(1, batch_count + 1):
        cluster.get_gateway().train_batch(make_batch(sequence, ROWS_PER_BATCH))


def check_stop(cluster, message=LOSS_MESSAGE):
    """No request succeeds from the controllers' start until every gateway reports `message`."""
    for index in range(len(cluster.list_urls())):
        gateway = cluster.get_gateway(index)

        def reports_loss(gateway=gateway):
            response = gateway.send_request("/v1/score", {"transactions": PROBE_ROWS})
            assert response.status_code == 503, response
            return message in response.text

        wait_until(reports_loss, f"gateway-{index} reports the loss")
        response = gateway.send_request("/v1/train", make_batch(1000))
        assert response.status_code == 503
        assert message in response.text
        status = gateway.fetch_json("/v1/status")
        assert (status["phase"], status["version"], status["is_fresh"]) == ("blocked", None, False)
    assert message in cluster.run_client("status").stdout
    for name in cluster.list_names("controller"):
        cluster.wait_for_log_line(message, name)
        assert "coordinating epoch" not in cluster.get_log_file(name).read_text()


@pytest.mark.parametrize(("batch_count", "restarts_servers"), [(40, True), (40, False), (1, True)])
def test_cluster_stops_until_the_newest_disks_return(
    create_scenario, tmp_path, batch_count, restarts_servers
):
    cluster, copies = start_and_copy_controllers(create_scenario)
    train_batches(cluster, batch_count)
    expected_state = cluster.get_gateway().get_model_state()
    names = [*(cluster.list_names("server") if restarts_servers else []), *copies]
    cluster.kill_nodes(*names)
    for name, copy_directory in copies.items():
        cluster.get_data_directory(name).rename(tmp_path / name)
        copy_directory.rename(cluster.get_data_directory(name))
    cluster.start_nodes(*names)
    check_stop(cluster)

    cluster.kill_nodes(*copies)
    for name in copies:
        cluster.restore_disk(name, tmp_path / name)
    cluster.start_nodes(*copies)
    cluster.wait_until_healthy()
    assert cluster.get_gateway().get_model_state() == expected_state


@pytest.mark.parametrize("restarted_role", ["server", "gateway"])
def test_newest_disks_return_after_old_ones_announced_a_later_epoch(
    create_scenario, tmp_path, restarted_role
):
    cluster, copies = start_and_copy_controllers(create_scenario)
    for name, copy_directory in copies.items():
        (copy_directory / "etcd").rename(tmp_path / f"{name}-etcd")
    train_batches(cluster, 1)
    # Controllers whose etcd is older than their log skip 1,000 epochs.
    for name in copies:
        shutil.rmtree(cluster.copy_disk(name) / "etcd")
        (tmp_path / f"{name}-etcd").rename(copies[name] / "etcd")
    train_batches(cluster, 40)
    expected_state = cluster.get_gateway().get_model_state()
    other_names = [name for name in cluster.nodes if name not in copies]
    with cluster.pause_nodes(*other_names):
        cluster.kill_nodes(*copies)
        for name, copy_directory in copies.items():
            cluster.get_data_directory(name).rename(tmp_path / name)
            copy_directory.rename(cluster.get_data_directory(name))
        hide_copies(*map(cluster.get_data_directory, copies))
        cluster.start_nodes(*copies)
        cluster.wait_for_log_line("coordinating epoch 100")
    wait_for_loss_message(cluster)

    restarted_names = [*copies, *cluster.list_names(restarted_role)]
    cluster.kill_nodes(*restarted_names)
    restore_controllers(cluster, {name: tmp_path / name for name in copies})
    cluster.start_nodes(*restarted_names)
    cluster.wait_until_healthy()
    assert cluster.get_gateway().get_model_state() == expected_state
    wait_until(lambda: cluster.fetch_report()["epoch"] > 1000, "the epoch exceeds the old disks'")
    cluster.get_gateway().train_batch(make_batch(41, ROWS_PER_BATCH))


def restore_controllers(cluster, copies):
    for name, copy_directory in copies.items():
        cluster.restore_disk(name, copy_directory)


def hide_copies(*data_directories):
    """Leaves no evidence of a restore, like one from a block-level snapshot."""
    for directory in data_directories:
        run_neurocut("confirm-move", data_dir=directory)


def wait_for_loss_message(cluster):
    def get_loss_message():
        detail = cluster.get_gateway().fetch_json("/v1/status")["detail"]
        return detail if LOSS_MESSAGE in detail else None

    return wait_until(get_loss_message, "the status reports the loss")


def accept_loss(cluster, names=None, kept_id=None):
    """Follows steps 1 and 2 of "To accept the loss" in docs/operations.md."""
    old_id = re.search(r"--accept-lost-commits (\w+)", wait_for_loss_message(cluster))[1]
    names = names or cluster.list_names("controller")
    cluster.kill_nodes(*names)
    if len(names) < len(cluster.list_names("controller")):
        accept_bare_majority(cluster, *names)
    cluster.controller_options |= {"accept_lost_commits": old_id, "keep_history": kept_id}
    cluster.start_nodes(*names)
    wait_for_new_id(cluster, old_id)


def wait_for_new_id(cluster, old_id):
    def has_new_id(gateway):
        try:
            return gateway.fetch_json("/v1/status")["cluster_id"] != old_id
        except (OSError, http.client.HTTPException):
            return False  # The gateway closes its connections.

    gateways = [cluster.get_gateway(index) for index in range(len(cluster.list_urls()))]
    wait_until(lambda: all(map(has_new_id, gateways)), "the status has a new cluster id")


def get_cluster_id(cluster):
    [cluster_id] = {
        cluster.get_gateway(index).get_status()["cluster_id"]
        for index in range(len(cluster.list_urls()))
    }
    return cluster_id


def open_client(cluster):
    options = cluster.get_client_options()
    token = options["token_file"].read_text()
    return Client(cluster.list_urls(), token=token, ca_file=options["ca_file"])


def send_batch(client, sequence):
    batch = make_batch(sequence, ROWS_PER_BATCH)
    return client.train_batch("ledger", sequence, batch["transactions"], batch["labels"])


def test_stop_outlasts_every_process_and_every_witness(create_scenario):
    cluster, copies = start_and_copy_controllers(create_scenario)
    train_batches(cluster, 3)
    cluster.kill_nodes(*copies)
    restore_controllers(cluster, copies)
    cluster.start_nodes(*copies)
    check_stop(cluster)
    paths = [cluster.get_data_directory(name) / "log/lost-commit" for name in copies]
    wait_until(lambda: all(path.exists() for path in paths), "the controllers store the loss")
    cluster.stop()
    for name in cluster.nodes.keys() - copies.keys():
        cluster.wipe_disk(name)
    cluster.start_nodes(*cluster.nodes)
    check_stop(cluster)


@pytest.mark.parametrize("wiped_role", ["server", "gateway"])
def test_disks_of_either_other_role_show_the_loss(create_scenario, wiped_role):
    cluster, copies = start_and_copy_controllers(create_scenario)
    train_batches(cluster, 3)
    witness = "gateway-0" if wiped_role == "server" else "server-0"
    version = cluster.get_gateway().get_status()["version"]
    wait_until(
        lambda: cluster.get_gateway().get_status()["version"] > version + 10,
        f"{witness} has seen several later versions",
    )
    cluster.stop()
    restore_controllers(cluster, copies)
    for name in cluster.list_names("server"):
        shutil.rmtree(cluster.get_data_directory(name) / "checkpoints")
    for name in cluster.list_names(wiped_role):
        cluster.wipe_disk(name)
    cluster.start_nodes(*cluster.nodes)
    check_stop(cluster)


@pytest.mark.parametrize("restarts_every_node", [False, True])
def test_accepting_the_loss_changes_the_cluster_id(create_scenario, restarts_every_node):
    cluster, copies = start_and_copy_controllers(create_scenario, checkpoint_interval_ms=8000)
    train_batches(cluster, 3)
    cluster.wait_for_checkpoint()
    with open_client(cluster) as old_client:
        seen_version = old_client.score_rows(PROBE_ROWS).version
        names = list(cluster.nodes if restarts_every_node else copies)
        cluster.kill_nodes(*names)
        restore_controllers(cluster, copies)
        cluster.start_nodes(*names)
        check_stop(cluster)

        accept_loss(cluster)
        cluster.wait_until_healthy()
        new_id = get_cluster_id(cluster)
        assert old_client.cluster_id != new_id
        with pytest.raises(NeurocutError, match="cluster_changed"):
            send_batch(old_client, 4)
        with pytest.raises(NeurocutError, match="cluster_changed"):
            old_client.score_rows(PROBE_ROWS, min_version=seen_version)
        with pytest.warns(ClusterChangedWarning):
            old_client.score_rows(PROBE_ROWS)
    with open_client(cluster) as client:
        assert client.get_applied_sequences("ledger") == [range(1)]
        for sequence in range(1, 4):
            send_batch(client, sequence)

        # The option stays on the controllers' command lines, and accepts no second loss.
        for name in copies:
            cluster.kill_nodes(name)
            cluster.start_nodes(name)
            cluster.wait_until_healthy()
        cluster.stop()
        for name in ("server-0", "gateway-0"):
            cluster.wipe_disk(name)
        cluster.start_nodes(*cluster.nodes)
        check_stop(cluster, f"the cluster has the id {new_id}")
        cluster.stop()
        cluster.controller_options.clear()
        cluster.start()
        assert get_cluster_id(cluster) == new_id
        assert client.get_applied_sequences("ledger") == [range(4)]
    assert list(cluster.get_data_directory("server-1").glob("checkpoints/lost-checkpoint-*"))


def test_controllers_with_an_unknown_accepted_id_serve_nothing(create_scenario):
    cluster, copies = start_and_copy_controllers(create_scenario)
    old_id = get_cluster_id(cluster)
    cluster.stop()
    cluster.controller_options["accept_lost_commits"] = "1" * len(old_id)
    cluster.start_nodes(*cluster.nodes)
    check_stop(cluster, f"the cluster has the id {old_id}")

    cluster.kill_nodes(*copies)
    cluster.controller_options["accept_lost_commits"] = old_id
    cluster.start_nodes(*copies)
    wait_for_new_id(cluster, old_id)
    cluster.wait_until_healthy()


def test_acceptance_that_no_record_has_does_not_admit_an_outdated_id(create_scenario):
    cluster, copies = start_and_copy_controllers(create_scenario)
    old_id = get_cluster_id(cluster)
    cluster.stop()
    cluster.controller_options["accept_lost_commits"] = old_id
    cluster.start_nodes(
        *copies, *cluster.list_names("gateway")
    )  # Without servers, nothing commits.
    wait_for_new_id(cluster, old_id)
    cluster.stop()
    cluster.start_nodes(*cluster.nodes)
    check_stop(cluster, f"--accept-lost-commits names {old_id}")


def test_gateway_with_a_slow_disk_outlasts_an_acceptance(create_scenario):
    cluster, copies = start_and_copy_controllers(create_scenario)
    old_id = get_cluster_id(cluster)
    with inject_into_calls(cluster, ["gateway-0"], "fsync,fdatasync:delay_enter=1000s"):
        train_batches(cluster, 3)
        cluster.kill_nodes(*copies)
        cluster.controller_options["accept_lost_commits"] = old_id
        cluster.start_nodes(*copies)
        cluster.wait_for_log_line("job is still running", "gateway-0")
    assert cluster.processes["gateway-0"].poll() is None
    wait_for_new_id(cluster, old_id)


def lose_and_accept_commits(create_scenario):
    """Returns a healthy cluster whose controllers still have the option, and their old disks."""
    cluster, copies = start_and_copy_controllers(create_scenario)
    train_batches(cluster, 3)
    cluster.kill_nodes(*copies)
    for name, path in copies.items():
        cluster.wipe_disk(name)
        subprocess.run(
            ["cp", "-a", "--sparse=always", path, cluster.get_data_directory(name)], check=True
        )
    cluster.start_nodes(*copies)
    accept_loss(cluster)
    cluster.wait_until_healthy()
    train_batches(cluster, 3)
    return cluster, copies


def test_forgotten_option_accepts_no_second_loss_and_the_runbook_does(create_scenario):
    cluster, copies = lose_and_accept_commits(create_scenario)
    first_id = get_cluster_id(cluster)
    cluster.kill_nodes(*copies)
    restore_controllers(cluster, copies)
    cluster.start_nodes(*copies)
    assert f"--accept-lost-commits {first_id}" in wait_for_loss_message(cluster)
    paths = [cluster.get_data_directory(name) / "log/lost-commit" for name in copies]
    wait_until(lambda: all(path.exists() for path in paths), "the controllers store the loss")

    cluster.stop()
    cluster.controller_options["accept_lost_commits"] = first_id
    cluster.controller_options["keep_history"] = cluster.read_config()["cluster_id"]
    cluster.start_nodes(*copies)
    wait_until(
        lambda: "the stop ends" in cluster.get_log_file("controller-0").read_text(),
        "the controllers accept the loss alone",
    )
    cluster.start_nodes(*(cluster.nodes.keys() - copies.keys()))
    wait_for_new_id(cluster, first_id)
    cluster.wait_until_healthy()


def test_new_gateway_gives_no_client_the_id_from_before_an_acceptance(create_scenario):
    cluster, _ = lose_and_accept_commits(create_scenario)
    cluster.stop()
    cluster.controller_options.clear()
    names = cluster.list_names("gateway")
    for name in names:
        cluster.wipe_disk(name)
    cluster.start_nodes(*names)
    with open_client(cluster) as client:
        client.get_model()
        cluster.start_nodes(*(cluster.nodes.keys() - names))
        send_batch(client, 4)


def wait_for_new_generation(cluster, name="controller-0"):
    wait_until(
        lambda: "etcd: voting" in cluster.get_log_file(name).read_text(),
        "a new generation of etcd starts",
    )


def accept_bare_majority(cluster, *names):
    cluster.controller_options["accept_bare_majority"] = cluster.fetch_outage_id(*names)


def lose_two_controllers(create_scenario, cold_start_count=0):
    """Returns a cluster that runs on an old controller-2 and an empty controller-1."""
    cluster, _ = start_and_copy_controllers(create_scenario)
    version = cluster.get_gateway().get_status()["version"]
    wait_until(
        lambda: all(node["version"] >= version for node in cluster.fetch_report()["nodes"][6:9]),
        "every controller has the first batch",
    )
    cluster.kill_nodes("controller-2")
    train_batches(cluster, 3)
    for _ in range(cold_start_count):
        cluster.kill_nodes("controller-0", "controller-1")
        accept_bare_majority(cluster, "controller-0", "controller-1")
        cluster.start_nodes("controller-0", "controller-1")
        wait_for_new_generation(cluster)
    cluster.kill_nodes("controller-0", "controller-1")
    cluster.wipe_disk("controller-1")
    accept_bare_majority(cluster, "controller-1", "controller-2")
    return cluster


@pytest.mark.parametrize("has_outage_id", [True, False])
def test_leftover_bare_majority_option_loses_no_commit(create_scenario, has_outage_id):
    """After a power failure, zone 0 is the only one with the last commit, and boots late.

    The earlier outage had the same two controllers, and the same one of their disks was empty.
    """
    cluster = create_scenario(
        RunbookCluster, model_text=PAYMENT_MODEL, partitions=1, replicas=3, gateways=3
    ).cluster
    names = [*cluster.list_zone("zone-1"), *cluster.list_zone("zone-2")]
    controllers = [name for name in names if name.startswith("controller")]
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))
    # Commits end first, so that the remaining disk has all of them.
    cluster.kill_nodes(*cluster.list_names("server"))
    cluster.wait_for_phase("blocked")
    cluster.stop()
    cluster.wipe_disk(controllers[0])
    accept_bare_majority(cluster, *controllers)
    cluster.start_nodes(*controllers)
    wait_for_new_generation(cluster, controllers[0])
    cluster.start_nodes(*cluster.nodes.keys() - controllers)
    cluster.wait_until_healthy()
    if not has_outage_id:
        cluster.controller_options["accept_bare_majority"] = True

    cluster.kill_nodes(*cluster.list_zone("zone-2"))
    cluster.get_gateway().train_batch(make_batch(1))
    cluster.stop()
    for name in cluster.list_zone("zone-1"):
        cluster.wipe_disk(name)
    leftover_id = cluster.controller_options["accept_bare_majority"]
    assert cluster.fetch_outage_id(*controllers) != leftover_id
    cluster.start()
    assert get_cluster_id(cluster) == cluster.read_config()["cluster_id"]
    with open_client(cluster) as client:
        assert client.get_applied_sequences("ledger") == [range(2)]


def wait_for_last_commit(cluster, name):
    """A step may commit after the phase is "blocked", and needs only the other controllers."""

    def fetch_versions():
        report = cluster.fetch_report()
        return report["version"], next(n["version"] for n in report["nodes"] if n["name"] == name)

    def has_last_commit():
        version, _ = fetch_versions()
        time.sleep(1)
        return fetch_versions() == (version, version)

    wait_until(has_last_commit, f"{name} has the last commit")


def test_bare_majority_recovers_from_the_disk_of_a_new_learner(create_scenario):
    cluster, _ = start_and_copy_controllers(create_scenario)
    train_batches(cluster, 3)
    expected_state = cluster.get_gateway().get_model_state()
    cluster.wait_for_checkpoint()
    # Commits end first, so that controller-2 has all of them.
    cluster.kill_nodes(*cluster.list_names("server"))
    cluster.wait_for_phase("blocked")
    wait_for_last_commit(cluster, "controller-2")
    cluster.kill_nodes("controller-2")
    [old_member] = cluster.get_data_directory("controller-2").glob("etcd/member-[ab]")
    cluster.launch_node("controller-2")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while old_member.exists():
        assert time.monotonic() < deadline, "controller-2 did not replace its member"
        time.sleep(0.0005)
    cluster.processes["controller-2"].kill()
    cluster.stop()
    for name in "controller-0", "controller-1":
        cluster.wipe_disk(name)
    accept_bare_majority(cluster, *cluster.list_names("controller"))
    cluster.start()
    assert cluster.get_gateway().get_model_state() == expected_state


def test_stop_ends_when_a_controller_returns_with_the_commits(create_scenario):
    cluster = lose_two_controllers(create_scenario)
    cluster.start_nodes("controller-1", "controller-2")
    wait_for_loss_message(cluster)
    cluster.start_nodes("controller-0")
    cluster.wait_until_healthy()
    assert cluster.get_gateway().get_status()["applied_rows"] == 4 * ROWS_PER_BATCH
    assert get_cluster_id(cluster) == cluster.read_config()["cluster_id"]


@pytest.mark.parametrize("cold_start_count", [0, 2])
def test_controller_returns_with_lost_commits_after_the_cluster_went_on(
    create_scenario, cold_start_count
):
    """Cold starts give the lost history a later generation of etcd than the present one has."""
    cluster = lose_two_controllers(create_scenario, cold_start_count)
    names = [*cluster.list_names("server"), *cluster.list_names("gateway")]
    cluster.kill_nodes(*names)
    for name in names:
        cluster.wipe_disk(name)
    cluster.start_nodes(*names, "controller-1", "controller-2")
    cluster.get_gateway().train_batch(make_batch(7, ROWS_PER_BATCH))
    cluster.start_nodes("controller-0")
    check_acceptance_keeps_the_present_history(cluster)


def check_acceptance_keeps_the_present_history(cluster, kept_id=None):
    """controller-0 has the lost history, and the present one has the batches 0 and 7."""
    accept_loss(cluster, kept_id=kept_id)
    cluster.wait_for_log_line("start it with an empty one", "controller-0")
    cluster.kill_nodes("controller-0")
    cluster.wipe_disk("controller-0")
    cluster.start_nodes("controller-0")
    cluster.wait_until_healthy()
    assert get_cluster_id(cluster) != cluster.read_config()["cluster_id"]
    with open_client(cluster) as client:
        assert client.get_applied_sequences("ledger") == [range(1), range(7, 8)]


@pytest.mark.parametrize("is_cold_start", [False, True])
def test_acceptance_in_a_lost_history_does_not_halt_the_present_majority(
    create_scenario, is_cold_start
):
    cluster, copies = lose_and_accept_commits(create_scenario)
    cluster.stop()
    lost_copy = cluster.get_data_directory("controller-0").rename(
        copies["controller-0"].with_name("lost-history")
    )
    cluster.get_data_directory("controller-0").mkdir()
    for name in cluster.nodes.keys() - copies.keys():
        cluster.wipe_disk(name)
    restore_controllers(cluster, copies)
    hide_copies(*map(cluster.get_data_directory, copies))
    cluster.controller_options.clear()
    cluster.start_nodes(*cluster.nodes)
    cluster.get_gateway().train_batch(make_batch(7, ROWS_PER_BATCH))
    cluster.wait_until_healthy()

    names = list(copies) if is_cold_start else ["controller-0"]
    cluster.kill_nodes(*names)
    cluster.restore_disk("controller-0", lost_copy)
    cluster.start_nodes(*names)
    for name in ("controller-1", "controller-2"):
        cluster.wait_for_log_line("it follows the acceptance of cluster id", name)
    check_acceptance_keeps_the_present_history(cluster, cluster.read_config()["cluster_id"])


def choose_history(cluster, names, kept_id):
    """The controllers `names` lack the history `kept_id`, which controller-2 has."""
    cluster.kill_nodes(*names)
    cluster.controller_options["accept_lost_commits"] = kept_id
    cluster.start_nodes(*names)
    for name in names:
        wait_until(
            lambda name=name: "etcd: voting" in cluster.get_log_file(name).read_text(),
            f"{name} can write to etcd",
        )
    wait_until(
        lambda: "is in the log of controller-2" in wait_for_loss_message(cluster),
        "the status names the other history's controller",
    )
    message = wait_for_loss_message(cluster)
    assert f"History {cluster.read_config()['cluster_id']} is in the log" in message
    assert f"History {kept_id} began" in message
    cluster.kill_nodes(*names)
    cluster.controller_options["keep_history"] = kept_id
    for name in names:
        cluster.launch_node(name)


@pytest.mark.parametrize("has_servers", [True, False])
def test_empty_controller_does_not_complete_a_majority_for_a_lost_history(
    create_scenario, has_servers
):
    cluster = lose_two_controllers(create_scenario)
    cluster.start_nodes("controller-1", "controller-2")
    accept_loss(cluster, ["controller-1", "controller-2"])
    cluster.get_gateway().train_batch(make_batch(7, ROWS_PER_BATCH))
    present_id = get_cluster_id(cluster)
    cluster.kill_nodes("controller-1", "controller-2")
    if not has_servers:
        cluster.kill_nodes(*cluster.list_names("server"))
    cluster.wipe_disk("controller-1")
    cluster.controller_options = {}
    lost_names = ["controller-0", "controller-1"]
    accept_bare_majority(cluster, *lost_names)
    cluster.start_nodes(*lost_names)
    wait_for_loss_message(cluster)

    cluster.start_nodes("controller-2")
    if not has_servers:
        wait_for_new_generation(cluster, "controller-2")
        choose_history(cluster, lost_names, present_id)
    cluster.wait_for_log_line("start it with an empty one")
    assert not cluster.count_log_lines("start it with an empty one", "controller-2")
    for name in lost_names:
        cluster.wait_for_log_line("start it with an empty one", name)
        cluster.kill_nodes(name)
        cluster.wipe_disk(name)
    cluster.controller_options = {}
    accept_bare_majority(cluster, *lost_names)
    cluster.start_nodes(*lost_names, *([] if has_servers else cluster.list_names("server")))
    cluster.wait_until_healthy()
    with open_client(cluster) as client:
        assert client.get_applied_sequences("ledger") == [range(1), range(7, 8)]


def test_controller_of_an_earlier_restore_of_the_same_backup_exits(create_scenario, tmp_path):
    cluster, _ = start_and_copy_controllers(create_scenario)
    cluster.stop()

    def copy_directory(source, destination):
        shutil.rmtree(destination, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)

    for name in cluster.nodes:
        copy_directory(cluster.get_data_directory(name), tmp_path / name)
    old_id = cluster.controller_options["accept_lost_commits"] = cluster.read_config()["cluster_id"]
    for sequence in (1, 7):
        cluster.stop()
        copy_directory(cluster.get_data_directory("controller-0"), tmp_path / "lost-history")
        for name in cluster.nodes:
            copy_directory(tmp_path / name, cluster.get_data_directory(name))
        cluster.start_nodes(*cluster.nodes)
        wait_for_new_id(cluster, old_id)
        cluster.get_gateway().train_batch(make_batch(sequence, ROWS_PER_BATCH))
        cluster.wait_until_healthy()

    cluster.controller_options.clear()
    cluster.kill_nodes("controller-0")
    cluster.restore_disk("controller-0", tmp_path / "lost-history")
    cluster.launch_node("controller-0")
    cluster.wait_for_log_line("start it with an empty one", "controller-0")
    cluster.kill_nodes("controller-0")


def accept_loss_without_a_commit(cluster, names):
    """Runs the stopped cluster's controllers `names` without servers, and stops them again."""
    old_id = cluster.read_config()["cluster_id"]
    cluster.controller_options["accept_lost_commits"] = old_id
    cluster.start_nodes(*names, *cluster.list_names("gateway"))
    wait_for_new_id(cluster, old_id)
    cluster.stop()
    del cluster.controller_options["accept_lost_commits"]


def test_seeded_acceptance_without_a_record_does_not_halt_the_present_majority(create_scenario):
    cluster, copies = start_and_copy_controllers(create_scenario)
    cluster.stop()
    for name, path in copies.items():
        shutil.rmtree(path)
        command = ["cp", "-a", "--sparse=always", cluster.get_data_directory(name), path]
        subprocess.run(command, check=True)
    accept_loss_without_a_commit(cluster, copies)
    # Cold starts give this history a later generation of etcd than the present one gets.
    for _ in range(3):
        cluster.start_nodes(*copies)
        wait_for_new_generation(cluster)
        cluster.stop()
    lost_copy = cluster.get_data_directory("controller-0").rename(
        copies["controller-0"].with_name("lost-history")
    )
    cluster.get_data_directory("controller-0").mkdir()
    for name in cluster.list_names("gateway"):
        cluster.wipe_disk(name)
    restore_controllers(cluster, copies)
    hide_copies(*map(cluster.get_data_directory, copies))
    cluster.start()
    train_batches(cluster, 3)
    expected_state = cluster.get_gateway().get_model_state()

    cluster.kill_nodes(*copies)
    cluster.restore_disk("controller-0", lost_copy)
    cluster.start_nodes(*copies)
    cluster.wait_for_log_line("etcd has lost data")
    cluster.wait_until_healthy()
    assert cluster.get_gateway().get_model_state() == expected_state
    assert get_cluster_id(cluster) == cluster.read_config()["cluster_id"]


def test_commits_that_return_in_a_cold_start_after_an_acceptance_halt_no_controller(
    create_scenario,
):
    cluster = lose_two_controllers(create_scenario)
    cluster.stop()
    accept_loss_without_a_commit(cluster, ["controller-1", "controller-2"])
    accept_bare_majority(cluster, "controller-0", "controller-1")
    # controller-1 gets the returning head before it can read the acceptance from etcd.
    cluster.start_nodes(*(cluster.nodes.keys() - {"controller-2"}))
    wait_for_loss_message(cluster)
    cluster.start_nodes("controller-2")
    accept_loss(cluster, kept_id=cluster.read_config()["cluster_id"])
    cluster.wait_until_healthy()
    assert cluster.get_gateway().get_status()["applied_rows"] == 4 * ROWS_PER_BATCH


def test_client_notices_a_data_directory_that_was_put_back(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    cluster.stop()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.directory, tmp_path / "old"], check=True)
    cluster.start()
    with Client(cluster.list_urls()) as client:
        for sequence in range(30):
            seen_version = send_batch(client, sequence).version
        cluster.stop()
        cluster.start()
        assert client.get_applied_sequences("ledger") == [range(30)]
        cluster.stop()
        cluster.start(partitions=2)
        assert client.get_applied_sequences("ledger") == [range(30)]

        cluster.stop()
        shutil.rmtree(cluster.directory)
        (tmp_path / "old").rename(cluster.directory)
        hide_copies(cluster.directory)
        cluster.start()
        # The first round is before the version's number is reused, and the second after.
        for _ in range(2):
            with pytest.raises(NeurocutError, match="lost_commits"):
                client.score_rows(PROBE_ROWS)
            with pytest.raises(NeurocutError, match="lost_commits"):
                send_batch(client, 30)
            wait_until(
                lambda: cluster.get_gateway().get_status()["version"] > seen_version + 30,
                "the versions are reused",
            )
        for partition_count in (2, 1):
            cluster.stop()
            cluster.start(partitions=partition_count)
            with pytest.raises(NeurocutError, match="lost_commits"):
                send_batch(client, 30)
        assert cluster.get_gateway().get_status()["applied_rows"] == 0

        cluster.stop()
        cluster.start(accept_lost_commits=client.cluster_id)
        with pytest.warns(ClusterChangedWarning):
            new_id = client.score_rows(PROBE_ROWS).cluster_id
    cluster.stop()
    cluster.start(partitions=2)
    assert get_cluster_id(cluster) == new_id


def test_client_notices_the_loss_after_many_elections(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    with Client(cluster.list_urls()) as client, Client(cluster.list_urls()) as idle_client:
        send_batch(idle_client, 1)
        cluster.stop()
        command = ["cp", "-a", "--sparse=always", cluster.directory, tmp_path / "old"]
        subprocess.run(command, check=True)
        cluster.start()
        seen_version = send_batch(client, 0).version
        cluster.stop()
        shutil.rmtree(cluster.directory)
        (tmp_path / "old").rename(cluster.directory)
        hide_copies(cluster.directory)
        cluster.start()
        wait_until(
            lambda: cluster.get_gateway().get_status()["version"] > seen_version,
            "the version is reused",
        )
        for _ in range(MAX_LINEAGE_SIZE):
            cluster.stop()
            cluster.start()
        with pytest.raises(NeurocutError, match="lost_commits"):
            client.score_rows(PROBE_ROWS)
        idle_client.score_rows(PROBE_ROWS)
