"""`neurocut train` recognizes the files that each release trained (store_trained_files.py)."""

import json
import re
import tarfile
from datetime import UTC, datetime
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.duplicator import Duplicator, RequestHandler
from harness.gateway import Response
from harness.processes import run_neurocut
from harness.tables import (
    NewRowsRefusedError,
    NewRowsSkippedError,
    RowsLearnedTwiceError,
    check_row_count,
    invert_labels,
    make_table,
    write_table,
)
from harness.workload import PAYMENT_MODEL
from test_changed_fields import export_edited_model
from test_train_once import Trainer

STORED_DIRECTORY = Path(__file__).parent / "stored/files"


@pytest.fixture(params=["69dee94", "d6211c7"])
def release(request):
    return request.param


@pytest.fixture
def cluster(release, tmp_path, manage_cluster):
    with tarfile.open(STORED_DIRECTORY / f"{release}.tar.xz") as archive:
        archive.extractall(tmp_path)
    cluster = manage_cluster(Cluster(tmp_path / "data"))
    cluster.start()
    return cluster


@pytest.fixture
def tables(cluster, tmp_path):
    return json.loads((tmp_path / "tables.json").read_text())


@pytest.fixture
def train_rows(cluster, tmp_path):
    def run_train(rows, suffix=".csv", delimiter=",", **options):
        """Returns the exit code and the number of rows that the run applied."""
        gateway = cluster.get_gateway()
        initial_row_count = gateway.get_status()["applied_rows"]
        path = write_table(tmp_path / f"rows{suffix}", rows, delimiter)
        result = cluster.run_client("train", path, label="fraud", check=False, **options)
        print(result.stderr)
        return result.returncode, gateway.get_status()["applied_rows"] - initial_row_count

    return run_train


def append_rows(rows, row_count):
    return rows + [row | {"time": "2025-01-01"} for row in make_table(rows[0]["id"], row_count)]


def test_files_are_skipped_completed_and_extended(release, cluster, tables, train_rows):
    for name in "plain", "grown":
        assert train_rows(tables[name]) == (0, 0)
        assert train_rows(append_rows(tables[name], 50)) == (0, 50)
        assert train_rows(append_rows(tables[name], 70)) == (0, 20)
    assert train_rows(tables["comma"], delimiter=";", decimal_comma=True) == (0, 0)
    # The first release stored nothing about the content of a named producer.
    assert train_rows(tables["named"], producer_id="monday") == (int(release == "69dee94"), 0)
    assert train_rows(append_rows(tables["interrupted"], 10))[0] == 0
    row_count = sum(map(len, tables.values())) + 2 * 70 + 10
    assert cluster.get_gateway().get_status()["applied_rows"] == row_count


def test_files_are_recognized_as_json_lines(tables, train_rows):
    def convert_time(text):
        return 1000 * int(datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp())

    for name in "plain", "grown":
        rows = [row | {"time": convert_time(row["time"])} for row in tables[name]]
        assert train_rows(rows, ".jsonl") == (0, 0)
        assert train_rows(append_rows(rows, 50), ".jsonl") == (0, 50)
        assert train_rows(append_rows(tables[name], 50)) == (0, 0)


def test_a_file_with_the_same_first_row_does_not_hide_a_trained_file(tables, train_rows):
    train_rows(tables["plain"][:1])
    assert train_rows(append_rows(tables["plain"], 200)) == (0, 200)


@pytest.mark.parametrize("release", ["d6211c7"])
def test_an_edited_file_is_refused(cluster, tables, train_rows, tmp_path):
    """The first release's producer ids do not show that two files start alike."""
    for name in "plain", "grown":
        assert train_rows(tables[name][:-1]) == (1, 0)
        assert train_rows(tables[name][:50] + tables[name][51:]) == (1, 0)
    # Nothing would check these rows without the id.
    path = write_table(tmp_path / "named.csv", tables["named"][1:])
    error = cluster.run_client(
        "train", path, label="fraud", producer_id="monday", check=False
    ).stderr
    assert "up to the first 300 rows; train any others as a separate file" in error


@pytest.mark.parametrize("release", ["d6211c7-resized"])
def test_rows_that_were_rolled_back_before_a_resize_are_not_skipped(tables, train_rows, capsys):
    for rows in tables["plain"], append_rows(tables["plain"], 50):
        assert train_rows(rows) == (1, 0)
        assert "--assume-no-rollback" in capsys.readouterr().out
    assert train_rows(tables["plain"], producer_id="again") == (0, 300)


@pytest.mark.parametrize("release", ["d6211c7-resized"])
def test_the_advice_for_an_unrecorded_rollback_learns_each_row_once(tables, train_rows, capsys):
    rows = tables["plain"]
    assert train_rows(rows) == (1, 0)
    assert 'Start the id with "remainder:"' in capsys.readouterr().out
    assert train_rows(rows[200:]) == (0, 100)
    assert train_rows(rows, producer_id="remainder:1") == (1, 0)
    assert train_rows(rows[:200], producer_id="remainder:2") == (0, 200)


