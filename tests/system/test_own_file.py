"""From a user's CSV file to scores, with no model file written by hand."""

import csv
import random

from harness.processes import run_neurocut


def test_a_drafted_model_learns_from_the_file(start_cluster, tmp_path):
    generator = random.Random(1)
    lines = ["Row ID;Shop;Amount;Refunded;Fraud"]
    for index in range(2000):
        shop = generator.randrange(8)
        label = "yes" if generator.random() < (0.8 if shop == 0 else 0.05) else "no"
        lines.append(f"{index};s{shop};{generator.randrange(500)},5;{label};{label}")
    data_file, model_file = tmp_path / "payments.csv", tmp_path / "model.toml"
    data_file.write_text("\r\n".join(lines), encoding="utf-8-sig")
    file_options = {"label": "fraud", "positive": "yes", "decimal_comma": True}

    draft = run_neurocut("draft", data_file, **file_options)
    assert 'leaving out "Row ID"' in draft.stderr
    assert 'leaving out "Refunded"' in draft.stderr
    model_file.write_text(draft.stdout)
    cluster = start_cluster(model=model_file, servers=1)
    cluster.run_client("train", data_file, **file_options)

    output = cluster.run_client("score", data_file, decimal_comma=True).stdout
    for line, row in zip(lines[1:], csv.DictReader(output.splitlines()), strict=True):
        assert (float(row["score"]) > 0.35) == (";s0;" in line), line
    report = run_neurocut("inspect", model_file, sample=data_file, decimal_comma=True).stdout
    assert "Sample:      1000 rows" in report
    assert "Estimate for" in report
