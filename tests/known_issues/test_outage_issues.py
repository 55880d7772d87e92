"""Faults after which service, checkpoints or exports stop."""

import itertools
import random
import signal
import time
from pathlib import Path

import pytest
from harness.namespaces import NamespaceCluster
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.workload import make_batch
from known_issue import (
    check_promise,
    is_scoring,
    known_issue,
    poll_condition,
    start_client,
)

pytestmark = known_issue


def force_election(cluster):
    """Pauses the coordinator until another controller has taken over."""
    report = cluster.fetch_report()
    with cluster.pause_processes([cluster.processes[report["coordinator"]].pid]):
        wait_until(lambda: cluster.fetch_report()["epoch"] > report["epoch"], "the epoch rises")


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


def test_recovery_finishes_although_some_checkpoint_reads_are_slow(configure_cluster):
    """The recovery needs under 100 reads, and every fourth takes 1.5 s."""
    cluster = configure_cluster(replicas=1, checkpoint_interval_ms=500)
    cluster.start()
    gateway = cluster.get_gateway()
    log_directories = [
        cluster.get_data_directory(name) / "log" for name in cluster.list_names("controller")
    ]
    sequences = itertools.count()

    def train_and_checkpoint():
        gateway.train_batch(make_batch(next(sequences)))
        return cluster.wait_for_checkpoint()

    # While the log has every step, a recovery needs no checkpoint.
    train_and_checkpoint()
    first_files = [path for directory in log_directories for path in directory.glob("log-*")]
    assert first_files
    wait_until(
        lambda: train_and_checkpoint() and not any(map(Path.exists, first_files)),
        "the logs are trimmed",
    )
    cluster.kill_nodes("server-0")
    wait_until(lambda: not is_scoring(gateway), "scores are refused")
    cluster.command_prefixes["server-0"] = [
        *("strace", "-D", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null", "--trace=pread64"),
        "--inject=pread64:delay_enter=1500ms:when=4+4",
        *(f"--trace-path={path}" for path in cluster.list_checkpoint_files("server-0")),
    ]
    cluster.start_nodes("server-0")
    check_promise(
        poll_condition(lambda: is_scoring(gateway), 45),
        f"no recovery within 45 s: {gateway.fetch_json('/v1/status')['detail']}",
    )


def test_elections_do_not_renew_the_wait_for_a_dead_server(configure_cluster, resources, tmp_path):
    """A dead server's scrub is awaited for 10 checkpoint intervals, which is 25 s here."""
    cluster = configure_cluster(replicas=3, checkpoint_interval_ms=2500)
    cluster.start()
    for sequence in range(10):
        cluster.get_gateway().train_batch(make_batch(sequence))
    with cluster.pause_nodes("server-2"):
        cluster.get_gateway().train_batch(make_batch(10))
        exporter = start_client(resources, cluster, "export", tmp_path / "export")
        deadline = time.monotonic() + 45
        while exporter.poll() is None and time.monotonic() < deadline:
            force_election(cluster)
            time.sleep(4)
        check_promise(exporter.poll() is not None, "the export still waits after 45 s")
    assert exporter.returncode == 0


@pytest.mark.manual
def test_export_succeeds_although_row_pages_expire_during_its_wait(
    start_cluster, resources, tmp_path
):
    """An id of 19 digits has three keys, so the 256 retained pages hold 2.8 million rows."""
    model_text = '[features]\ncategorical = ["terminal"]\n[network]\nneurons = 200\n'
    cluster = start_cluster(
        model_text + "layer_shares = [1]\ndense_neurons = 0\n", servers=3, replicas=3
    )
    generator = random.Random(1)
    with (tmp_path / "rows.csv").open("w") as file:
        file.write("id,terminal,fraud\n")
        for index in range(3_900_000):
            row_id = generator.randrange(10**18, 9 * 10**18) | 1
            file.write(f"{row_id},t{index % 50},{int(generator.random() < 0.05)}\n")
    options = {"label": "fraud", "id_column": "id", "assume": "exact-ids"}
    start_client(resources, cluster, "train", tmp_path / "rows.csv", **options)

    def wait_for_rows(row_count):
        gateway = cluster.get_gateway()
        wait_until(lambda: gateway.get_model_state()[1] >= row_count, f"{row_count} rows", 900)

    wait_for_rows(2_850_000)
    with cluster.pause_node("server-0"):
        time.sleep(0.5)
        exporter = start_client(resources, cluster, "export", tmp_path / "export")
        wait_for_rows(3_600_000)
    check_promise(exporter.wait(2 * TIMEOUT_SECONDS) == 0, "the export failed")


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
