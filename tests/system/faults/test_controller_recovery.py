"""Enough controllers are healthy, so service must return while the fault lasts."""

import contextlib
import os
import re
import shutil
import signal
import statistics
import subprocess
import time
from pathlib import Path

import pytest
from harness.fault_cluster import FaultCluster
from harness.namespaces import NamespaceCluster
from harness.processes import TIMEOUT_SECONDS, read_process_state, wait_until
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch
from test_full_log import restart_until_healthy


def start_cluster_of(create_scenario, cluster_class, controller_count):
    cluster = create_scenario(
        cluster_class,
        model_text=PAYMENT_MODEL,
        partitions=1,
        replicas=1,
        controllers=controller_count,
        gateways=1,
    ).cluster
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))
    return cluster


def check_training(cluster):
    cluster.get_gateway().train_batch(make_batch(1))


def wait_for_text(cluster, name, text):
    """Looks only at the log of the node's present process."""
    wait_until(lambda: text in cluster.get_log_file(name).read_text(), f"{name} logs {text!r}")


def wait_for_commits(cluster, commit_count):
    gateway = cluster.get_gateway()
    version = gateway.get_status()["version"] + commit_count
    wait_until(lambda: gateway.get_status()["version"] > version, f"version {version} is exceeded")


def restart_node(cluster, name):
    cluster.kill_nodes(name)
    cluster.start_nodes(name)


def break_link(cluster, first, second):
    return cluster.drop_packets({first: [second], second: [first]})


