"""All controllers return with old disks, while other nodes have seen later commits."""

import pytest
from harness.processes import wait_until
from harness.workload import PAYMENT_MODEL, PROBE_ROWS, make_batch

LOSS_MESSAGE = "the controllers have lost commits"
ROWS_PER_BATCH = 50


def start_and_copy_controllers(create_scenario, checkpoint_interval_ms=3_600_000):
    """Returns the cluster, and the copy of each controller's disk, which has one applied batch."""
    cluster = create_scenario(
        model_text=PAYMENT_MODEL, checkpoint_interval_ms=checkpoint_interval_ms
    ).cluster
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0, ROWS_PER_BATCH))
    return cluster, {name: cluster.copy_disk(name) for name in cluster.list_names("controller")}


def train_batches(cluster, batch_count):
    for sequence in range(1, batch_count + 1):
        cluster.get_gateway().train_batch(make_batch(sequence, ROWS_PER_BATCH))


def check_stop(cluster):
    """No request succeeds from the controllers' start until every gateway reports the loss."""
    for index in range(len(cluster.list_urls())):
        gateway = cluster.get_gateway(index)

        def reports_loss(gateway=gateway):
            response = gateway.send_request("/v1/score", {"transactions": PROBE_ROWS})
            assert response.status_code == 503, response
            return LOSS_MESSAGE in response.text

        wait_until(reports_loss, f"gateway-{index} reports the loss")
        response = gateway.send_request("/v1/train", make_batch(1000))
        assert response.status_code == 503
        assert LOSS_MESSAGE in response.text
        status = gateway.fetch_json("/v1/status")
        assert (status["phase"], status["version"], status["is_fresh"]) == ("blocked", None, False)
    assert LOSS_MESSAGE in cluster.run_client("status").stdout
    for name in cluster.list_names("controller"):
        cluster.wait_for_log_line(LOSS_MESSAGE, name)
        assert "coordinating epoch" not in cluster.get_log_file(name).read_text()


@pytest.mark.parametrize(("batch_count", "restarts_servers"), [(40, True), (40, False), (1, True)])
def test_cluster_stops_until_the_newest_disks_return(
    create_scenario, tmp_path, batch_count, restarts_servers
):
    cluster, copies = start_and_copy_controllers(create_scenario)
    train_batches(cluster, batch_count)
    expected_state = cluster.get_gateway().get_model_state()
    names = [*(cluster.list_names("server") if restarts_servers else []), *copies]
    cluster.kill_nodes(*names)
    for name, copy_directory in copies.items():
        cluster.get_data_directory(name).rename(tmp_path / name)
        copy_directory.rename(cluster.get_data_directory(name))
    cluster.start_nodes(*names)
    check_stop(cluster)

    cluster.kill_nodes(*copies)
    for name in copies:
        cluster.restore_disk(name, tmp_path / name)
    cluster.start_nodes(*copies)
    cluster.wait_until_healthy()
    assert cluster.get_gateway().get_model_state() == expected_state
