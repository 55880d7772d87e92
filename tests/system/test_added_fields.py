"""`neurocut fields add` (docs/features.md#adding-a-field)."""

import csv
import io
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness.admin import send_admin_action
from harness.processes import wait_until
from harness.workload import PROBE_ROWS, make_batch
from neurocut import Client
from test_archive import AuditedCluster, round_to_float32, score_offline, write_rows


def extend_rows(rows):
    return [row | {"device": f"d{index % 3}", "age": index} for index, row in enumerate(rows)]


def make_extended_batch(sequence):
    batch = make_batch(sequence, producer_id="extended")
    return batch | {"transactions": extend_rows(batch["transactions"])}


def add_field(gateway, name, field_type="categorical"):
    action = {"action": "add_field", "field": name, "type": field_type}
    return send_admin_action(gateway, action | {"request_id": f"{name[:60]}-{field_type}"})


def add_fields(cluster):
    cluster.run_client("fields", "add", "device", categorical=True)
    cluster.run_client("fields", "add", "age", numeric=True)


EXTENDED_ROWS = extend_rows(PROBE_ROWS)


def test_a_field_survives_a_crash_a_rollback_an_export_and_a_replay(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, replicas=1, gateways=2)
    audited = AuditedCluster(cluster, tmp_path)
    audited.update_archive()
    audited.train_and_score()
    create = {"action": "create_snapshot", "request_id": "snapshot"}
    snapshot = send_admin_action(cluster.get_gateway(), create).body["action"]["snapshot_version"]
    is_stopped = threading.Event()

    def send_load():
        while not is_stopped.is_set():
            audited.train_and_score()

    with ThreadPoolExecutor() as executor:
        load = executor.submit(send_load)
        try:
            add_fields(cluster)
            for sequence in range(6):
                cluster.get_gateway(sequence % 2).train_batch(make_extended_batch(sequence))
        finally:
            is_stopped.set()
        load.result()

    replies = [cluster.get_gateway().score_rows(EXTENDED_ROWS)]
    assert replies[0]["logits"] != cluster.get_gateway().score_rows(PROBE_ROWS)["logits"]
    cluster.kill_all_processes()
    cluster.start()
    assert cluster.get_gateway(1).score_rows(EXTENDED_ROWS)["logits"] == replies[0]["logits"]
    assert cluster.get_gateway().train_batch(make_extended_batch(0))["duplicate"]
    audited.update_archive(snapshot_rows=1)

    cluster.run_client("rollback", to_version=snapshot)
    assert cluster.get_gateway().score_rows(PROBE_ROWS)["logits"] == audited.replies[0]["logits"]
    replies.append(cluster.get_gateway().score_rows(EXTENDED_ROWS))
    cluster.get_gateway().train_batch(make_extended_batch(6))
    replies.append(cluster.get_gateway().score_rows(EXTENDED_ROWS))
    audited.update_archive()
    audited.update_archive(check=True)
    for reply in audited.replies[0], audited.replies[-1]:
        audited.assert_reproduces(reply)
    extended_file = write_rows(tmp_path / "extended.jsonl", EXTENDED_ROWS)
    assert "contribution_age" not in score_offline(extended_file, audited.archive, snapshot)[0]
    for reply in replies:
        rows = score_offline(extended_file, audited.archive, reply["version"])
        assert round_to_float32(row["logit"] for row in rows) == round_to_float32(reply["logits"])
        assert "contribution_age" in rows[0]

    cluster.run_client("export", tmp_path / "export")
    successor = start_cluster(model=tmp_path / "export", servers=1)
    assert successor.get_gateway().score_rows(EXTENDED_ROWS)["logits"] == replies[-1]["logits"]
    add_fields(successor)
    for gateway in cluster.get_gateway(), successor.get_gateway():
        gateway.train_batch(make_extended_batch(7))
    assert successor.get_gateway().get_model_state() == cluster.get_gateway().get_model_state()


def test_a_field_survives_a_restart_of_all_machines(create_deployment):
    deployment = create_deployment()
    deployment.start()
    add_fields(deployment)
    deployment.get_gateway().train_batch(make_extended_batch(0))
    logits = deployment.get_gateway().score_rows(EXTENDED_ROWS)["logits"]
    for node in deployment.list_node_configs():
        deployment.stop_node(node["name"])
    deployment.start()
    for index in range(len(deployment.list_urls())):
        assert deployment.get_gateway(index).score_rows(EXTENDED_ROWS)["logits"] == logits


