"""Slow lookups, deleted DNS records and IPv6."""

import signal

import pytest
from harness.dns import DnsCluster
from harness.mounts import require_namespaces

IPV6_NETWORK = "fd12::/64"


def setup_module():
    require_namespaces()


def test_unanswered_lookup_blocks_no_other_link(create_scenario):
    cluster = create_scenario(DnsCluster, gateways=1).cluster
    cluster.start()
    cluster.kill_nodes("controller-0", "gateway-0")
    cluster.dns_server.delay_seconds[cluster.nodes["controller-0"]["host"]] = None
    cluster.start_nodes("gateway-0")
    cluster.wait_for_scores()
    # The lookup lasts longer than the timeout of stop_node.
    assert cluster.stop_node("gateway-0", signal.SIGTERM) == 0


def test_links_open_when_lookups_outlast_connect_timeout(create_scenario):
    cluster = create_scenario(DnsCluster, partitions=1, gateways=1).cluster
    cluster.start()
    cluster.kill_nodes("gateway-0")
    cluster.dns_server.delay_seconds = dict.fromkeys(cluster.dns_server.addresses, 1.75)
    cluster.start_nodes("gateway-0")
    cluster.wait_for_scores()


@pytest.mark.parametrize("fault", ["deleted", "unanswered"])
def test_controller_rejoins_while_another_has_no_address(start_scenario, fault):
    scenario = start_scenario(DnsCluster, controllers=5)
    cluster = scenario.cluster
    lost_host = cluster.nodes["controller-0"]["host"]
    cluster.kill_nodes("controller-0", "controller-1")
    if fault == "deleted":
        del cluster.dns_server.addresses[lost_host]
    else:
        cluster.dns_server.delay_seconds[lost_host] = None
    cluster.start_nodes("controller-1")
    cluster.wait_until_voting("controller-1")
    assert cluster.count_log_lines("etcd: catching up", "controller-1") > 0
    # Every further commit needs the vote of controller-1.
    cluster.kill_nodes("controller-2")
    scenario.finish()


@pytest.mark.parametrize("uses_names", [True, False], ids=["names", "addresses"])
def test_cluster_serves_on_ipv6_only(start_scenario, uses_names):
    scenario = start_scenario(DnsCluster, network=IPV6_NETWORK, uses_names=uses_names)
    scenario.cluster.kill_nodes("controller-1")
    scenario.restart_nodes("controller-1")
    scenario.finish()
