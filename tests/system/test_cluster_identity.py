"""Clients do not confuse a cluster with one that was started from its export."""

import pytest
from harness.workload import PROBE_ROWS, make_batch
from neurocut import Client, ClusterChangedWarning, NeurocutError, Producer


def test_clients_notice_a_cluster_that_was_started_from_an_export(start_cluster, tmp_path):
    original = start_cluster(servers=1)
    original.run_client("export", tmp_path / "export")
    copy = start_cluster(model=tmp_path / "export", servers=1)
    original_id, copy_id = (c.get_gateway().get_status()["cluster_id"] for c in (original, copy))
    assert original_id != copy_id
    inputs = [{"name": "amount", "datatype": "FP64", "shape": [1], "data": [1]}]
    response = copy.get_gateway().fetch_json("/v2/models/fraud/infer", {"inputs": inputs})
    assert response["parameters"]["cluster_id"] == copy_id

    batch = make_batch(0)
    with Client(original.list_urls() + copy.list_urls()) as client:
        with copy.pause_node("gateway-0"):
            producer = Producer(client, "ledger")
            acknowledgement = producer.send_batch(batch["transactions"], batch["labels"])
        assert acknowledgement.cluster_id == client.cluster_id == original_id
        with original.pause_node("gateway-0"):
            with pytest.warns(ClusterChangedWarning):
                assert client.score_rows(PROBE_ROWS).cluster_id == copy_id
            with pytest.raises(NeurocutError, match="cluster_changed"):
                client.score_rows(PROBE_ROWS, min_version=acknowledgement.version)
            with pytest.raises(NeurocutError, match="cluster_changed"):
                producer.send_batch(batch["transactions"], batch["labels"])
    assert copy.get_gateway().get_status()["applied_rows"] == 0
