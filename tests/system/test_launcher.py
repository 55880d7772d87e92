"""`neurocut up` and `neurocut down`."""

import os
import re
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.processes import (
    TIMEOUT_SECONDS,
    build_command,
    get_error_output,
    is_running,
    run_neurocut,
    wait_for_exit,
    wait_until,
)
from harness.workload import PROBE_ROWS, make_batch


def test_concurrent_clusters_are_ready_when_up_returns(start_cluster):
    with ThreadPoolExecutor(3) as pool:
        clusters = list(pool.map(lambda _: start_cluster(servers=3, gateways=2), range(3)))
    assert len({url for cluster in clusters for url in cluster.list_urls()}) == 6
    for cluster in clusters:
        nodes = cluster.list_nodes()
        assert [n["role"] for n in nodes] == ["server"] * 3 + ["controller"] * 3 + ["gateway"] * 2
        for node in nodes:
            assert is_running(node["pid"])
            assert Path(node["data_dir"], "identity").exists()
            assert ("url" in node) == (node["role"] == "gateway")
        assert len(cluster.get_gateway(1).score_rows(PROBE_ROWS)["scores"]) == len(PROBE_ROWS)


@pytest.mark.parametrize("name", ["server-1", "controller-0", "gateway-0"])
def test_killed_node_is_restarted(start_cluster, name):
    cluster = start_cluster()
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(0))
    cluster.kill_node(name)
    gateway.train_batch(make_batch(1))
    gateway.wait_until_healthy()
    assert gateway.get_status()["applied_rows"] == 100
    log = (cluster.directory / "logs/supervisor.log").read_text()
    assert re.search(rf"{name} ended on signal 9 .*restarting it in 0.0 s", log)


def test_down_ends_paused_processes(start_cluster):
    cluster = start_cluster()
    pids = cluster.list_pids()
    assert len(pids) >= 1 + 10 + 2  # The supervisor, the nodes, and a majority of etcd members.
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    cluster.stop()
    assert not any(map(is_running, pids[1:]))
    wait_for_exit(pids)
    assert not (cluster.directory / "nodes.json").exists()


def test_nodes_end_with_the_supervisor_and_down_ignores_stale_pids(start_cluster):
    cluster = start_cluster()
    pids = cluster.list_pids()
    cluster.signal_node("server-0", signal.SIGSTOP)
    os.kill(pids[0], signal.SIGKILL)
    wait_for_exit(pids)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        node_list = cluster.directory / "nodes.json"
        node_list.write_text(node_list.read_text().replace(str(pids[1]), str(unrelated.pid)))
        assert "was not running" in run_neurocut("down", data_dir=cluster.directory).stdout
    assert unrelated.returncode == 0


def test_foreground_cluster_stops_on_interrupt(tmp_path, payment_model, manage_cluster):
    cluster = manage_cluster(Cluster(tmp_path / "data"))
    command = build_command("up", model=payment_model, data_dir=cluster.directory, port=0)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert any(line.startswith("Serving at http://127.0.0.1:") for line in process.stdout)
        pids = cluster.list_pids()
        process.send_signal(signal.SIGINT)
        assert process.wait(TIMEOUT_SECONDS) == 0
    assert not any(map(is_running, pids))


def test_up_refuses_a_running_directory_and_conflicting_options(
    start_cluster, payment_model, bench_model
):
    cluster = start_cluster()
    common = {"data_dir": cluster.directory, "detach": True}
    pids = cluster.list_nodes()
    assert f"running process {cluster.get_supervisor_pid()}" in get_error_output("up", **common)
    assert cluster.list_nodes() == pids
    cluster.stop()
    conflicts = {"secure": True, "model": bench_model}
    for name, value in conflicts.items():
        error_output = get_error_output("up", **common, **{name: value})
        assert f"--{name}" in error_output
        assert "conflicts" in error_output
    cluster.start(model=payment_model, servers=6, replicas=3)


def test_refused_start_creates_no_cluster(tmp_path, payment_model):
    common = {"data_dir": tmp_path / "data", "detach": True}
    huge_model = tmp_path / "huge.toml"
    huge_model.write_text(payment_model.read_text().replace("5_000", "2_000_000_000"))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        for options, cause in [
            ({}, "--model is required"),
            ({"model": tmp_path / "missing.toml"}, "missing.toml"),
            ({"model": payment_model, "servers": 7, "replicas": 3}, "multiple of 3"),
            ({"model": payment_model, "port": port}, f"127.0.0.1:{port}"),
            ({"model": huge_model, "replicas": 24}, "of memory"),
        ]:
            assert cause in get_error_output("up", **common, **options)
    assert not (tmp_path / "data/cluster").exists()
    assert "holds no cluster" in get_error_output("down", data_dir=tmp_path / "data")


def test_start_fails_with_the_log_of_a_failing_node(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.stop()
    (cluster.directory / "nodes/server-0/identity").write_text("format_version = 99\n")
    result = run_neurocut("up", data_dir=cluster.directory, detach=True, check=False)
    assert result.returncode == 1
    assert "server-0 keeps failing" in result.stderr
    assert "format_version = 99" in result.stderr
    assert re.findall(r"server-0 .*restarting it in (\S+) s", result.stdout)[:2] == ["0.2", "0.4"]
    assert not (cluster.directory / "nodes.json").exists()


def test_log_files_are_bounded(start_cluster):
    log_file = start_cluster(servers=1).directory / "logs/server-0.log"
    with log_file.open("a") as log:
        log.write("filler\n" * 1_000_000)
    wait_until(lambda: log_file.stat().st_size < 4 << 20, "the log file has been rotated")
    assert "started in cluster" in log_file.with_suffix(".log.1").read_text()
