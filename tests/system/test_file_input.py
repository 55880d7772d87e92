"""`neurocut train` and `neurocut score` read exactly the rows that the caller gave."""

import json
import os
import select
import socket
import subprocess

import pytest
from harness.processes import TIMEOUT_SECONDS, build_command


def format_json_lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


def list_scores(output):
    return [line.split(",")[0] for line in output.splitlines()[1:]]


def test_standard_input_is_read_from_its_offset_and_from_a_socket(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    rows = [{"customer": f"c{index}", "amount": index} for index in range(30)]
    path = tmp_path / "rows.jsonl"
    path.write_text(format_json_lines(rows))
    expected_scores = list_scores(cluster.run_client("score", path).stdout)
    command = build_command("score", "-", url=cluster.list_urls()[0])

    with path.open("rb", buffering=0) as file:
        file.seek(len(format_json_lines(rows[:20])))
        output = subprocess.check_output(command, stdin=file, text=True, timeout=TIMEOUT_SECONDS)
    assert list_scores(output) == expected_scores[20:]

    writer, reader = socket.socketpair()
    os.set_blocking(reader.fileno(), False)
    with reader, subprocess.Popen(command, stdin=reader, stdout=subprocess.PIPE) as process:
        with writer:
            # This exceeds the socket's buffer, so the command has to wait for more input.
            writer.settimeout(TIMEOUT_SECONDS)
            reader.close()
            writer.sendall(path.read_bytes().replace(b"{", b"{" + 100_000 * b" "))
        assert list_scores(process.communicate()[0].decode()) == expected_scores


@pytest.mark.parametrize(
    ("header", "line", "row_count"), [("", '{"amount": 1}\n', 1), ("amount\n", "1\n", 19)]
)
def test_scores_are_printed_while_a_pipe_stays_open(start_cluster, header, line, row_count):
    command = build_command("score", "-", url=start_cluster(servers=1).list_urls()[0])
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as process:
        # The first write ends within a line.
        for text, line_count in (
            (header + row_count * line + line[:1], 1 + row_count),
            (line[1:], 1),
        ):
            process.stdin.write(text.encode())
            assert select.select([process.stdout], [], [], TIMEOUT_SECONDS)[0]
            assert process.stdout.read(4096).count(b"\n") == line_count
    assert process.returncode == 0


def test_an_id_with_a_decimal_comma_is_the_same_category(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    path = tmp_path / "rows.csv"
    path.write_text("customer;amount\n12,50;2\n")
    result = cluster.run_client("score", path, decimal_comma=True, check=False)
    assert (result.returncode, "features.decimal" in result.stderr) == (1, True)
    path.write_text("customer;amount\n1007,0;1,5\n1007;1,5\n12,5;2\n12.5;2\na,b;2\na.b;2\n")
    scores = list_scores(cluster.run_client("score", path, decimal_comma=True).stdout)
    assert (scores[0], scores[2]) == (scores[1], scores[3])
    assert scores[4] != scores[5]


@pytest.mark.parametrize(
    "invalid_row",
    [
        {"indices": [10**9], "values": [1]},
        {"indices": [1.5], "values": [1]},
        {"indices": [1, 2], "values": [1]},
        {"indices": [1], "values": [1e39]},
        {"indices": [1], "values": [1e7]},
    ],
    ids=["index-range", "fraction", "lengths", "float32", "magnitude"],
)
def test_raw_inputs_are_validated_before_they_are_sent(start_cluster, tmp_path, invalid_row):
    model = tmp_path / "raw.toml"
    model.write_text("[network]\nneurons = 5_000\n")
    cluster = start_cluster(model=model, servers=1)
    rows = [{"indices": [index], "values": [1]} for index in range(120)] + [invalid_row]
    path = tmp_path / "rows.jsonl"
    path.write_text(format_json_lines(row | {"y": index % 2} for index, row in enumerate(rows)))
    assert len(list_scores(cluster.run_client("score", path, check=False).stdout)) == 120
    result = cluster.run_client("train", path, label="y", check=False)
    assert result.returncode == 1
    assert "line 121" in result.stderr
    assert cluster.get_gateway().get_status()["applied_rows"] == 0