def test_a_field_survives_a_change_of_the_partitions(start_cluster):
    cluster = start_cluster(servers=1)
    add_fields(cluster)
    cluster.get_gateway().train_batch(make_extended_batch(0))
    logits = cluster.get_gateway().score_rows(EXTENDED_ROWS)["logits"]
    cluster.stop()
    cluster.start(servers=2, replicas=1)
    assert cluster.get_gateway().score_rows(EXTENDED_ROWS)["logits"] == logits


def test_only_a_new_name_changes_the_model_and_no_score_changes(start_cluster):
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(0))
    before = gateway.score_rows(PROBE_ROWS)["logits"], gateway.get_model_state()
    for _ in range(2):
        add_fields(cluster)
    assert add_field(gateway, "customer").status_code == 200
    refusals = {
        ("device", "numeric"): "type cannot change",
        ("amount", "categorical"): "type cannot change",
        ("Device", "categorical"): "letter case",
        ("x ", "numeric"): "no space",
        ("a\nb", "numeric"): "control character",
        ("x" * 65, "numeric"): "1 to 64 bytes",
        ("values", "numeric"): "raw inputs",
        ("x", "timestamp"): "categorical or numeric",
    }
    for arguments, cause in refusals.items():
        response = add_field(gateway, *arguments)
        assert response.status_code == 400
        assert cause in response.body["error"]["message"]
    for options in {}, {"categorical": True, "numeric": True}:
        assert cluster.run_client("fields", "add", "x", check=False, **options).returncode != 0
    added_fields = gateway.fetch_json("/v1/model")["added_fields"]
    assert [(field["name"], field["type"]) for field in added_fields] == [
        ("device", "categorical"),
        ("age", "numeric"),
    ]
    codes = [add_field(gateway, f"{index:064}"[::-1]).status_code for index in range(63)]
    assert codes == [200] * 62 + [413]
    assert (gateway.score_rows(PROBE_ROWS)["logits"], gateway.get_model_state()) == before
    assert gateway.train_batch(make_batch(0))["duplicate"]


def test_each_interface_of_another_gateway_has_the_field_at_once(start_cluster):
    cluster = start_cluster(servers=1, gateways=2)
    other = cluster.get_gateway(1)
    names = (f"field-{index}" for index in itertools.count())

    def add_next_field():
        name = next(names)
        assert other.send_request("/v1/score", {"transactions": [{name: 1}]}).body["error"] == {
            "code": "invalid_argument",
            "message": f'transactions[0]: unknown field "{name}"',
        }
        assert add_field(cluster.get_gateway(), name).status_code == 200
        return name

    other.score_rows([{add_next_field(): "a"}])
    other.score_rows([{add_next_field(): "a" * 500}] * 1000)  # Parsed on another thread.
    other.train_batch(make_batch(0, row_count=1) | {"transactions": [{add_next_field(): "a"}]})
    assert add_next_field() in other.fetch_json("/v1/model")["features"]["categorical"]
    name = add_next_field()
    inputs = other.fetch_json("/v2/models/fraud")["inputs"]
    assert name in [tensor["name"] for tensor in inputs]
    tensors = [
        {"name": name, "datatype": "BYTES", "shape": [1], "data": ["1"]}
        for name in [add_next_field(), *(tensor["name"] for tensor in inputs)]
    ]
    other.fetch_json("/v2/models/fraud/infer", {"inputs": tensors})
    with Client(other.url) as client:
        client.score_rows([{"customer": np.float32(0.1)}])
        name = add_next_field()
        reply = client.score_rows([{name: np.float32(0.1)}, {name: "0.1"}])
        assert reply.scores[0] == reply.scores[1]

    name = add_next_field()
    assert f'absent_values_total{{field="{name}",operation="train"}} 1\n' in (
        other.send_request("/metrics").text
    )

    def read_absent_counts():
        fields = cluster.get_gateway().get_status()["fields"]
        counts = fields["train"]["recent"]
        return counts["rows"] and dict(zip(fields["names"], counts["absent"], strict=True))

    counts = wait_until(read_absent_counts, "the status counts the batch")
    assert [name for name, count in counts.items() if count != 1] == ["field-2"]
    assert name in counts


def test_a_gateway_without_a_majority_does_not_call_a_field_unknown(start_cluster):
    cluster = start_cluster(servers=1, gateways=2)
    add_field(cluster.get_gateway(), "device")
    other, request = cluster.get_gateway(1), {"transactions": [{"device": "a"}]}
    with cluster.pause_node("controller-0"), cluster.pause_node("controller-1"):
        assert other.send_request("/v1/score", request).status_code == 503
        assert other.send_request("/v2/models/fraud").status_code == 503
        assert not other.fetch_json("/v1/model")["fields_current"]
    other.fetch_json("/v1/score", request)