@pytest.mark.parametrize("release", ["d6211c7-resized"])
def test_a_growing_file_needs_assume_no_rollback_once(tables, train_rows):
    assert train_rows(append_rows(tables["grown"], 50), assume_no_rollback=True) == (0, 50)
    assert train_rows(append_rows(tables["grown"], 70)) == (0, 20)


@pytest.mark.xfail(strict=True, raises=RowsLearnedTwiceError, reason="no release stored row keys")
def test_a_window_over_a_stored_file_is_not_learned_again(tables, train_rows):
    check_row_count(train_rows(append_rows(tables["plain"], 50)[100:])[1], 50)


@pytest.mark.parametrize("release", ["d6211c7"])
def test_the_advice_for_an_edited_run_does_not_call_later_runs_new(cluster, tables, tmp_path):
    """The runs of this file ended after 100, 250 and 300 rows."""
    for row_index, first_uncertain_line in (50, 102), (100, 252), (101, 252):
        path = write_table(tmp_path / "grown.csv", invert_labels(tables["grown"], [row_index]))
        result = cluster.run_client("train", path, label="fraud", check=False)
        assert result.returncode == 1
        assert "as a separate file" not in result.stderr
        assert f"those of lines {first_uncertain_line} to 301 that" in result.stderr


@pytest.mark.xfail(strict=True, raises=RowsLearnedTwiceError, reason="its id depends on that row")
@pytest.mark.parametrize("release", ["d6211c7"])
def test_a_later_run_without_its_first_row_is_not_learned_again(tables, train_rows):
    check_row_count(train_rows(tables["grown"][:100] + tables["grown"][101:])[1], 0)


@pytest.mark.xfail(strict=True, raises=NewRowsRefusedError, reason="it may be an edited copy")
@pytest.mark.parametrize("release", ["d6211c7"])
def test_a_new_file_with_the_first_row_of_a_stored_file_is_applied(tables, train_rows, capsys):
    rows = append_rows([tables["plain"][0] | {"id": "new"}], 299)
    if train_rows(rows) == (1, 0):
        assert "If the files are unrelated, give a new --producer-id" in capsys.readouterr().out
        assert train_rows(rows, producer_id="new") == (0, 300)
        raise NewRowsRefusedError


@pytest.mark.xfail(strict=True, raises=NewRowsSkippedError, reason="no release stored the ids")
def test_new_events_with_the_fields_of_a_stored_file_are_not_skipped(tables, train_rows, capsys):
    if train_rows([row | {"id": f"new-{row['id']}"} for row in tables["plain"]]) == (0, 0):
        assert "did not record other columns" in capsys.readouterr().out
        raise NewRowsSkippedError


def test_the_advice_for_an_edited_file_does_not_call_the_first_run_new(tables, train_rows, capsys):
    assert train_rows(append_rows(tables["plain"], 50)) == (0, 50)
    rows = append_rows(tables["plain"], 70)
    for row_index in 0, 100:
        assert train_rows(invert_labels(rows, [row_index])) == (1, 0)
        error = capsys.readouterr().out
        assert set(re.findall(r"train lines? ([\d, to]+) as a", error)) <= {"352 to 371"}
        assert "lines 352 to 371" in error
    # Only the row keys of the appended rows match this copy.
    rows = sorted(append_rows(tables["plain"], 400), key=lambda row: row["amount"])
    assert train_rows(rows) == (1, 0)
    assert "train line" not in capsys.readouterr().out
    # A window that starts within the appended rows has none of the first run.
    assert train_rows(append_rows(tables["plain"], 70)[320:]) == (1, 0)
    assert "train lines 32 to 51 as a separate file." in capsys.readouterr().out


@pytest.mark.parametrize("release", ["69dee94"])
@pytest.mark.parametrize(
    "edit",
    [
        ("[defaults]\nversion = 1", "[defaults]\nversion = 3"),
        pytest.param(
            ('"customer"', '"customer", "country"'),
            marks=pytest.mark.xfail(
                strict=True, raises=RowsLearnedTwiceError, reason="its id hashes the old fields"
            ),
        ),
    ],
)
def test_a_stored_file_is_learned_once_after_an_edit_of_the_export(
    cluster, tables, start_cluster, tmp_path, edit
):
    model = export_edited_model(cluster, tmp_path / "export", *edit)
    trainer = Trainer(start_cluster(model=model, servers=1), tmp_path)
    expected_row_count = trainer.count_applied_rows() + 50
    result = trainer.train_rows(
        [row | {"country": "KE"} for row in append_rows(tables["plain"], 50)], check=False
    )
    check_row_count(trainer.count_applied_rows(), expected_row_count)
    assert trainer.count_applied_rows() == expected_row_count, result.stderr


