"""The commands `training`, `snapshot` and `rollback`, and their HTTP paths."""

import re
import tomllib

from harness.admin import send_admin_action
from harness.processes import get_error_output, wait_until
from harness.workload import PROBE_ROWS, make_batch

STATE_PATH = "/v1/admin/state"


def is_refused_as_paused(gateway, batch):
    """Resends the batch until it is acknowledged or refused for a pause."""

    def fetch_final_response():
        response = gateway.send_request("/v1/train", batch)
        is_final = response.status_code == 200 or "reason" in response.body["error"]
        return response if is_final else None

    response = wait_until(fetch_final_response, "the batch has a final response")
    if response.status_code == 200:
        return False
    error = response.body["error"]
    assert response.status_code == 503
    assert (error["code"], error["reason"]) == ("unavailable", "training_paused")
    assert "neurocut training resume" in error["message"]
    return True


def create_snapshot(cluster):
    return int(re.search(r"version (\d+)", cluster.run_client("snapshot", "create").stdout)[1])


def test_admin_state_survives_a_crash_and_reaches_an_export(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, replicas=1)
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(0))
    expected = gateway.score_rows(PROBE_ROWS)
    snapshot_version = create_snapshot(cluster)
    gateway.train_batch(make_batch(0, producer_id="faulty"))
    cluster.run_client("training", "pause", producer="faulty")
    assert is_refused_as_paused(gateway, make_batch(1, producer_id="faulty"))
    assert not is_refused_as_paused(gateway, make_batch(1))
    cluster.run_client("training", "pause")
    cluster.run_client("training", "set-rates", connection_rate=0.125, output_bias_rate=0.7)

    cluster.kill_all_processes()
    cluster.start()
    gateway = cluster.get_gateway()
    assert is_refused_as_paused(gateway, make_batch(2))
    assert gateway.score_rows(PROBE_ROWS)["logits"] != expected["logits"]
    output = cluster.run_client("rollback", to_version=expected["version"], request_id="r1").stdout
    assert f"has the parameters of version {snapshot_version}" in output
    assert (
        cluster.run_client("rollback", to_version=expected["version"], request_id="r1").stdout
        == output
    )
    assert gateway.score_rows(PROBE_ROWS)["logits"] == expected["logits"]
    resent = gateway.send_until_decided("/v1/train", make_batch(0, producer_id="faulty"))
    assert (resent.status_code, resent.body["error"]["code"]) == (409, "batch_rolled_back")
    assert 'Producer "faulty" is paused' in cluster.run_client("training", "resume").stdout
    history = cluster.run_client("training", "show").stdout
    names = re.findall(r"^20\d\d-\S+Z  version \d+  (\w+)", history, re.MULTILINE)
    assert names == ["create_snapshot", "pause", "pause", "set_rates", "rollback", "resume"]

    cluster.run_client("export", tmp_path / "export")
    settings = tomllib.loads((tmp_path / "export/model.toml").read_text())
    assert settings["training"]["output_bias_rate"] == 0.7
    copy = start_cluster(model=tmp_path / "export", servers=1).get_gateway()
    assert copy.fetch_json(STATE_PATH)["snapshots"] == []
    assert is_refused_as_paused(copy, make_batch(1, producer_id="faulty"))
    for client in (gateway, copy):
        client.train_batch(make_batch(2))
    assert copy.get_model_state() == gateway.get_model_state()

    cluster.run_client("snapshot", "delete", snapshot_version)
    assert len(cluster.run_client("snapshot", "list").stdout.splitlines()) == 1


def test_automatic_snapshots_can_be_restored_and_invalid_actions_change_nothing(start_cluster):
    cluster = start_cluster(servers=1, checkpoint_interval_ms=200, snapshot_interval_ms=1)
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(0))
    digest, _ = gateway.get_model_state()
    (snapshot,) = wait_until(
        lambda: gateway.fetch_json(STATE_PATH)["snapshots"], "a snapshot exists"
    )
    assert (snapshot["digest"], snapshot["automatic"]) == (digest, True)
    assert f"automatic  {digest}" in cluster.run_client("snapshot", "list").stdout

    def fetch_effects():
        state = gateway.fetch_json(STATE_PATH)
        versions = [entry["version"] for entry in state["snapshots"]]
        return state["paused"], state["paused_producers"], state["rates"], versions

    expected = fetch_effects()
    for index, (body, status_code, message) in enumerate(
        [
            ({}, 400, "action is missing"),
            ({"action": "stop"}, 400, "it must be pause, resume"),
            ({"action": "pause", "request_id": ""}, 400, "request_id must have"),
            ({"action": "pause", "producer_id": ""}, 400, "producer_id must have"),
            ({"action": "pause", "producer": "a"}, 400, 'unknown key "producer"'),
            ({"action": "pause", "to_version": 1}, 400, "takes no to_version"),
            ({"action": "pause", "producer_id": "a" * 5000}, 413, "the limit is"),
            ({"action": "rollback"}, 400, "to_version is missing"),
            ({"action": "rollback", "to_version": -1}, 400, "to_version must be an integer"),
            ({"action": "rollback", "to_version": 10**9}, 404, "newest earlier snapshot"),
            ({"action": "delete_snapshot", "snapshot_version": 0}, 404, "no snapshot has"),
            ({"action": "set_rates"}, 400, "no rate is given"),
            ({"action": "set_rates", "clip": "1"}, 400, "clip must be a number"),
            ({"action": "set_rates", "clip": 1, "bias_rate": -1}, 400, "bias_rate is -1"),
            ({"action": "set_rates", "layer": 0, "clip": 1}, 400, "only an output_rate"),
            ({"action": "set_rates", "layer": 99, "clip": 1}, 400, "layer is 99"),
        ]
    ):
        response = send_admin_action(gateway, {"request_id": str(index)} | body)
        assert response.status_code == status_code, (body, response)
        assert message in response.body["error"]["message"]
    reused_id = {"action": "pause", "request_id": str(index)}
    assert send_admin_action(gateway, reused_id).status_code == 409
    assert "decimal integer" in get_error_output("rollback", "--to-version=-1", url=gateway.url)
    assert "producer_id" in get_error_output("training", "pause", producer="", url=gateway.url)
    assert fetch_effects() == expected

    gateway.train_batch(make_batch(1))
    cluster.run_client("rollback", to_version=snapshot["version"])
    assert gateway.get_model_state() == (digest, 100)
