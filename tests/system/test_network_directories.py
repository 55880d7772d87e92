"""`neurocut import` and `partition`, and clusters that serve a network directory."""

import json
import random
import re
import shutil
import struct

import pytest
from harness.processes import SOURCE_DIRECTORY, get_error_output, run_neurocut
from test_standard_clients import requires_standard_clients, run_program

WIDTH = 24
LAYER_FILE_COUNT = 11
BIAS = -(2**-8)
ROWS = [{"indices": [index, WIDTH], "values": [1.0, 0.5]} for index in range(1, WIDTH)]


def make_layers():
    """One list of 1-based (source, target, weight) for each layer."""
    generator = random.Random(1)
    ids = range(1, WIDTH + 1)
    return [
        [(s, t, generator.uniform(-0.2, 0.9)) for t in ids for s in generator.sample(ids, 4)]
        for _ in range(LAYER_FILE_COUNT)
    ]


def compute_logit(row):
    activations = dict(zip(row["indices"], row["values"], strict=True))
    for edges in make_layers():
        sums = dict.fromkeys(range(1, WIDTH + 1), BIAS)
        for source, target, weight in edges:
            sums[target] += weight * activations.get(source, 0)
        activations = {target: min(max(total, 0), 4) for target, total in sums.items()}
    return sum(activations.values())


def fetch_logits(cluster, rows=ROWS):
    return cluster.get_gateway().fetch_json("/v1/score", {"inputs": rows})["logits"]


def check_logits(cluster):
    expected_logits = [compute_logit(row) for row in ROWS]
    assert len(set(expected_logits)) > WIDTH // 2
    assert fetch_logits(cluster) == pytest.approx(expected_logits, rel=1e-4, abs=1e-5)


@pytest.fixture
def network(tmp_path):
    for index, edges in enumerate(make_layers()):
        lines = [f"{source}\t{target}\t{weight}\n" for source, target, weight in edges]
        (tmp_path / f"layer-{index + 1}.tsv").write_text("".join(lines))
    run_neurocut(
        "import",
        *sorted(tmp_path.glob("layer-*.tsv")),
        f"--bias={BIAS}",
        output=tmp_path / "network",
        activation_cap=4,
        last_layer_output_weight=1,
    )
    return tmp_path / "network"


def test_cluster_serves_trains_and_recovers_without_the_original(start_cluster, network):
    cluster = start_cluster(model=network, servers=4, replicas=1)
    check_logits(cluster)
    batch = {"producer_id": "p", "sequence": 1, "inputs": ROWS, "labels": [0] * len(ROWS)}
    cluster.get_gateway().train_batch(batch)
    logits = fetch_logits(cluster)
    cluster.stop()
    cluster.start(model=network)
    cluster.stop()
    shutil.rmtree(network)
    cluster.start()
    assert fetch_logits(cluster) == logits


def test_export_keeps_the_neuron_ids_of_an_import(start_cluster, network, tmp_path):
    def list_edges(directory):
        edges = []
        for path in directory.glob("part-*.safetensors"):
            data = path.read_bytes()
            offset = 8 + int.from_bytes(data[:8], "little")
            header, body = json.loads(data[8:offset]), memoryview(data)[offset:]
            names = [f"connection_{name}" for name in ("source", "target", "weight")]
            if names[0] in header:
                columns = [body[slice(*header[name]["data_offsets"])].cast("I") for name in names]
                edges += zip(*columns, strict=True)
        return sorted(edges)

    start_cluster(model=network, servers=3, replicas=1).run_client("export", tmp_path / "export")
    assert len(list_edges(network)) == 4 * WIDTH * LAYER_FILE_COUNT
    assert list_edges(tmp_path / "export") == list_edges(network)


def test_history_of_a_directory_with_features_is_verified(start_cluster, network):
    model_file = network / "model.toml"
    model_file.write_text('[features]\ncategorical = ["a", "b", "c"]\n' + model_file.read_text())
    cluster = start_cluster(model=network)
    cluster.run_bench(duration=2)
    run_neurocut("verify", *cluster.history_files, model=network, threads=2)
    assert cluster.get_gateway().get_status()["applied_rows"] > 0


