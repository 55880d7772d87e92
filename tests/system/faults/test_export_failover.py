"""`neurocut export` and `status` during network partitions."""

import json
import tomllib

from harness.namespaces import NamespaceCluster
from harness.processes import wait_until
from neurocut import Client


def test_export_skips_a_gateway_that_reaches_no_server(create_scenario, tmp_path):
    cluster = create_scenario(NamespaceCluster, replicas=1).cluster
    cluster.start()
    addresses = ", ".join(cluster.nodes[name]["host"] for name in cluster.list_names("server"))
    cluster.run_nft("gateway-0", f"add element ip faults blocked {{ {addresses} }}")
    for name in cluster.list_names("server"):
        address = cluster.nodes["gateway-0"]["host"]
        cluster.run_nft(name, f"add element ip faults blocked {{ {address} }}")
    cluster.run_client("export", tmp_path / "export", threads=1)
    network = tomllib.loads((tmp_path / "export/model.toml").read_text())["network"]
    assert network["digest"] == cluster.get_gateway(1).get_status()["digest"]


def test_status_skips_a_gateway_that_is_cut_off(create_scenario):
    cluster = create_scenario(NamespaceCluster, replicas=1).cluster
    cluster.start()

    def fetch_phase_after_disconnection(gateway):
        wait_until(
            lambda: gateway.fetch_json("/v1/status")["phase"] == "unknown",
            "the gateway has no report",
        )
        return json.loads(cluster.run_client("status", json=True).stdout)["phase"]

    with cluster.cut_off_nodes("gateway-0"):
        assert fetch_phase_after_disconnection(cluster.get_gateway(0)) == "running"
        gateway = cluster.get_gateway()
        with Client(cluster.list_urls(), token=gateway.token, ca_file=gateway.ca_file) as client:
            client._pool._index = 0  # The default is random.
            assert client.get_status()["phase"] == "running"
        cluster.kill_nodes("gateway-1")
        assert fetch_phase_after_disconnection(cluster.get_gateway(0)) == "unknown"
