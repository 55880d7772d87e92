"""A failed write to standard error changes no command's result."""

import os
import subprocess

import pytest
from harness.processes import BINARY, TIMEOUT_SECONDS
from harness.workload import make_batch


@pytest.fixture(params=["full device", "broken pipe"])
def unwritable_descriptor(request):
    if request.param == "full device":
        descriptor = os.open("/dev/full", os.O_WRONLY)
    else:
        read_descriptor, descriptor = os.pipe()
        os.close(read_descriptor)
    yield descriptor
    os.close(descriptor)


def test_file_commands_finish_if_standard_error_fails(
    start_cluster, tmp_path, unwritable_descriptor
):
    cluster = start_cluster(servers=1)
    path = tmp_path / "rows.csv"
    path.write_text("customer,amount,note,fraud\nc1,1,a,0\nc2,2,b,1\n")
    url_option = f"--url={cluster.list_urls()[0]}"
    network_directory = tmp_path / "network"
    for arguments, exit_code, expected_output in (
        (["train", path, "--label=fraud", url_option], 0, "Applied 2 rows"),
        (["score", path, url_option], 0, "score"),
        (["train", path, "--label=absent", url_option], 1, ""),
        (["archive", tmp_path / "archive", url_option], 0, ""),
        (["export", network_directory, url_option], 0, ""),
        (["inspect", network_directory, f"--sample={path}"], 0, ""),
        (["partition", network_directory, "--partitions=2"], 0, ""),
    ):
        result = subprocess.run(
            [BINARY, *arguments],
            stdout=subprocess.PIPE,
            stderr=unwritable_descriptor,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )
        assert result.returncode == exit_code, arguments
        assert expected_output in result.stdout


def test_nodes_serve_if_standard_error_fails(create_deployment, unwritable_descriptor):
    deployment = create_deployment()
    for node in deployment.list_node_configs():
        command = deployment.build_node_command(node["name"])
        deployment.processes[node["name"]] = subprocess.Popen(command, stderr=unwritable_descriptor)
    deployment.get_gateway().wait_until_healthy()
    deployment.get_gateway().train_batch(make_batch(0))
    assert all(process.poll() is None for process in deployment.processes.values())
