"""A file command never drops, shifts or relabels a row silently."""

import csv
import io
import json
import random
import statistics

import pytest


@pytest.fixture
def run_on_file(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)

    def run_command(command, text, *arguments, **options):
        path = tmp_path / "rows"
        path.write_text(text)
        return cluster.run_client(command, *arguments, path, **options)

    return run_command


def parse_csv(result):
    return list(csv.DictReader(io.StringIO(result.stdout)))


def test_score_prints_one_record_for_each_row_with_its_ids(run_on_file):
    records = parse_csv(run_on_file("score", "customer,amount\nc1,10\n,\nc3,30\n"))
    for record, row in zip(records, ["c1,10", ",", "c3,30"], strict=True):
        (expected,) = parse_csv(run_on_file("score", f"customer,amount\n{row}\n"))
        assert record["score"] == expected["score"]
    assert len({record["score"] for record in records}) == 3

    ids = ["007", "", "1.50", "NA", 'a,"b"\nc', " d ", "-5", *map(str, range(3000)), "=1+1"]
    rows = [{"id": row_id, "customer": f"c{index}"} for index, row_id in enumerate(ids)]
    table = io.StringIO()
    writer = csv.DictWriter(table, ["customer", "id"], quoting=csv.QUOTE_ALL)
    writer.writeheader()
    writer.writerows(rows)
    for text in table.getvalue(), "\n".join(map(json.dumps, rows)):
        arguments = "score", text, "--id-column", "id", "--id-column", "customer"
        records = parse_csv(run_on_file(*arguments, verbatim_ids=True))
        assert [{key: record[key] for key in rows[0]} for record in records] == rows
        records = parse_csv(run_on_file(*arguments))
        assert [record["id"] for record in records] == [*ids[:-1], "'=1+1"]
        result = run_on_file("score", text, id_column="key", check=False)
        assert (result.returncode, result.stdout) == (1, "")
        assert 'the id column "key" is missing' in result.stderr


def test_train_counts_labels_and_applies_nothing_for_a_stray_one(run_on_file):
    text = "customer,y\nc1,ok\nc2,fraud\nc3,ok\nc4,"
    options = {"label": "y", "positive": "fraud"}
    initial_score = parse_csv(run_on_file("score", text))[0]["score"]
    for label in "nan", "None", "<NA>", "pending", "fra":
        result = run_on_file("train", text + label, check=False, **options)
        assert result.returncode == 1
        assert "line 5" in result.stderr
    assert parse_csv(run_on_file("score", text))[0]["score"] == initial_score
    result = run_on_file("train", text + "void", "--negative=ok", "--negative", "void", **options)
    assert '1 "fraud" (positive), 2 "ok" (negative), 1 "void" (negative)' in result.stderr


def test_renamed_keys_are_an_error(run_on_file):
    text = 3 * '{"customer":"c","amount":1,"y":0}\n' + 3 * '{"client":"c","total":1,"y":1}\n'
    for command, options in ("score", {}), ("train", {"label": "y"}):
        result = run_on_file(command, text, check=False, **options)
        assert result.returncode == 1
        assert "line 4" in result.stderr


def test_a_file_sorted_by_label_is_refused_or_shuffled(run_on_file):
    generator = random.Random(1)
    text = "customer,amount,y\n" + "".join(
        f"c{generator.randrange(50)},{generator.randrange(500)},{int(index >= 4750)}\n"
        for index in range(5000)
    )
    result = run_on_file("train", text, label="y", check=False)
    assert result.returncode == 1
    assert "lines 4752 to 5001" in result.stderr

    assert "Applied 5000 rows" in run_on_file("train", text, label="y", shuffle=True).stdout
    assert "Applied 0 rows" in run_on_file("train", text, label="y", shuffle=True).stdout
    scores = [float(record["score"]) for record in parse_csv(run_on_file("score", text))]
    assert 0.05 / 2 < statistics.mean(scores) < 0.05 * 2
    other_text = text.replace("\nc", "\nd")
    options = {"label": "y", "keep_order": True, "assume": "new"}
    # The cluster has now learned that positive rows are rare, and so limits their runs.
    assert "--assume complete" in run_on_file("train", other_text, check=False, **options).stderr
    result = run_on_file("train", other_text, "--assume=complete", **options)
    assert "Applied 5000" in result.stdout


def test_a_filter_line_that_names_a_field_is_no_header(run_on_file):
    text = "customer,amount,y\nc1,10,0\nc2,NaN,1\n"
    assert "Applied 2 rows" in run_on_file("train", "Customer,All\n" + text, label="y").stdout
    records = parse_csv(run_on_file("score", "Customer,All\n" + text, id_column="customer"))
    assert [record["customer"] for record in records] == ["c1", "c2"]


def test_one_file_gives_one_digest(start_cluster, tmp_path):
    generator = random.Random(1)
    path = tmp_path / "rows.csv"
    lines = [f"c{index % 97},{index},{generator.getrandbits(1)}\n" for index in range(3000)]
    path.write_text("customer,amount,fraud\n" + "".join(lines))
    model_states = []
    # The last run sends nothing ahead, so that its timing differs.
    for options in {"step_rows": 300}, {"step_rows": 300}, {"max_rows_in_flight": 300}:
        cluster = start_cluster(servers=1)
        cluster.run_client("train", path, label="fraud", **options)
        model_states.append(cluster.get_gateway().get_model_state())
    assert model_states[0] == model_states[1] == model_states[2]


def test_rows_that_are_sent_ahead_do_not_enlarge_a_step(start_cluster, tmp_path):
    path = tmp_path / "rows.csv"
    lines = [f"c{index % 7},{index},{int(index % 3 == 0)}\n" for index in range(200)]
    path.write_text("customer,amount,fraud\n" + "".join(lines))
    model_states = []
    for options in {"step_rows": 10}, {"max_rows_in_flight": 10}:
        cluster = start_cluster(servers=1)
        cluster.run_client("train", path, label="fraud", **options)
        model_states.append(cluster.get_gateway().get_model_state())
    assert model_states[0] == model_states[1]