def test_destination_lists_of_20_partitions_keep_every_activation(start_cluster, network):
    check_logits(start_cluster(model=network, servers=20, replicas=1))


def test_each_host_gets_only_the_parts_of_its_servers(create_deployment, network):
    deployment = create_deployment(host_count=4, model=network, replicas=2)
    servers = deployment.list_node_configs("server")
    for host in map(deployment.get_host, range(4)):
        expected_count = sum(server["host"] == host for server in servers)
        assert len(list(deployment.get_host_directory(host).glob("model/part-*"))) == expected_count
    deployment.start()
    check_logits(deployment)


def test_cluster_uses_the_assignment_of_another_tool(start_cluster, network, tmp_path):
    neuron_count = 1 + WIDTH * (LAYER_FILE_COUNT + 1)
    assignment = tmp_path / "assignment"
    assignment.write_text("1\n" * neuron_count)
    report = run_neurocut("partition", network, partitions=2, assignment=assignment).stdout
    assert "crossing share 0.00%" in report
    cluster = start_cluster(model=network, servers=2, replicas=1)
    assert (cluster.directory / "cluster/model/part-00000.safetensors").stat().st_size < 1000
    check_logits(cluster)


def test_partition_reports_visited_connections_for_a_sample(network, tmp_path):
    sample = tmp_path / "rows.jsonl"
    sample.write_text("".join(json.dumps(row) + "\n" for row in ROWS))
    report = run_neurocut("partition", network, partitions=3, sample=sample, threads=2).stdout
    assert "Visited by the mean row" in report
    assert set((network / "assignment-3.txt").read_text().split()) == {"0", "1", "2"}


def test_cluster_serves_a_directory_of_another_tool(start_cluster, tmp_path):
    tensors = {
        "neuron_id": [2, 0, 1],
        "neuron_bias": [0.25, 0.0, 0.0],
        "neuron_output_weight": [2.0, 0.0, -1.0],
        "connection_source": [1, 0],
        "connection_target": [2, 2],
        "connection_weight": [0.5, 0.125],
    }
    header, data = {}, b""
    for name, values in tensors.items():
        dtype, code = ("U32", "I") if isinstance(values[0], int) else ("F32", "f")
        offsets = [len(data), len(data) + 4 * len(values)]
        header[name] = {"dtype": dtype, "shape": [len(values)], "data_offsets": offsets}
        data += struct.pack(f"<{len(values)}{code}", *values)
    text = json.dumps(header).encode()
    (tmp_path / "part-0.safetensors").write_bytes(struct.pack("<Q", len(text)) + text + data)
    (tmp_path / "model.toml").write_text("[network]\nlayer_sizes = [2, 1]\noutput_bias = 0.5\n")
    cluster = start_cluster(model=tmp_path, servers=2, replicas=1)
    assert fetch_logits(cluster, [{"indices": [0, 1], "values": [1, 1]}]) == [1.25]


@requires_standard_clients
def test_documented_recipe_stores_a_strided_array(start_cluster, tmp_path, monkeypatch):
    page = (SOURCE_DIRECTORY / "docs/networks.md").read_text()
    (recipe,) = [
        code for code in re.findall(r"(?s)```python\n(.*?)```", page) if "save_file" in code
    ]
    strided_weights = '"connection_weight": np.float32([[0.5, 9], [-0.125, 9]])[:, 0],'
    recipe, count = re.subn(r'"connection_weight": .*', strided_weights, recipe)
    assert count == 1
    monkeypatch.chdir(tmp_path)
    result = run_program("python", "-c", recipe)
    monkeypatch.undo()
    assert result.returncode == 0, result.stderr
    cluster = start_cluster(model=tmp_path / "network", servers=1)
    assert fetch_logits(cluster, [{"indices": [0, 1], "values": [1, 1]}]) == [1.25]


def test_failed_import_writes_nothing_and_overwrites_nothing(network, tmp_path):
    edges = tmp_path / "cycle.csv"
    edges.write_text("1,2,1\n2,1,1\n")
    paths = sorted(tmp_path.rglob("*"))
    assert "cycle" in get_error_output("import", edges, output=tmp_path / "new")
    assert "not an empty directory" in get_error_output("import", edges, output=network)
    assert sorted(tmp_path.rglob("*")) == paths