@pytest.mark.parametrize("is_exported", [False, True])
def test_train_learns_each_row_once_across_an_addition(start_cluster, tmp_path, is_exported):
    rows = [
        row | {"id": index, "fraud": int(index % 7 == 0)} for index, row in enumerate(EXTENDED_ROWS)
    ]
    cluster = start_cluster(servers=1)
    first_file = write_rows(tmp_path / "first.jsonl", rows[:20])
    cluster.run_client("train", first_file, label="fraud", id_column="id")
    add_fields(cluster)
    second_file = write_rows(tmp_path / "second.jsonl", rows[10:30])
    assert "Applied 10 rows" in cluster.run_client("train", second_file, label="fraud").stdout
    if is_exported:
        cluster.run_client("export", tmp_path / "export")
        cluster = start_cluster(model=tmp_path / "export", servers=1)
    add_field(cluster.get_gateway(), "later")
    third_file = write_rows(tmp_path / "third.jsonl", rows[::-1])
    for path, row_count in (first_file, 0), (second_file, 0), (third_file, 10):
        result = cluster.run_client("train", path, label="fraud")
        assert f"Applied {row_count} rows" in result.stdout
        assert "Leaving out" not in result.stderr
    assert cluster.get_gateway().get_status()["applied_rows"] == len(rows)
    scored = csv.DictReader(io.StringIO(cluster.run_client("score", third_file).stdout))
    expected = cluster.get_gateway().score_rows(EXTENDED_ROWS[::-1])["scores"]
    assert round_to_float32(row["score"] for row in scored) == round_to_float32(expected)


def test_verify_accepts_generated_rows_from_before_and_after_an_addition(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.run_bench(duration=1)
    add_fields(cluster)
    cluster.run_bench(duration=1)
    assert cluster.verify_histories().returncode == 0


def test_name_of_the_label_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    path = tmp_path / "rows.csv"
    path.write_text("customer,amount,fraud\nc1,5,0\nc2,7,1\n")
    cluster.run_client("train", path, label="fraud")
    for name in "fraud", "Fraud":
        response = add_field(cluster.get_gateway(), name)
        assert response.status_code == 400
        assert "the label column" in response.text
    assert add_field(cluster.get_gateway(), "device").status_code == 200


def test_train_ignores_an_added_field_with_the_name_of_its_label(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    cluster.run_client("fields", "add", "fraud", categorical=True)
    path = tmp_path / "rows.csv"
    path.write_text("customer,amount,fraud\n" + "c1,5,0\nc1,5,1\n" * 500)
    cluster.run_client("train", path, label="fraud")
    gateway = cluster.get_gateway()
    version = gateway.fetch_json("/v1/producers/any")["version"]
    rows = [{"customer": "c1", "amount": 5, "fraud": text} for text in "01"]
    scores = gateway.score_rows(rows, min_version=version)["scores"]
    assert scores[0] == pytest.approx(scores[1], abs=0.05)


def test_label_with_the_name_of_an_added_field_may_be_renamed(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    for name in "fraud", "device":
        cluster.run_client("fields", "add", name, categorical=True)
    for label, row_count in ("fraud", 20), ("is_fraud", 30):
        lines = [f"{index},c1,5,d{index},{index % 2}\n" for index in range(row_count)]
        path = tmp_path / f"{label}.csv"
        path.write_text(f"id,customer,amount,device,{label}\n" + "".join(lines))
        cluster.run_client("train", path, label=label, id_column="id")
    assert cluster.get_gateway().get_model_state()[1] == 30


def test_added_category_accepts_a_version_number(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    cluster.run_client("fields", "add", "app_version", categorical=True)
    path = tmp_path / "rows.csv"
    path.write_text("customer,amount,app_version,fraud\n" + "c1,5,2.1,0\nc1,5,2.10,1\n" * 500)
    cluster.run_client("train", path, label="fraud")
    gateway = cluster.get_gateway()
    version = gateway.fetch_json("/v1/producers/any")["version"]
    rows = [{"customer": "c1", "amount": 5, "app_version": text} for text in ("2.1", "2.10")]
    scores = gateway.score_rows(rows, min_version=version)["scores"]
    assert scores[0] < scores[1]
