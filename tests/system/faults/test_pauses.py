"""One node is paused, slow, flapping or killed. No score may fail."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest


@pytest.mark.parametrize("seconds", [2, 20])
def test_paused_server(start_scenario, seconds):
    scenario = start_scenario()
    with scenario.cluster.pause_nodes("server-1", min_seconds=seconds):
        scenario.cluster.wait_for_training()
    scenario.wait_for_recovery()
    scenario.check_server_state("server-1")
    scenario.finish()


@pytest.mark.parametrize(
    ("pause_seconds", "run_seconds", "cycle_count"),
    [(0.09, 0.01, 50), (0.5, 0.5, 8)],
    ids=["slow", "flapping"],
)
def test_intermittent_server(start_scenario, pause_seconds, run_seconds, cycle_count):
    scenario = start_scenario()
    has_trained = threading.Event()

    def pause_repeatedly():
        cycle_index = 0
        while cycle_index < cycle_count or not has_trained.is_set():
            with scenario.cluster.pause_nodes("server-1"):
                time.sleep(pause_seconds)
            time.sleep(run_seconds)
            cycle_index += 1

    with ThreadPoolExecutor(1) as pool:
        pauses = pool.submit(pause_repeatedly)
        try:
            scenario.cluster.wait_for_training(step_count=20)
        finally:
            has_trained.set()
        pauses.result()
    scenario.wait_for_recovery()
    scenario.check_server_state("server-1")
    scenario.finish()


def test_paused_coordinator(start_scenario):
    scenario = start_scenario()
    coordinator = scenario.cluster.get_coordinator()
    with scenario.cluster.pause_nodes(coordinator, min_seconds=2):
        scenario.cluster.wait_for_training()
        assert scenario.cluster.get_coordinator() != coordinator
    scenario.wait_for_recovery()
    scenario.finish()


@pytest.mark.parametrize("role", ["server", "coordinator"])
def test_killed_node(start_scenario, role):
    scenario = start_scenario()
    name = "server-1" if role == "server" else scenario.cluster.get_coordinator()
    scenario.cluster.kill_nodes(name)
    scenario.cluster.wait_for_training()
    scenario.restart_nodes(name)
    scenario.finish()
