"""Clients do not confuse a cluster with one that has another history."""

import contextlib
import json
import urllib.error
import urllib.request

import pytest
from harness.processes import TIMEOUT_SECONDS
from harness.workload import PROBE_ROWS, make_batch
from neurocut import Client, ClusterChangedWarning, NeurocutError, Producer
from test_standard_clients import SERVICE, requires_standard_clients, run_grpcurl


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


@requires_standard_clients
@pytest.mark.parametrize("method", ["ModelInfer", "ModelStreamInfer"])
def test_grpc_refuses_a_commit_token_of_another_history(start_cluster, method):
    gateway = start_cluster(servers=1).get_gateway()
    tensor = {"name": "amount", "datatype": "FP64", "shape": [1]}
    request = {"model_name": "fraud", "inputs": [tensor | {"contents": {"fp64_contents": [1]}}]}
    result = run_grpcurl(gateway, f"{SERVICE}/ModelInfer", request=request)
    token = json.loads(result.stdout)["parameters"]["commit_token"]["stringParam"]

    def send_token(token):
        options = ["-H", f"neurocut-commit: {token}"]
        result = run_grpcurl(gateway, f"{SERVICE}/{method}", request=request, options=options)
        return result.stdout + result.stderr

    assert "commit_token" in send_token(token)
    version, epoch_id, cluster_id = token.split(":")
    output = send_token(f"{version}:{int(epoch_id, 16) ^ 1:x}:{cluster_id}")
    assert "has lost commits" in output
    assert method == "ModelInfer" or "lost_commits: " in output


def test_timeout_of_a_score_limits_its_token_check(start_cluster):
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()
    status = gateway.get_status()
    request = urllib.request.Request(
        f"{gateway.url}/v1/score",
        json.dumps({"transactions": PROBE_ROWS, "timeout_ms": 200}).encode(),
        {"Neurocut-Commit": f"{status['version'] + 10_000}:1:{status['cluster_id']}"},
    )
    with contextlib.ExitStack() as pauses:
        for node in cluster.list_node_configs():
            if node["role"] == "controller":
                pauses.enter_context(cluster.pause_node(node["name"]))
        with pytest.raises(urllib.error.HTTPError) as raised:
            urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS)
    with raised.value as response:
        assert response.code == 503
        assert "timeout_ms passed" in json.load(response)["error"]["message"]