@contextlib.contextmanager
def inject_into_calls(cluster, names, injection, *options):
    """Applies strace's `injection` to the nodes and their etcd members."""
    if shutil.which("strace") is None:
        pytest.skip("needs strace")
    calls = injection.partition(":")[0]
    command = ["strace", "-f", "-o", "/dev/null", f"--trace={calls}", f"--inject={injection}"]
    pids = cluster.list_pids(*names)
    command += [*options, *(f"--attach={pid}" for pid in pids)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            if not all("attached" in tracer.stderr.readline() for _ in pids):
                pytest.skip("needs the permission to trace its own processes")
            yield
        finally:
            tracer.kill()


def test_restart_beside_a_down_controller_restores_service(create_scenario):
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    cluster.kill_nodes("controller-2")
    for sequence, name in enumerate(["controller-1", "controller-0"], start=1):
        assert cluster.stop_node(name, signal.SIGTERM) == 0
        cluster.start_nodes(name)
        cluster.get_gateway().train_batch(make_batch(sequence))
        cluster.get_gateway().score_rows(PROBE_ROWS)
    cluster.start_nodes("controller-2")
    cluster.wait_until_healthy()


def test_restart_with_an_old_training_log_beside_a_down_controller_loses_no_batch(create_scenario):
    """Only controllers 1 and 2 store the second batch, and controller 1 then loses it."""
    cluster = start_cluster_of(create_scenario, NamespaceCluster, 3)
    gateway = cluster.get_gateway()
    old_log_directory = cluster.copy_disk("controller-1") / "log"
    with cluster.cut_off_nodes("controller-0"):
        gateway.train_batch(make_batch(1))
        model_state = gateway.get_model_state()
        cluster.kill_nodes("controller-2")
    cluster.stop_node("controller-1", signal.SIGTERM)
    log_directory = cluster.get_data_directory("controller-1") / "log"
    shutil.rmtree(log_directory)
    old_log_directory.rename(log_directory)
    cluster.start_nodes("controller-1")
    time.sleep(5)  # The two either wait for the batch, or controller 0 has copied it in time.
    cluster.start_nodes("controller-2")
    cluster.wait_until_healthy()
    gateway.train_batch(make_batch(1))
    assert gateway.get_model_state() == model_state


def test_server_announces_a_requested_exit(create_scenario):
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    cluster.wait_until_healthy()
    assert cluster.stop_node("server-0", signal.SIGTERM) == 0
    cluster.wait_for_log_line("server-0 was asked to exit")


def test_controller_exits_although_no_other_takes_its_handover(create_scenario):
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    with cluster.pause_nodes("controller-0", "controller-2"):
        assert cluster.stop_node("controller-1", signal.SIGTERM) == 0


def test_restart_while_the_link_between_the_other_two_is_broken(create_scenario):
    cluster = start_cluster_of(create_scenario, NamespaceCluster, 3)
    with break_link(cluster, "controller-0", "controller-1"):
        restart_node(cluster, "controller-2")
        wait_for_text(cluster, "controller-2", "etcd: voting")
        check_training(cluster)


@pytest.mark.parametrize("unreachable_name", ["controller-0", "controller-1"])
def test_rejoin_through_the_only_reachable_voter(create_scenario, unreachable_name):
    cluster = start_cluster_of(create_scenario, NamespaceCluster, 3)
    with break_link(cluster, unreachable_name, "controller-2"):
        restart_node(cluster, "controller-2")
        wait_for_text(cluster, "controller-2", "etcd: voting")
        cluster.kill_nodes(unreachable_name)
        check_training(cluster)


def test_coordinator_that_cannot_reach_etcd_is_replaced(create_scenario):
    cluster = start_cluster_of(create_scenario, NamespaceCluster, 3)
    name = cluster.get_coordinator()
    port = cluster.nodes[name]["etcd_port"]
    chains = "".join(
        f"chain {hook} {{ type filter hook {hook} priority 1; "
        f'{device} "eth0" tcp dport {port}-{port + 1} drop; }}\n'
        for hook, device in (("input", "iifname"), ("output", "oifname"))
    )
    cluster.run_nft(name, f"table ip etcd {{\n{chains}}}\n")
    wait_until(lambda: cluster.get_coordinator() != name, "another controller coordinates")
    check_training(cluster)


def test_voter_keeps_its_vote_while_it_cannot_reach_the_raft_leader(create_scenario):
    cluster = start_cluster_of(create_scenario, NamespaceCluster, 5)
    # Whichever member leads, one of these links cuts it off from another.
    indices = {0: [1], 1: [0], 2: [3], 3: [2, 4], 4: [3]}
    cuts = {f"controller-{i}": [f"controller-{j}" for j in peers] for i, peers in indices.items()}
    with cluster.drop_packets(cuts):
        # An idle cluster commits at most 10 versions a second, and a member is replaced after 13 s.
        wait_for_commits(cluster, 200)
    assert cluster.count_log_lines("no transaction completed") == 0


def test_rejoin_beside_a_failed_rejoin_stops_no_voter(create_scenario):
    cluster = start_cluster_of(create_scenario, FaultCluster, 5)
    # controller-4 is admitted, but cannot open the log file of its member.
    cluster.kill_nodes("controller-4")
    for name in ("etcd.log", "etcd.log.1"):
        path = cluster.get_data_directory("controller-4") / "etcd" / name
        path.unlink(missing_ok=True)
        (path / "occupied").mkdir(parents=True)
    cluster.start_nodes("controller-4")
    wait_for_text(cluster, "controller-4", "cannot start etcd")
    cluster.kill_nodes("controller-4")
    stop_count = cluster.count_log_lines("reading the disk", "controller-0")

    for _ in range(2):
        restart_node(cluster, "controller-3")
        wait_for_text(cluster, "controller-3", "etcd: voting")
    cluster.wipe_disk("controller-4")
    cluster.start_nodes("controller-4")
    cluster.wait_until_healthy()
    assert cluster.count_log_lines("reading the disk", "controller-0") == stop_count
    cluster.kill_nodes("controller-0", "controller-1")
    check_training(cluster)


def test_hung_disk_of_the_first_controller_does_not_block_a_cold_start(create_scenario):
    cluster = start_cluster_of(create_scenario, FaultCluster, 5)
    with inject_into_calls(cluster, ["controller-0"], "fsync,fdatasync:delay_enter=1000s"):
        cluster.kill_nodes("controller-1", "controller-2", "controller-3")
        cluster.start_nodes("controller-1", "controller-2", "controller-3")
        check_training(cluster)


@pytest.mark.parametrize("name", ["gateway-0", "server-0", "controller-0"])
def test_node_whose_disk_hangs_exits_on_sigterm(create_scenario, name):
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    process = cluster.processes[name]
    with inject_into_calls(cluster, [name], "fsync,fdatasync:delay_enter=1000s"):
        wait_for_commits(cluster, 30)  # Every role syncs a file within that many commits.
        process.terminate()
        # The thread that the tracer holds keeps the process from being reaped.
        wait_until(lambda: read_process_state(process.pid)[0] == "Z", f"{name} has exited")
    assert process.wait(TIMEOUT_SECONDS) == 0
    wait_for_text(cluster, name, "a disk or compute job is still running")


def build_read_error_prefix(paths):
    if shutil.which("strace") is None:
        pytest.skip("needs strace")
    return [
        *("strace", "-D", "-f", "-qq", "-o", "/dev/null", "--inject=pread64:error=EIO"),
        *(f"--trace-path={path}" for path in paths),
    ]


def kill_tracers(cluster, names):
    for name in names:
        status_text = Path(f"/proc/{cluster.processes[name].pid}/status").read_text()
        os.kill(int(re.search(r"TracerPid:\s+([1-9]\d*)", status_text)[1]), signal.SIGKILL)


def restart_with_unreadable_gate_files(create_scenario, names):
    """Returns the cluster and its model's state before the restart."""
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    expected_state = cluster.get_gateway().get_model_state()
    cluster.stop()
    paths = [cluster.get_data_directory(name) / "etcd/gate" for name in names]
    paths += [path.with_suffix(".unreadable") for path in paths]
    cluster.command_prefixes = dict.fromkeys(names, build_read_error_prefix(paths))
    cluster.start_nodes(*cluster.nodes)
    return cluster, expected_state


def test_cold_start_after_transient_read_errors_of_two_gate_files(create_scenario):
    names = ["controller-0", "controller-1"]
    cluster, expected_state = restart_with_unreadable_gate_files(create_scenario, names)
    for name in names:
        wait_for_text(cluster, name, "unreadable")
    time.sleep(3)  # A cold start's proposal would overwrite the files meanwhile.
    kill_tracers(cluster, names)
    cluster.wait_until_healthy()
    assert cluster.get_gateway().get_model_state() == expected_state


def test_one_unreadable_gate_file_does_not_block_a_cold_start(create_scenario):
    cluster, expected_state = restart_with_unreadable_gate_files(create_scenario, ["controller-0"])
    cluster.wait_until_healthy()
    assert cluster.get_gateway().get_model_state() == expected_state
    # A later read error of the same process is retried too.
    path = cluster.get_data_directory("controller-0") / "etcd/gate"
    expected_write_time = path.stat().st_mtime_ns
    os.kill(cluster.list_pids("controller-0")[1], signal.SIGKILL)
    wait_for_commits(cluster, 20)
    assert path.stat().st_mtime_ns == expected_write_time
    kill_tracers(cluster, ["controller-0"])
    cluster.wait_until_healthy()


def test_cold_start_after_long_read_errors_of_two_gate_files(create_scenario):
    names = ["controller-0", "controller-1"]
    cluster, expected_state = restart_with_unreadable_gate_files(create_scenario, names)
    cluster.wait_for_log_line("3 reachable, 2 damaged")
    time.sleep(3)  # Until the cold start's proposal.
    log_file = cluster.get_log_file(names[0])
    kill_tracers(cluster, names)
    # A damaged disk is read again every 10 s.
    wait_until(lambda: "etcd: voting" in log_file.read_text(), "etcd votes", 25)
    cluster.wait_until_healthy()
    assert cluster.get_gateway().get_model_state() == expected_state


def test_unreadable_log_file_does_not_block_a_cold_start(create_scenario):
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    expected_state = cluster.get_gateway().get_model_state()
    cluster.stop()
    directory = cluster.get_data_directory("controller-0")
    paths = [*directory.glob("log/log-*"), *directory.glob("etcd/member-*/member/snap/db")]
    cluster.command_prefixes["controller-0"] = build_read_error_prefix(paths)
    cluster.start()
    assert cluster.count_log_lines("Input/output error", "controller-0") > 0
    assert cluster.get_gateway().get_model_state() == expected_state


def test_cold_start_during_transient_read_errors_of_every_log(create_scenario):
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    names = cluster.list_names("controller")
    # A restart begins a new log file, so the older one stays readable.
    cluster.stop()
    cluster.start()
    check_training(cluster)
    expected_state = cluster.get_gateway().get_model_state()
    cluster.stop()
    paths = [max(cluster.get_data_directory(name).glob("log/log-*")) for name in names]
    cluster.command_prefixes = dict.fromkeys(names, build_read_error_prefix(paths))
    cluster.start_nodes(*cluster.nodes)
    cluster.command_prefixes = {}
    for name in names:
        wait_for_text(cluster, name, "Input/output error")
    kill_tracers(cluster, names)
    restart_until_healthy(cluster)
    assert cluster.get_gateway().get_model_state() == expected_state


def test_replay_outlasts_transient_read_errors_of_every_log(create_scenario):
    options = {"partitions": 1, "replicas": 1, "checkpoint_interval_ms": 3_600_000}
    cluster = create_scenario(model_text=PAYMENT_MODEL, **options).cluster
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))
    # Each new coordinator soon takes a checkpoint. If one had the batch, nothing would be replayed.
    cluster.kill_nodes("server-0")
    names = cluster.list_names("controller")
    paths = [path for name in names for path in cluster.get_data_directory(name).glob("log/log-*")]
    path_options = [f"--trace-path={path}" for path in paths]
    with inject_into_calls(cluster, names, "pread64:error=EIO", *path_options):
        cluster.start_nodes("server-0")
        for name in names:
            wait_for_text(cluster, name, "cannot read a log segment")
    check_training(cluster)
    cluster.wait_until_healthy()


