"""`neurocut init`, `node` and `replace`, with security on."""

import random
import signal
import socket

import pytest
from harness.cluster import Deployment
from harness.processes import get_error_output, run_neurocut, wait_until
from harness.workload import PROBE_ROWS, make_batch


@pytest.mark.parametrize("order", ["listed", "reversed", "shuffled"])
def test_nodes_form_a_cluster_in_any_order(create_deployment, bench_model, order):
    deployment = create_deployment(host_count=6, model=bench_model, replicas=3)
    names = [node["name"] for node in deployment.list_node_configs()]
    if order == "reversed":
        names.reverse()
    elif order == "shuffled":
        random.Random(1).shuffle(names)
    for name in names:
        deployment.start_node(name)
    deployment.get_gateway().wait_until_healthy()
    deployment.run_bench(duration=2)
    deployment.verify_histories()
    assert deployment.get_gateway().get_status()["applied_rows"] > 0


def test_unequal_groups_use_every_server_and_match_the_reference(create_deployment, bench_model):
    deployment = create_deployment(host_count=7, model=bench_model, partitions=3)
    deployment.start()
    placement = deployment.get_gateway().get_status()["placement"]
    assert len(placement) > 1
    assert sorted(count for entry in placement for count in entry["replicas"]) == [2, 2, 3]
    deployment.run_bench(duration=2)
    deployment.verify_histories()
    assert deployment.get_gateway().get_status()["applied_rows"] > 0


def test_each_host_gets_only_its_own_secrets(create_deployment):
    deployment = create_deployment(host_count=6)
    for index in range(6):
        host = deployment.get_host(index)
        nodes = [node for node in deployment.list_node_configs() if node["host"] == host]
        expected_names = {f"{node['name']}.key" for node in nodes}
        if any(node["role"] == "gateway" for node in nodes):
            expected_names |= {"score.token", "train.token", "monitor.token", "admin.token"}
        directory = deployment.get_host_directory(host)
        secrets = [*directory.rglob("*.key"), *directory.rglob("*.token")]
        assert {path.name for path in secrets} == expected_names
        assert {path.stat().st_mode & 0o777 for path in secrets} == {0o600}
        assert (directory / "nodes").read_text().split() == [node["name"] for node in nodes]
    assert not list(deployment.client_directory.glob("*.key"))


def test_init_never_overwrites_a_deployment(create_deployment, payment_model):
    deployment = create_deployment()
    config = deployment.read_config()
    assert "not empty" in get_error_output(
        "init",
        model=payment_model,
        hosts=deployment.directory / "hosts.txt",
        output=deployment.output_directory,
    )
    assert deployment.read_config() == config


def test_node_refuses_a_directory_that_is_not_its_own(create_deployment):
    deployment, other_deployment = create_deployment(), create_deployment()
    options = deployment.get_node_options("server-0")
    directory = {"data_dir": options["data_dir"]}
    deployment.start_node("server-0")
    assert "in use" in get_error_output("node", **options)
    assert deployment.stop_node("server-0", signal.SIGTERM) == 0
    other_node = deployment.get_node_options("server-1") | directory
    assert 'node = "server-0"' in get_error_output("node", **other_node)
    other_cluster = other_deployment.get_node_options("server-0") | directory
    assert "cluster_id" in get_error_output("node", **other_cluster)


def test_controller_is_healthy_only_while_its_etcd_member_votes(create_deployment):
    deployment = create_deployment()
    deployment.start()
    gateway = deployment.get_gateway()
    node = deployment.list_node_configs("controller")[2]
    deployment.stop_node(node["name"])
    version = gateway.train_batch(make_batch(0))["version"]

    def find_caught_up_report():
        reports = gateway.get_status()["nodes"]
        return [r for r in reports if r["name"] == node["name"] and r["version"] > version + 10]

    with socket.create_server((node["host"], node["etcd_port"] + 1)):
        deployment.start_node(node["name"])
        [report] = wait_until(find_caught_up_report, "the controller's log has caught up")
        assert report["health"] == "lagging"
    gateway.wait_until_healthy()


def test_init_warns_if_one_failure_domain_has_most_controllers(tmp_path, payment_model):
    def get_output(host_count):
        return Deployment(tmp_path / str(host_count)).initialize(payment_model, host_count).stdout

    assert "has 2 of the 3 controllers" in get_output(2)
    assert "of the 3 controllers" not in get_output(3)


def test_lost_host_is_replaced_at_another_address(create_deployment):
    deployment = create_deployment(checkpoint_interval_ms=500)
    deployment.start()
    gateway = deployment.get_gateway()
    gateway.train_batch(make_batch(0))
    logits = gateway.score_rows(PROBE_ROWS)["logits"]

    def list_node_names(host):
        return (deployment.get_host_directory(host) / "nodes").read_text().split()

    old_host, new_host = deployment.get_host(2), deployment.get_host(9)
    for name in list_node_names(old_host):
        deployment.stop_node(name)
    run_neurocut("replace", deployment.output_directory, old_host=old_host, new_host=new_host)
    for name in list_node_names(new_host):
        deployment.start_node(name)
    deployment.wait_until_voting(next(n for n in list_node_names(new_host) if "controller" in n))
    gateway.wait_until_healthy()

    # Commits now need the new controller.
    for name in list_node_names(deployment.get_host(1)):
        deployment.stop_node(name)
    assert gateway.score_rows(PROBE_ROWS)["logits"] == logits
    gateway.train_batch(make_batch(1))
    assert gateway.get_status()["applied_rows"] == 100
