"""The CPU priority of nodes that share a host."""

import os

import pytest


@pytest.mark.parametrize(
    ("replica_count", "expected_increments"), [(3, [0, 0, 0]), (5, [0, 0, 7, 7, 7])]
)
def test_only_dedicated_trainers_lower_their_priority(
    start_cluster, replica_count, expected_increments
):
    cluster = start_cluster(servers=replica_count, replicas=replica_count)
    base_nice_value = os.getpriority(os.PRIO_PROCESS, 0)
    for index, increment in enumerate(expected_increments):
        nice_value = os.getpriority(os.PRIO_PROCESS, cluster.get_pid(f"server-{index}"))
        assert nice_value == min(base_nice_value + increment, 19)
