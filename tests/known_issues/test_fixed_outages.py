"""Fixed issues on real processes. They take minutes, so CI has shorter tests of the same causes."""

import itertools
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.namespaces import NamespaceCluster
from harness.processes import wait_until
from harness.workload import make_batch
from known_issue import check_promise, is_scoring, poll_condition

pytestmark = pytest.mark.manual

REPAIR_TIMEOUT_SECONDS = 45


def test_broken_link_between_servers_does_not_flood_the_log(configure_cluster, resources):
    cluster = configure_cluster(NamespaceCluster, partitions=3, replicas=1)
    cluster.start()
    gateway = cluster.get_gateway()
    pool = resources.enter_context(ThreadPoolExecutor(1))

    def count_lines():
        return sum(cluster.count_log_lines("\n", name) for name in cluster.list_names("controller"))

    with cluster.drop_packets(
        {"server-0": ["server-1", "server-2"], "server-1": ["server-0"], "server-2": ["server-0"]}
    ):
        request = pool.submit(gateway.send_request, "/v1/train", make_batch(0))
        for _ in range(12):
            if request.done():
                request = pool.submit(gateway.send_request, "/v1/train", make_batch(0))
            start_time, line_count = time.monotonic(), count_lines()
            time.sleep(5)
            line_rate = (count_lines() - line_count) / (time.monotonic() - start_time)
            check_promise(line_rate < 20, f"the controllers log {line_rate:.0f} lines a second")


@pytest.mark.usefixtures("three_cores")
def test_paused_group_does_not_evict_healthy_servers(configure_cluster, resources):
    cluster = configure_cluster(partitions=4, replicas=3)
    cluster.start()
    stop_event = threading.Event()

    def send_batches(producer_id):
        for sequence in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            cluster.get_gateway().send_request("/v1/train", make_batch(sequence, 300, producer_id))

    pool = resources.enter_context(ThreadPoolExecutor(3))
    resources.callback(stop_event.set)
    for index in range(3):
        pool.submit(send_batches, f"ledger-{index}")
    for round_index in range(40):
        cluster.wait_until_healthy()
        time.sleep(1)
        log_file = cluster.get_log_file(cluster.get_coordinator())
        log_offset = len(log_file.read_text())
        paused_names = cluster.list_group(1 + round_index % 2)
        with cluster.pause_nodes(*paused_names):
            time.sleep(3)
        name_lists = re.findall(r"removed (.*) from the view", log_file.read_text()[log_offset:])
        removed_names = {name for text in name_lists for name in text.split(", ")}
        removed_names -= set(paused_names)
        check_promise(len(removed_names) <= 2, f"pausing {paused_names} removed {removed_names}")


def test_scores_return_soon_after_a_cut_between_the_last_two_controllers(configure_cluster):
    """Without the reset of etcd's sockets, about one cut in 18 took longer."""
    cluster = configure_cluster(NamespaceCluster)
    cluster.start()
    cluster.kill_nodes("controller-1")
    gateway = cluster.get_gateway()
    for cut_seconds in [*range(17, 29)] * 6:
        gateway.train_batch(make_batch(cut_seconds))
        time.sleep(3)
        with cluster.drop_packets(
            {"controller-0": ["controller-2"], "controller-2": ["controller-0"]}
        ):
            time.sleep(cut_seconds)
        check_promise(
            poll_condition(lambda: is_scoring(gateway), 5),
            f"no score within 5 s after a cut of {cut_seconds} s",
        )


@pytest.mark.parametrize("is_link_broken", [False, True])
def test_stalled_fetch_does_not_block_the_repair(
    start_cluster, configure_cluster, tmp_path, is_link_broken
):
    origin = start_cluster()
    origin.run_client("export", tmp_path / "network")
    origin.stop()
    cluster = configure_cluster(
        NamespaceCluster, model=tmp_path / "network", partitions=3, replicas=4, repair_delay_ms=2000
    )
    cluster.start()
    *lost_names, source_name = cluster.list_group(0)

    def list_servers(state):
        nodes = cluster.fetch_report()["nodes"]
        return [node for node in nodes if (node["role"], node["state"]) == ("server", state)]

    def has_moved_server():
        nodes = (node for node in list_servers("active") if node["partition"] == 0)
        return any(node["name"] not in cluster.list_group(0) for node in nodes)

    cluster.kill_nodes(*lost_names)
    moved_name = wait_until(lambda: list_servers("moving"), "a server moves")[0]["name"]
    blocked_senders = {moved_name: [source_name], source_name: [moved_name]}
    with cluster.drop_packets(blocked_senders if is_link_broken else {}):
        check_promise(
            poll_condition(has_moved_server, REPAIR_TIMEOUT_SECONDS),
            f"partition 0 has one running server after {REPAIR_TIMEOUT_SECONDS} s",
        )


def test_replay_after_a_memory_error_waits_for_the_fallback(configure_cluster):
    cluster = configure_cluster(replicas=3, checkpoint_interval_ms=3000)
    cluster.start()
    gateway = cluster.get_gateway()
    sequences = itertools.count()

    def create_checkpoint():
        gateway.train_batch(make_batch(next(sequences)))
        return cluster.wait_for_checkpoint()

    for _ in range(3):
        create_checkpoint()
    # The fallback stays for 10 checkpoint intervals after the end of server-2.
    cluster.kill_nodes("server-2")
    unscrubbed_version = create_checkpoint()
    create_checkpoint()
    cluster.kill_nodes("server-1")
    cluster.wipe_disk("server-1")
    cluster.start_nodes("server-1")
    newest_version = create_checkpoint()
    directory = cluster.get_data_directory("server-1") / "checkpoints"

    def find_fallback_copies():
        paths = directory.glob("checkpoint-*[0-9]")
        return [path for path in paths if int(path.name.split("-")[-1]) < unscrubbed_version]

    wait_until(find_fallback_copies, "server-1 has a copy of the fallback")
    cluster.kill_nodes("server-0", "server-1")
    for path in find_fallback_copies():
        path.unlink()
    (directory / "unverified-steps").touch()
    cluster.start_nodes("server-1")

    def count_restores_of_newest_checkpoint():
        line = f"from the checkpoint at version {newest_version}\n"
        return sum(cluster.count_log_lines(line, name) for name in cluster.list_names("controller"))

    poll_condition(count_restores_of_newest_checkpoint, 15)
    assert count_restores_of_newest_checkpoint() == 0
    status = gateway.get_status()
    assert status["phase"] in ("blocked", "restoring")
    assert "--accept-lost-fallback" in status["detail"]
    cluster.start_nodes("server-0")
    gateway.train_batch(make_batch(next(sequences)))
    assert count_restores_of_newest_checkpoint() == 0
