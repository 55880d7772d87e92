"""Faults after which service, checkpoints or exports stop."""

import signal
import time

import pytest
from harness.namespaces import NamespaceCluster
from harness.processes import wait_until
from harness.workload import make_batch
from known_issue import (
    check_promise,
    is_scoring,
    known_issue,
    poll_condition,
)

pytestmark = known_issue


@pytest.mark.parametrize(
    ("controller_count", "signal_number"), [(3, signal.SIGKILL), (5, signal.SIGTERM)]
)
def test_restarted_controller_of_a_bare_majority_restores_service(
    configure_cluster, controller_count, signal_number
):
    cluster = configure_cluster(controllers=controller_count)
    cluster.start()
    gateway = cluster.get_gateway()
    cluster.kill_nodes(*cluster.list_names("controller")[controller_count // 2 + 1 :])
    gateway.train_batch(make_batch(0))
    cluster.stop_node("controller-1", signal_number)
    wait_until(lambda: not is_scoring(gateway), "scores are refused")
    cluster.start_nodes("controller-1")
    check_promise(
        poll_condition(lambda: is_scoring(gateway), 20),
        "a majority of the controllers has run for 20 s with intact disks, and no score is served",
    )


@pytest.mark.manual
def test_scores_return_soon_after_a_cut_between_the_last_two_controllers(configure_cluster):
    """About one cut in 18 shows the delay, and most do on overloaded cores."""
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
