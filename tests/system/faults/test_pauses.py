"""One node is paused, slow, flapping or killed. No score may fail."""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import wait_until
from harness.proxy import ProxiedCluster


@pytest.mark.parametrize("seconds", [2, 20])
def test_paused_server(start_scenario, seconds):
    scenario = start_scenario()
    with scenario.cluster.pause_nodes("server-1", min_seconds=seconds):
        last_check_time = time.monotonic() + seconds - 1
        while time.monotonic() < last_check_time:
            scenario.cluster.wait_for_training()
    scenario.wait_for_recovery()
    scenario.check_server_state("server-1")
    scenario.finish()


@pytest.mark.parametrize("kind", ["shard_gradients", "shard_delta"])
def test_owner_paused_in_a_step_writes_nothing_stale(start_scenario, kind):
    """Its messages arrive as its group prepares the next attempt, and again in each later one."""
    scenario = start_scenario(ProxiedCluster, proxies_servers=True)
    cluster, proxy = scenario.cluster, scenario.cluster.proxy
    owner = cluster.list_group(1)[-1]
    is_paused = threading.Event()

    def pause_sender(message):
        if message.sender == owner and not is_paused.is_set():
            cluster.processes[owner].send_signal(signal.SIGSTOP)
            is_paused.set()
        return message.sender == owner

    def deliver_stale_messages(gradients):
        # The sender of gradients has entered their attempt, and still awaits a peer's delta.
        messages = [
            message
            for message in stale_messages
            if message.receiver == gradients.sender
            and message.body.attempt != gradients.body.attempt
        ]
        for message in messages:
            message.deliver_frame()
        return bool(messages)

    def has_committed_after_delivery():
        attempts = [message.body.attempt for message in deliveries]
        states = [m.body.result for m in prepares if m.body.attempt in attempts]
        return any(message.body.head.state in states for message in heartbeats)

    with contextlib.ExitStack() as rules:
        heartbeats = rules.enter_context(cluster.watch_records())
        prepares = rules.enter_context(proxy.watch_messages("prepare"))
        stale_messages = rules.enter_context(proxy.drop_messages(kind, pause_sender))
        deliveries = rules.enter_context(
            proxy.watch_messages("shard_gradients", deliver_stale_messages)
        )
        wait_until(is_paused.is_set, f"{owner} is paused")
        with cluster.pause_nodes(owner, min_seconds=2):
            wait_until(has_committed_after_delivery, "an attempt commits despite a stale message")
            cluster.wait_for_training()
            rules.close()
    scenario.wait_for_recovery()
    assert cluster.count_recoveries() == 0
    scenario.check_server_state(owner)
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