def test_phase_is_blocked_while_only_the_coordinator_runs(create_scenario):
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    gateway = cluster.get_gateway()
    cluster.kill_nodes(*set(cluster.list_names("controller")) - {cluster.get_coordinator()})
    wait_until(lambda: gateway.fetch_json("/v1/status")["version"] is None, "the version is null")
    assert gateway.fetch_json("/v1/status")["phase"] in ("blocked", "unknown")
    assert "\nneurocut_cluster_is_running 0\n" in gateway.send_request("/metrics").text


def get_election_timeout_ms(cluster, name):
    command_line = Path(f"/proc/{cluster.list_pids(name)[1]}/cmdline").read_text()
    return int(re.search(r"--election-timeout\W(\d+)", command_line)[1])


@contextlib.contextmanager
def restart_member_on_slow_disk(cluster, name):
    """The disk recovers when the `with` statement ends."""
    cluster.wait_until_healthy()
    with inject_into_calls(cluster, [name], "fsync,fdatasync:delay_enter=200ms"):
        os.kill(cluster.list_pids(name)[1], signal.SIGKILL)
        wait_until(lambda: cluster.count_log_lines("etcd: voting", name) >= 2, "a new member votes")
        yield


def test_disk_that_recovers_as_another_controller_fails_costs_no_quorum(create_scenario):
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    with contextlib.ExitStack() as pause:
        with restart_member_on_slow_disk(cluster, "controller-2"):
            assert get_election_timeout_ms(cluster, "controller-2") >= 1000
            pause.enter_context(cluster.pause_nodes("controller-0"))
        # This takes at least 5 s, which outlasts the reports of controller-0.
        wait_for_commits(cluster, 50)
        check_training(cluster)


