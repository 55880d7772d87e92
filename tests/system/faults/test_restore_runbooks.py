"""The runbook "Restore", and step 4 of "To accept the loss", of docs/operations.md."""

import re

from harness.processes import wait_until
from harness.workload import PROBE_ROWS, make_batch
from test_lost_commits import (
    ROWS_PER_BATCH,
    accept_loss,
    open_client,
    restore_controllers,
    send_batch,
    start_and_copy_controllers,
)


def list_missing_sequences(client, batch_count):
    ranges = client.get_applied_sequences("ledger")
    return [index for index in range(batch_count) if not any(index in each for each in ranges)]


def test_backup_is_restored_and_gets_the_missing_batches(start_cluster, tmp_path):
    lost_cluster = start_cluster(servers=2, replicas=2, secure=True)
    gateway = lost_cluster.get_gateway()
    for sequence in range(2):
        gateway.train_batch(make_batch(sequence, ROWS_PER_BATCH))
    result = lost_cluster.run_client("export", tmp_path / "backup")
    [digest] = re.findall(r"digest (\w+)", result.stdout + result.stderr)
    for sequence in range(2, 4):
        gateway.train_batch(make_batch(sequence, ROWS_PER_BATCH))
    expected_state = gateway.get_model_state()
    lost_cluster.kill_all_processes()

    cluster = start_cluster(model=tmp_path / "backup", servers=3, replicas=1, secure=True)
    assert digest in cluster.run_client("status").stdout
    with open_client(cluster) as client:
        missing_sequences = list_missing_sequences(client, 4)
        assert missing_sequences == [2, 3]
        for sequence in missing_sequences:
            send_batch(client, sequence)
    assert cluster.get_gateway().get_model_state() == expected_state


def test_old_server_disks_supply_the_checkpoint_of_an_accepted_loss(create_scenario):
    cluster, _ = start_and_copy_controllers(create_scenario, checkpoint_interval_ms=200)
    gateway = cluster.get_gateway()
    controllers, servers = cluster.list_names("controller"), cluster.list_names("server")
    batch_count = 1

    def replace_checkpoints():
        """Trains until the servers have deleted every checkpoint file that they have now."""
        cluster.wait_for_checkpoint()
        old_paths = [path for name in servers for path in cluster.list_checkpoint_files(name)]
        assert old_paths

        def train_next_batch():
            nonlocal batch_count
            gateway.train_batch(make_batch(batch_count, ROWS_PER_BATCH))
            batch_count += 1
            return not any(path.exists() for path in old_paths)

        wait_until(train_next_batch, "the old checkpoints are deleted")
        cluster.wait_for_checkpoint()

    replace_checkpoints()  # The initial state, which needs no file, is no longer the fallback.
    copied_batch_count = batch_count
    expected_logits = gateway.score_rows(PROBE_ROWS)["logits"]
    copies = {name: cluster.copy_disk(name) for name in controllers}
    server_copies = {name: cluster.copy_disk(name) for name in servers}
    replace_checkpoints()
    expected_state = gateway.get_model_state()
    cluster.kill_nodes(*controllers)
    restore_controllers(cluster, copies)
    cluster.start_nodes(*controllers)

    accept_loss(cluster)
    wait_until(
        lambda: (
            "no running server has a checkpoint" in cluster.run_client("status", check=False).stdout
        ),
        "the status reports the missing checkpoint",
    )
    cluster.kill_nodes(*servers)
    for name, copy_directory in server_copies.items():
        cluster.restore_disk(name, copy_directory)
    cluster.start_nodes(*servers)
    with open_client(cluster) as client:
        missing_sequences = list_missing_sequences(client, batch_count)
        assert missing_sequences == list(range(copied_batch_count, batch_count))
        assert list(client.score_rows(PROBE_ROWS).logits) == expected_logits
        for sequence in missing_sequences:
            send_batch(client, sequence)
    assert gateway.get_model_state() == expected_state
