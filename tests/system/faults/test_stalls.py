"""Many nodes stall at once, as on a busy host. At a light load, that is not an overload."""

import time

import pytest

# The short stalls raise the mean latency, and a long one then raises the count of scores in flight.
SHORT_STALL_SECONDS = [0.25] * 5
LONG_STALL_SECONDS = [0.5, 1.0, 1.5]


@pytest.mark.parametrize("role", ["server", None], ids=["servers", "all_nodes"])
def test_repeated_stalls(start_scenario, role):
    scenario = start_scenario()
    cluster = scenario.cluster
    pids = cluster.list_pids(*cluster.list_names(role))
    for long_seconds in LONG_STALL_SECONDS:
        for seconds in [*SHORT_STALL_SECONDS, long_seconds]:
            with cluster.pause_processes(pids):
                time.sleep(seconds)
            time.sleep(0.03)
        cluster.wait_for_scores()
    scenario.wait_for_recovery()
    # The stalls may leave too little time to commit a step within 2 seconds.
    scenario.finish(["stale_version", "unavailable"])