def test_failover_does_not_wait_for_the_election_timeout_of_etcd(create_scenario):
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    with restart_member_on_slow_disk(cluster, "controller-2"):
        pass
    names = cluster.list_names("controller")
    timeout_seconds = min(get_election_timeout_ms(cluster, name) for name in names) / 1000
    assert timeout_seconds >= 2
    failover_seconds = []
    for name in names * 2:
        cluster.wait_until_healthy()
        election_count, start_time = cluster.count_log_lines("starts an election"), time.monotonic()
        with cluster.pause_processes(cluster.list_pids(name)[1:]):
            wait_for_commits(cluster, 2)
        if cluster.count_log_lines("starts an election") > election_count:
            failover_seconds.append(time.monotonic() - start_time)
    assert statistics.median(failover_seconds) < timeout_seconds


def test_end_of_a_cut_resets_the_connections_of_etcd(create_scenario):
    cluster = start_cluster_of(create_scenario, NamespaceCluster, 3)
    cluster.kill_nodes("controller-1")
    earlier_count = cluster.count_log_lines("connections that were in TCP backoff")
    # TCP retransmits after about 6.5 s, and next after 13 s.
    with break_link(cluster, "controller-0", "controller-2"):
        time.sleep(7)
    wait_until(
        lambda: cluster.count_log_lines("connections that were in TCP backoff") > earlier_count,
        "a controller resets connections",
    )
    check_training(cluster)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="see docs/known-issues.md")
