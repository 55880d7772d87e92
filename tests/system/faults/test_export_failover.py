"""`neurocut export` during a partial network partition."""

import tomllib

from harness.namespaces import NamespaceCluster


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
