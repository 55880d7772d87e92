"""Nodes agree on which partition has each neuron of a stored network."""

import re
import shutil
import tomllib

from harness.processes import wait_until
from test_network_directories import network  # noqa: F401


def test_a_server_with_another_assignment_is_refused(create_deployment, network):  # noqa: F811
    deployment = create_deployment(model=network, host_count=6, partitions=2, replicas=3)
    server = deployment.list_node_configs("server")[0]
    host_model = deployment.get_host_directory(server["host"]) / "model"

    # The two parts change places, which keeps the sum of their digests.
    original = deployment.output_directory / "model"
    shutil.rmtree(host_model)
    shutil.copytree(original, host_model)
    text = (original / "model.toml").read_text()
    digests = tomllib.loads(text)["contents"]["part_digests"]
    swapped = dict(zip(digests, reversed(digests), strict=True))
    (host_model / "model.toml").write_text(re.sub("|".join(digests), lambda m: swapped[m[0]], text))

    peer = next(
        n for n in deployment.list_node_configs("controller") if n["host"] != server["host"]
    )
    other = next(
        n
        for n in deployment.list_node_configs()
        if n["host"] == server["host"] and n["role"] != "server"
    )
    for node in (peer, other):
        deployment.start_node(node["name"])
    wait_until(
        lambda: any(
            "model fingerprint" in path.read_text() for path in deployment.list_log_files()
        ),
        "a link is refused",
    )