def test_end_of_a_cut_resets_the_connections_of_etcd_without_pidfd_getfd(create_scenario):
    cluster = start_cluster_of(create_scenario, NamespaceCluster, 3)
    cluster.kill_nodes("controller-1")
    names, text = ["controller-0", "controller-2"], "connections that were in TCP backoff"
    with inject_into_calls(cluster, names, "pidfd_getfd:error=EPERM"):
        earlier_count = cluster.count_log_lines(text)
        with break_link(cluster, *names):
            time.sleep(7)
        time.sleep(5)
    if cluster.count_log_lines(text) == earlier_count:
        raise TimeoutError("no connection was reset within 5 s of the end of the cut")


def test_stall_of_every_etcd_member_causes_no_early_election(create_scenario):
    """On a saturated host, such elections displaced each other until a cold start."""
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    cluster.wait_until_healthy()
    names = cluster.list_names("controller")
    log_files = [cluster.get_log_file(name) for name in names]
    with cluster.pause_processes([pid for name in names for pid in cluster.list_pids(name)[1:]]):
        offsets = {path: len(path.read_text()) for path in log_files}
        time.sleep(1.5)
        text = "".join(path.read_text()[offset:] for path, offset in offsets.items())
    wait_seconds = re.findall(r"no reply from etcd for ([\d.]+) s", text)
    assert all(float(seconds) >= 1 for seconds in wait_seconds), text
    check_training(cluster)


def test_commits_go_on_when_every_fsync_becomes_slow(create_scenario):
    """A cold start on such disks takes over 30 s."""
    cluster = start_cluster_of(create_scenario, FaultCluster, 3)
    cluster.wait_until_healthy()
    names = cluster.list_names("controller")
    start_count = cluster.count_log_lines("etcd: starting in generation")
    with inject_into_calls(cluster, names, "fsync,fdatasync:delay_enter=500ms"):
        # The raft leader may outlast the slow disks, so each member is paused.
        for name in names:
            with cluster.pause_processes(cluster.list_pids(name)[1:], min_seconds=2):
                pass
        for sequence in range(1, 10):
            start_time = time.monotonic()
            cluster.get_gateway().train_batch(make_batch(sequence))
            assert time.monotonic() - start_time <= 10
    assert cluster.count_log_lines("etcd: starting in generation") == start_count