@pytest.mark.parametrize(
    "producer",
    [
        {"producer_id": "file-2d5896a9ee333917fadb18e698c7a27b"},
        {
            "producer_id": "file-0e0d9856c16bdda6f8d7bbd22f6e5729",
            "producer_metadata": "00000000000000026ee8d8049c59b732",
            "only_if_first": True,
        },
    ],
    ids=["69dee94", "d6211c7"],
)
def test_a_column_that_the_releases_did_not_match_hides_no_file(start_cluster, tmp_path, producer):
    """`producer` is what each release stored for this file."""
    model = tmp_path / "country.toml"
    model.write_text("defaults.version = 1\n" + PAYMENT_MODEL.replace("terminal", "país"))
    trainer = Trainer(start_cluster(model=model, servers=1), tmp_path)
    rows = [{"customer": "c1", "amount": 1}, {"customer": "c2", "amount": 2}]
    batch = producer | {"sequence": 0, "transactions": rows, "labels": [0, 1]}
    trainer.cluster.get_gateway().train_batch(batch)
    trainer.path.write_text("CUSTOMER,PAÍS,AMOUNT,FRAUD\nc1,KE,1,0\nc2,UG,2,1\nc3,TZ,3,0\n")
    for _ in range(2):
        trainer.train_file(trainer.path)
        assert trainer.count_applied_rows() == 3


@pytest.mark.parametrize(
    ("id_hash", "content_hash", "milliseconds"),
    [
        pytest.param(
            "2671ff88f9b88a7d0fa38d8a6fc78d25", "65b1195a3f4d7fe7", 10, id=".010000+00:00"
        ),
        pytest.param(
            "5cfd150b5ec8a29a9f0411aa3bc8c959", "6e055015c7866332", 10, id="08:00:01.010000"
        ),
        pytest.param(
            "e1549af0e822b27ce8363c9f140d69c1", "acc18ea45b7e746b", 10, id="T08:00:01.010000+00:00"
        ),
        pytest.param(
            "ca4cceb90b4e85afbca49aa41e469703", "611836c920748968", 10, id="T08:00:01.010+00:00"
        ),
        pytest.param(
            "9816afb9a7e98ed96a226c900ef01aa2", "502e94e61bdeb38b", 10, id="08:00:01.01+00"
        ),
        pytest.param("0b47b2c4fcb1eb20752ac163e9d15c45", "0294c817d0c923b1", 0, id="+00:00"),
        pytest.param("0dc4b502311d2d07a7746a05b7904804", "692dedb68e641389", 0, id="time and date"),
        pytest.param(
            "4ec1cb66358768848829c71a6c95192d",
            "31b79beafc2f2d7e",
            0,
            id="+03:00",
            marks=pytest.mark.xfail(
                strict=True, raises=RowsLearnedTwiceError, reason="the copy lacks the offset"
            ),
        ),
    ],
)
def test_a_json_copy_is_found_in_the_time_spellings_of_pandas(
    start_cluster, tmp_path, id_hash, content_hash, milliseconds
):
    """d6211c7 stored the hashes for CSV files of this row."""
    model = tmp_path / "timed.toml"
    model.write_text(
        PAYMENT_MODEL.replace("[network]", 'timestamps = ["time", "opened"]\n[network]')
    )
    trainer = Trainer(start_cluster(model=model, servers=1), tmp_path)
    row = {"time": 1_711_958_401_000 + milliseconds, "opened": 1_672_531_200_000}
    batch = {"producer_id": f"file-{id_hash}", "sequence": 0, "transactions": [row], "labels": [0]}
    batch |= {"producer_metadata": f"{1:016x}{content_hash}", "only_if_first": True}
    trainer.cluster.get_gateway().train_batch(batch)
    trainer.train_file(write_table(tmp_path / "rows.jsonl", [row | {"fraud": 0}]))
    check_row_count(trainer.count_applied_rows(), 1)


class UnknownVersionHandler(RequestHandler):
    """Reports d6211c7's parts as after an upgrade with an old rollback and expired batch hashes."""

    def do_GET(self):  # noqa: N802
        response = self.server.gateways[0].send_request(self.path)
        if (
            self.path.startswith("/v1/producers/file")
            and len(response.body.get("metadata", "")) == 32
        ):
            response = Response(200, json.dumps(response.body | {"rolled_back": "unknown"}))
        self.write_response(response)

    def do_POST(self):  # noqa: N802
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.write_response(self.server.gateways[0].send_request(self.path, body))


@pytest.mark.parametrize("release", ["d6211c7"])
def test_assume_no_rollback_covers_unknown_versions(cluster, tables, tmp_path):
    trainer = Trainer(cluster, tmp_path)
    initial_row_count = trainer.count_applied_rows()
    snapshot_version = trainer.create_snapshot()
    with Duplicator(cluster) as proxy:
        proxy.RequestHandlerClass = UnknownVersionHandler

        def train_grown_file(row_count, **options):
            path = write_table(trainer.path, append_rows(tables["grown"], row_count))
            return run_neurocut("train", path, label="fraud", url=proxy.url, **options)

        assert "--assume-no-rollback" in train_grown_file(50, check=False).stderr
        train_grown_file(50, assume_no_rollback=True)
        train_grown_file(70)
        assert trainer.count_applied_rows() == initial_row_count + 70
        cluster.run_client("rollback", to_version=snapshot_version)
        result = train_grown_file(70, assume_no_rollback=True, check=False)
        assert "a rollback may have undone some of lines 2 to" in result.stderr
