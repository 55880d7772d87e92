"""A controller's disk stays full unless the controller removes its own files."""

import shutil
import time

import pytest
from harness.processes import wait_until
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch
from test_archive import AuditedCluster
from test_disk_faults import fill_disk, mount_small_disk

OBSOLETE_LOG_BYTES = 100 << 20


def restart_until_healthy(cluster):
    """Restarts each controller whenever it exits, as a service manager would."""

    def is_healthy():
        for name in cluster.list_names("controller"):
            if cluster.processes[name].poll() is not None:
                cluster.launch_node(name)
        nodes = cluster.get_gateway().fetch_json("/v1/status")["nodes"]
        return {node["health"] for node in nodes} == {"healthy"}

    wait_until(is_healthy, "every controller has caught up")


def find_spare_wal_file(directory):
    """etcd preallocates it, and a controller removes it when it starts."""
    [path] = directory.glob("etcd/member-*/member/wal/*.tmp")
    return path


def wait_for_empty_steps(gateway, step_count):
    last_version = gateway.get_status()["version"] + step_count
    wait_until(lambda: gateway.get_status()["version"] >= last_version, f"version {last_version}")


def test_scores_are_served_while_one_of_two_zones_stays_down(create_scenario, tmp_path):
    """Without idle runs, the 300 kB end before the 150 empty steps."""
    scenario = create_scenario(
        model_text=PAYMENT_MODEL + "fan_out = 10\ndense_neurons = 4\n",
        partitions=1,
        replicas=2,
        gateways=1,
        checkpoint_interval_ms=500,
    )
    cluster = scenario.cluster
    names = cluster.list_names("controller")
    directories = [mount_small_disk(scenario, name, 160) for name in names]
    cluster.start()
    gateway = cluster.get_gateway()
    audited = AuditedCluster(cluster, tmp_path)
    audited.train_batch()
    cluster.wait_for_checkpoint()
    audited.update_archive(retain_mb=0)
    for directory in directories:
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - 300_000))
    cluster.kill_nodes("server-1")
    sequence = 1
    while (
        response := gateway.send_request("/v1/train", make_batch(sequence, 1000))
    ).status_code != 429:
        sequence += response.status_code == 200
        time.sleep(0.1)
    assert "training log" in response.text
    wait_for_empty_steps(gateway, 150)
    reply = gateway.score_rows(PROBE_ROWS)
    wait_for_empty_steps(gateway, 40)

    audited.update_archive(retain_mb=0)
    audited.assert_reproduces(reply)  # Its record is superseded.
    cluster.start_nodes("server-1")
    cluster.wait_until_healthy()
    wait_until(
        lambda: gateway.send_request("/v1/train", make_batch(sequence, 1000)).status_code == 200,
        "training resumes",
    )
    assert cluster.count_log_lines("No space left on device") == 0


def test_controller_rejoins_although_nobody_frees_space(create_scenario):
    scenario = create_scenario(checkpoint_interval_ms=500)
    cluster = scenario.cluster
    directory = mount_small_disk(scenario, "controller-0", 400)
    cluster.start()
    scenario.start_load()
    cluster.wait_for_checkpoint()
    cluster.kill_nodes("controller-0")
    # Stands for the log of a long run. A reader skips the zeros, like a torn write.
    with max(directory.glob("log/log-*")).open("ab") as log_file:
        log_file.write(bytes(OBSOLETE_LOG_BYTES))

    find_spare_wal_file(directory).unlink()
    with fill_disk(directory):
        cluster.launch_node("controller-0")
        restart_until_healthy(cluster)
        assert cluster.count_log_lines("No space left on device", "controller-0")
        cluster.kill_nodes("controller-1")
        scenario.finish()


def test_cold_start_after_etcd_has_preallocated_all_free_space(create_scenario):
    scenario = create_scenario(model_text=PAYMENT_MODEL, partitions=1, replicas=1, gateways=1)
    cluster = scenario.cluster
    names = cluster.list_names("controller")
    directories = [mount_small_disk(scenario, name, 160) for name in names]
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.kill_nodes(*names)
    # On ext4, a preallocation that fails keeps the blocks that it has taken.
    for directory in directories:
        with find_spare_wal_file(directory).open("ab") as wal_file:
            wal_file.write(bytes(shutil.disk_usage(directory).free))
    for name in names:
        cluster.launch_node(name)
    restart_until_healthy(cluster)
    assert cluster.get_gateway().train_batch(make_batch(0))["duplicate"]


# A large file stays until newer files fill the lower limit, unless that limit is 0.
@pytest.mark.parametrize(("retain_mb", "newer_byte_count"), [(10, 10_000_000), (0, 0)])
def test_lower_retention_limit_frees_a_full_disk(
    create_scenario, tmp_path, retain_mb, newer_byte_count
):
    scenario = create_scenario(partitions=1, replicas=1, checkpoint_interval_ms=500)
    cluster = scenario.cluster
    directory = mount_small_disk(scenario, "controller-0", 400)
    cluster.start()
    cluster.run_client("archive", tmp_path / "archive")
    wait_until(lambda: len([*directory.glob("log/retained-*")]) >= 2, "two log files are retained")
    cluster.kill_nodes("controller-0")
    retained_path, newer_path = sorted(directory.glob("log/retained-*"))[:2]
    for path, byte_count in (retained_path, OBSOLETE_LOG_BYTES), (newer_path, newer_byte_count):
        with path.open("ab") as retained_file:
            retained_file.write(bytes(byte_count))
    find_spare_wal_file(directory).unlink()
    with fill_disk(directory):
        cluster.run_client("archive", tmp_path / "archive", retain_mb=retain_mb)
        cluster.launch_node("controller-0")
        restart_until_healthy(cluster)
        assert not retained_path.exists()


@pytest.mark.parametrize(("restarts_nodes", "step_count"), [(False, 30), (True, 30), (False, 110)])
def test_retained_log_leaves_space_to_lower_its_limit(
    create_scenario, tmp_path, restarts_nodes, step_count
):
    scenario = create_scenario(
        model_text=PAYMENT_MODEL, partitions=1, replicas=1, gateways=1, checkpoint_interval_ms=500
    )
    cluster = scenario.cluster
    names = cluster.list_names("controller")
    directories = [mount_small_disk(scenario, name, 160) for name in names]
    cluster.start()
    gateway = cluster.get_gateway()
    cluster.run_client("archive", tmp_path / "archive")
    gateway.train_batch(make_batch(0))
    for directory in directories:
        path = wait_until(
            lambda directory=directory: min(directory.glob("log/retained-*"), default=None),
            "a log file is retained",
        )
        with path.open("ab") as retained_file:
            retained_file.write(bytes(shutil.disk_usage(directory).free - 2_000_000))
    wait_until(
        lambda: all(cluster.count_log_lines("is FILLED_BY_RETENTION", name) for name in names),
        "every controller has measured its disk",
    )
    wait_for_empty_steps(gateway, step_count)
    response = gateway.send_request("/v1/train", make_batch(1))
    assert response.status_code == 429
    assert "--retain-mb" in response.text
    if restarts_nodes:
        cluster.stop()
        cluster.start_nodes(*cluster.nodes)

    cluster.run_client("archive", tmp_path / "archive", retain_mb=0)
    wait_until(lambda: not path.exists(), "the retained file is removed")
    gateway.train_batch(make_batch(1))
    cluster.wait_until_healthy()
    assert cluster.count_log_lines("No space left on device") == 0
