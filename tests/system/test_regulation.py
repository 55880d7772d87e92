"""Training on rows with few inputs does not make complete rows costly."""

import random
import re
import tomllib

from harness.processes import get_error_output, run_neurocut

# max_visits_per_row is about three times the visits of a complete row at target_active.
MODEL = f"""
[features]
categorical = {[f"f{index}" for index in range(48)]}

[network]
neurons = 50_000
fan_out = 40
dense_neurons = 0
input_weight_deviation = 0.3
max_visits_per_row = 12_000

[training.hidden]
target_active = 24
"""


def make_rows(seed, field_count, row_count, value_count=1000):
    generator = random.Random(seed)
    return [
        {f"f{index}": generator.randrange(value_count) for index in range(field_count)}
        for _ in range(row_count)
    ]


def train_partial_rows(gateway, producer_id, batch_count=16, value_count=1000):
    responses = []
    for sequence in range(batch_count):
        rows = make_rows(sequence, 1, 2000, value_count)
        labels = [int(row["f0"] < 30) for row in rows]
        batch = {"producer_id": producer_id, "sequence": sequence}
        batch |= {"transactions": rows, "labels": labels}
        responses.append(gateway.send_until_decided("/v1/train", batch))
    return responses


def send_complete_rows(gateway):
    """Returns the status codes of a score request and of a training request."""
    request = {"transactions": make_rows("complete", 48, 20)}
    batch = request | {"producer_id": "complete", "sequence": 0, "labels": [0] * 20}
    return [
        gateway.send_until_decided("/v1/score", request).status_code,
        gateway.send_until_decided("/v1/train", batch).status_code,
    ]


def set_inputs_per_row(model_file, input_count):
    text = re.sub(
        r"inputs_per_row = \d+", f"inputs_per_row = {input_count}", model_file.read_text()
    )
    model_file.write_text(text.replace("settings_checksum", "# settings_checksum"))


def test_partial_rows_do_not_push_complete_rows_over_the_work_limit(start_cluster, tmp_path):
    (tmp_path / "model.toml").write_text(MODEL)
    gateway = start_cluster(model=tmp_path / "model.toml", servers=2, replicas=1).get_gateway()
    assert {response.status_code for response in train_partial_rows(gateway, "old-file")} == {200}
    assert send_complete_rows(gateway) == [200, 200]


def test_collapsed_model_recovers_with_the_right_inputs_per_row(start_cluster, tmp_path):
    (tmp_path / "model.toml").write_text("defaults.version = 1\n" + MODEL)
    cluster = start_cluster(model=tmp_path / "model.toml", servers=1)
    cluster.run_client("export", tmp_path / "initial")
    cluster.stop()
    # Every row then counts as complete, as it did in arithmetic versions 1 and 2.
    set_inputs_per_row(tmp_path / "initial/model.toml", 1)
    cluster = start_cluster(model=tmp_path / "initial", servers=1)
    train_partial_rows(cluster.get_gateway(), "old-file")
    collapsed_state = cluster.get_gateway().get_model_state()
    assert send_complete_rows(cluster.get_gateway()) == [413, 413]
    export = tmp_path / "export"
    cluster.run_client("export", export)
    cluster.stop()
    model_file = export / "model.toml"

    # With the setting alone the parameters stay, and the rows under the work limit repair them.
    set_inputs_per_row(model_file, 48)
    cluster = start_cluster(model=export, servers=1)
    assert send_complete_rows(cluster.get_gateway()) == [413, 413]
    # A few of the 1,000 values exceed the limit by themselves, which rejects their whole batch.
    assert train_partial_rows(cluster.get_gateway(), "outage", batch_count=1)[0].status_code == 413
    assert cluster.get_gateway().get_model_state() == collapsed_state
    # All of these rows are positive, so the derived limits refuse them until they are lifted.
    [refusal] = train_partial_rows(cluster.get_gateway(), "outage", batch_count=1, value_count=20)
    assert refusal.status_code == 409
    cluster.run_client("guards", "set", max_positive_run=0, feed_burst_rows=0)
    train_partial_rows(cluster.get_gateway(), "outage", value_count=20)
    assert send_complete_rows(cluster.get_gateway()) == [200, 200]
    cluster.stop()
    assert "pass an export" in get_error_output("calibrate", cluster.directory / "cluster/model")

    # Calibration needs no accepted row.
    run_neurocut("calibrate", export)
    settings = tomllib.loads(model_file.read_text())
    assert not settings["features"]["canonical_categories"]
    gateway = start_cluster(model=export, servers=1).get_gateway()
    assert send_complete_rows(gateway) == [200, 200]
    assert train_partial_rows(gateway, "old-file", batch_count=1)[0].body["duplicate"]
    assert gateway.get_status()["applied_rows"] == collapsed_state[1] + 20
