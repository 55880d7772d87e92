"""`neurocut up` after kill -9 of every process."""

import re
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness.processes import get_error_output, wait_until
from harness.workload import PROBE_ROWS, make_batch


@pytest.mark.parametrize("replicas", [1, 3])
@pytest.mark.parametrize("checkpoint_interval_ms", [200, 3_600_000])
def test_last_acknowledged_step_is_recovered(start_cluster, replicas, checkpoint_interval_ms):
    cluster = start_cluster(
        servers=2 * replicas, replicas=replicas, checkpoint_interval_ms=checkpoint_interval_ms
    )
    for first_sequence in (0, 4):
        gateway = cluster.get_gateway()
        replies = [gateway.train_batch(make_batch(first_sequence + index)) for index in range(3)]
        if checkpoint_interval_ms == 200:
            gateway.wait_for_checkpoint(replies[-1]["applied_version"])
        last_reply = gateway.train_batch(make_batch(first_sequence + 3))
        state, logits = gateway.get_model_state(), gateway.score_rows(PROBE_ROWS)["logits"]

        cluster.kill_all_processes()
        cluster.start()

        gateway = cluster.get_gateway()
        reply = gateway.score_rows(PROBE_ROWS)
        assert reply["version"] >= last_reply["version"]
        assert (gateway.get_model_state(), reply["logits"]) == (state, logits)
        resent = gateway.train_batch(make_batch(first_sequence))
        assert resent["duplicate"]
        assert resent["applied_version"] == replies[0]["applied_version"]


def test_kill_under_load_keeps_every_promise(start_cluster, bench_model):
    cluster = start_cluster(model=bench_model, checkpoint_interval_ms=300)
    gateway = cluster.get_gateway()
    with ThreadPoolExecutor(1) as pool:
        bench = pool.submit(cluster.run_bench, duration=6, drain_timeout=120)
        wait_until(lambda: gateway.get_status()["applied_rows"] >= 1000, "training is under way")
        cluster.kill_all_processes()
        cluster.start()
        bench.result()
    cluster.verify_histories()


def test_recovery_moves_ports_that_are_taken(start_cluster):
    cluster = start_cluster()
    cluster.get_gateway().train_batch(make_batch(0))
    state = cluster.get_gateway().get_model_state()
    cluster.kill_all_processes()
    server = cluster.list_node_configs("server")[0]
    controller = cluster.list_node_configs("controller")[0]
    gateway = cluster.list_node_configs("gateway")[0]
    with (
        socket.create_server((server["host"], server["port"])),
        socket.create_server((controller["host"], controller["etcd_port"] + 1)),
        socket.create_server((gateway["host"], gateway["http_port"])),
    ):
        cluster.start()
        assert cluster.get_gateway().get_model_state() == state
        cluster.get_gateway().train_batch(make_batch(1))


def test_recovery_goes_on_without_a_failing_server(start_cluster):
    cluster = start_cluster()
    cluster.get_gateway().train_batch(make_batch(0))
    logits = cluster.get_gateway().score_rows(PROBE_ROWS)["logits"]
    cluster.stop()
    nodes = cluster.directory / "nodes"
    shutil.copy(nodes / "server-1/identity", nodes / "server-0/identity")
    output = cluster.start().stdout
    assert "server-0 keeps failing" in output
    assert 'node = "server-1"' in output
    assert cluster.get_gateway().score_rows(PROBE_ROWS)["logits"] == logits


def test_bare_majority_of_controllers_starts_only_on_request(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.get_gateway().train_batch(make_batch(0))
    state = cluster.get_gateway().get_model_state()
    cluster.stop()
    (cluster.directory / "nodes/controller-2/identity").write_text("format_version = 99\n")
    options = {"data_dir": cluster.directory, "detach": True, "start_timeout": 4}
    error = get_error_output("up", accept_bare_majority=True, **options)
    assert "has no effect without the id" in error
    assert "not ready" in error
    # On busy cores the controllers may not have met by then.
    while not (match := re.search(r"--accept-bare-majority (\w+),", error)):
        options["start_timeout"] *= 2
        assert options["start_timeout"] <= 64, error
        error = get_error_output("up", **options)
    cluster.start(accept_bare_majority=match[1])
    assert cluster.get_gateway().get_model_state() == state

    cluster.kill_node("controller-0")
    command_line = Path(f"/proc/{cluster.get_pid('controller-0')}/cmdline")
    wait_until(
        lambda: "controller-0" in command_line.read_text(), "the new process has called exec"
    )
    assert "--accept-bare-majority" not in command_line.read_text()
