"""Fixed issues on real processes. They take minutes, so CI has shorter tests of the same causes."""

import itertools
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.namespaces import NamespaceCluster
from harness.workload import make_batch
from known_issue import check_promise, is_scoring, poll_condition

pytestmark = pytest.mark.manual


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
