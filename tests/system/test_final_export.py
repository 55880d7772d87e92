"""The procedures that replace a cluster, while a producer with the admin token goes on sending."""

import contextlib
import re
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.processes import run_neurocut, wait_until
from harness.workload import make_batch


@contextlib.contextmanager
def produce_batches(gateway):
    """Yields the list of acknowledged sequences, which grows until the end of the `with`."""
    sequences = []
    is_finished = threading.Event()

    def send_batches():
        while not is_finished.is_set():
            with contextlib.suppress(OSError):
                if gateway.send_request("/v1/train", make_batch(len(sequences))).status_code == 200:
                    sequences.append(len(sequences))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(send_batches)
        try:
            wait_until(lambda: sequences, "a batch is acknowledged")
            yield sequences
        finally:
            is_finished.set()
        future.result()


def check_refusal(gateway):
    response = gateway.send_request("/v1/train", make_batch(0, producer_id="late"))
    assert response.status_code == 503


def check_successor(gateway, sequences):
    (applied,) = gateway.fetch_json("/v1/producers/ledger")["ranges"]
    assert applied["first"] == 0
    assert applied["last"] >= sequences[-1]
    assert not gateway.train_batch(make_batch(0, producer_id="late"))["duplicate"]


def test_resize_of_machines(create_deployment, tmp_path):
    old = create_deployment()
    old.start()
    with produce_batches(old.get_gateway()) as sequences:
        output = old.run_client("export", "--final", tmp_path / "network").stdout
        check_refusal(old.get_gateway())
        old.stop()
    new = create_deployment(4, model=tmp_path / "network")
    new.start()
    assert re.search(r"digest (\w+)", output)[1] in new.run_client("status").stdout
    check_successor(new.get_gateway(), sequences)


def test_calibration(start_cluster, tmp_path):
    old = start_cluster(servers=1)
    with produce_batches(old.get_gateway()) as sequences:
        old.run_client("export", "--final", tmp_path / "repaired")
        run_neurocut("calibrate", tmp_path / "repaired")
        check_refusal(old.get_gateway())
        old.stop()
    check_successor(start_cluster(model=tmp_path / "repaired", servers=1).get_gateway(), sequences)


def test_final_pause_outlasts_a_restart_and_keeps_an_earlier_pause(start_cluster, tmp_path):
    old = start_cluster(servers=1)
    old.get_gateway().train_batch(make_batch(0))
    assert old.run_client("export", "--final", tmp_path, check=False).returncode == 1
    assert not old.get_gateway().get_status()["training_paused"]
    old.run_client("training", "pause")
    old.run_client("export", "--final", tmp_path / "first")
    old.stop()
    old.start()
    for arguments in (["rollback", "--to-version=0"], ["training", "set-rates", "--clip=1"]):
        assert "final export" in old.run_client(*arguments, check=False).stderr
    old.run_client("export", "--final", tmp_path / "second")
    state = (
        start_cluster(model=tmp_path / "second", servers=1)
        .get_gateway()
        .fetch_json("/v1/admin/state")
    )
    assert (state["paused"], state["final_pause"]) == (True, False)
    old.run_client("training", "resume")
    assert not old.get_gateway().train_batch(make_batch(1))["duplicate"]


def test_final_export_is_refused_while_there_are_manual_snapshots(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.run_client("snapshot", "create")
    result = cluster.run_client("export", "--final", tmp_path / "network", check=False)
    assert "cannot keep snapshots" in result.stderr
    assert not cluster.get_gateway().get_status()["training_paused"]


def test_final_pause_refuses_a_resize_and_its_refusals_stay_behind(start_cluster, tmp_path):
    old = start_cluster(servers=1)
    old.run_client("export", "--final", tmp_path / "first")
    pause = ("training", "pause", "--producer=faulty", "--request-id=case-17")
    assert "final export" in old.run_client(*pause, check=False).stderr
    old.run_client("export", "--final", tmp_path / "second")
    old.stop()
    assert "final export" in old.start(partitions=2, check=False).stderr
    new = start_cluster(model=tmp_path / "second", servers=1)
    assert 'Producer "faulty" is paused' in new.run_client(*pause).stdout
