"""etcd's files are damaged while the cluster is stopped, and the training logs are intact."""

import os
import shutil
import time

import pytest
from harness.fault_cluster import FaultCluster
from harness.workload import PAYMENT_MODEL, make_batch

RESTORE_MESSAGE = "from the training log"
SECTOR_BYTES = 512


class BareMajorityCluster(FaultCluster):
    outage_id = None

    def get_node_options(self, name):
        return super().get_node_options(name) | {"accept_bare_majority": self.outage_id}


def rename_register_key(etcd_directory):
    [path] = etcd_directory.glob("member-*/member/snap/db")
    path.write_bytes(path.read_bytes().replace(b"register/", b"pegister/"))


def rename_key_bucket(etcd_directory):
    [path] = etcd_directory.glob("member-*/member/snap/db")
    path.write_bytes(path.read_bytes().replace(b"key", b"iey"))


def zero_wal_sector(etcd_directory):
    [path] = etcd_directory.glob("member-*/member/wal/*.wal")
    with path.open("r+b") as wal_file:
        wal_file.seek(4 * SECTOR_BYTES)
        wal_file.write(bytes(SECTOR_BYTES))


def truncate_state_file(etcd_directory):
    (etcd_directory / "gate").write_bytes(b"")


def train_and_stop(create_scenario):
    """Returns the stopped cluster, its model state and each controller's etcd directory."""
    cluster = create_scenario(
        BareMajorityCluster, model_text=PAYMENT_MODEL, partitions=1, replicas=2, gateways=1
    ).cluster
    cluster.start()
    for sequence in range(10):
        cluster.get_gateway().train_batch(make_batch(sequence))
    cluster.wait_for_checkpoint()
    expected_state = cluster.get_gateway().get_model_state()
    # Commits end first, so that all copies have the same raft position.
    names = cluster.list_names("controller")
    cluster.kill_nodes(*cluster.list_names("server"))
    cluster.wait_for_phase("blocked")
    cluster.stop()
    return cluster, expected_state, [cluster.get_data_directory(name) / "etcd" for name in names]


@pytest.mark.parametrize(
    "damage_files", [rename_register_key, rename_key_bucket, zero_wal_sector, truncate_state_file]
)
def test_one_damaged_copy_never_becomes_the_seed(create_scenario, damage_files):
    cluster, expected_state, directories = train_and_stop(create_scenario)
    damage_files(directories[0])
    cluster.start()
    assert cluster.get_gateway().get_model_state() == expected_state
    assert cluster.count_log_lines(RESTORE_MESSAGE) == 0


@pytest.mark.parametrize(
    ("damage_files", "needs_flag"),
    [(rename_register_key, False), (shutil.rmtree, False), (truncate_state_file, True)],
)
def test_logs_restore_etcd_when_every_copy_is_damaged(create_scenario, damage_files, needs_flag):
    cluster, expected_state, directories = train_and_stop(create_scenario)
    for directory in directories:
        damage_files(directory)
    if needs_flag:
        cluster.outage_id = cluster.fetch_outage_id(*cluster.list_names("controller"))
    cluster.start()
    assert cluster.get_gateway().get_model_state() == expected_state
    assert cluster.count_log_lines(RESTORE_MESSAGE) > 0
    cluster.get_gateway().train_batch(make_batch(10))


def invert_wal_bytes(etcd_directory):
    [path] = etcd_directory.glob("member-*/member/wal/*.wal")
    with path.open("r+b") as wal_file:
        content = os.pread(wal_file.fileno(), 32, 200)
        os.pwrite(wal_file.fileno(), bytes(byte ^ 0xFF for byte in content), 200)


def test_cold_start_after_transient_damage_of_every_copy(create_scenario):
    cluster, expected_state, directories = train_and_stop(create_scenario)
    for directory in directories:
        invert_wal_bytes(directory)
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_for_log_line("3 reachable, 3 damaged")
    time.sleep(3)  # The proposal of the cold start causes one more read.
    for directory in directories:
        invert_wal_bytes(directory)
    cluster.wait_until_healthy()
    assert cluster.get_gateway().get_model_state() == expected_state
