"""Regulation holds the activity whatever the scale of a layer's sums."""

import json
import random
import re

import pytest
from harness.processes import run_neurocut

FIELDS = ["f0", "f1", "f2", "f3"]
TARGET_ACTIVE = 64
SMALL_WEIGHT_MODEL = f"""
[features]
categorical = {FIELDS}

[network]
neurons = 20_000
input_weight_deviation = 0.1
hidden_weight_deviation = 0.1

[training.hidden]
target_active = {TARGET_ACTIVE}
"""


def generate_rows(generator, row_count):
    return [{field: int(5000 ** generator.random()) for field in FIELDS} for _ in range(row_count)]


def measure_activities(cluster, export_directory, sample_path):
    """Returns each sparse layer's mean activity. The status would average over a time window."""
    cluster.run_client("export", export_directory)
    output = run_neurocut("inspect", export_directory, sample=sample_path).stdout
    pattern = rf"^ +\d+ +\d+ +([\d.]+) +{TARGET_ACTIVE}$"
    return [float(activity) for activity in re.findall(pattern, output, re.MULTILINE)]


@pytest.mark.parametrize("batch_size", [200, 2000])
def test_regulation_holds_the_activity_with_small_weights(start_cluster, tmp_path, batch_size):
    generator = random.Random(1)
    sample_path = tmp_path / "sample.jsonl"
    sample_path.write_text("".join(f"{json.dumps(row)}\n" for row in generate_rows(generator, 200)))
    (tmp_path / "model.toml").write_text(SMALL_WEIGHT_MODEL)
    cluster = start_cluster(model=tmp_path / "model.toml", servers=1)
    batch_count = 24_000 // batch_size
    activities = []
    for sequence in range(batch_count):
        rows = generate_rows(generator, batch_size)
        labels = [int(generator.random() < (0.5 if row["f0"] % 7 == 0 else 0.02)) for row in rows]
        batch = {"producer_id": "ledger", "sequence": sequence}
        cluster.get_gateway().train_batch(batch | {"transactions": rows, "labels": labels})
        if sequence >= batch_count - 2:  # Both phases of an oscillation.
            activities += measure_activities(cluster, tmp_path / str(sequence), sample_path)
    assert TARGET_ACTIVE / 2 < min(activities) <= max(activities) <= 2 * TARGET_ACTIVE
