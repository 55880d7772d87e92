"""The steps of docs/security.md that close a cluster of 622ba7d2, and the way back."""

import pytest
from harness.cluster import Cluster
from harness.machines import MachineCluster
from harness.processes import BINARY, TIMEOUT_SECONDS, run_neurocut, wait_until
from harness.workload import make_batch
from test_credentials import list_status_codes, load_node_key, probe_etcd_ports, replace_machine
from test_rolling_upgrade import RELEASED_BINARY, MixedCluster
from test_security import create_tls_context

pytestmark = pytest.mark.skipif(
    not RELEASED_BINARY.exists(),
    reason="needs `scripts/build-release 622ba7d2`",
)


class MixedMachineCluster(MixedCluster, MachineCluster):
    pass


def test_deployment_is_closed_node_by_node(tmp_path, manage_cluster, payment_model):
    cluster = manage_cluster(MixedMachineCluster(tmp_path / "cluster"))
    cluster.configure(payment_model, RELEASED_BINARY, partitions=1, replicas=2)
    cluster.start()
    old_keys = [load_node_key(cluster, name) for name in ("server-0", "gateway-0")]
    wait_until(lambda: probe_etcd_ports(cluster, old_keys[0]) == {True}, "every member serves")
    sequences = iter(range(100))

    def restart_node(name):
        cluster.restart_with_binary(BINARY, name)
        cluster.wait_until_healthy()
        cluster.get_gateway().train_batch(make_batch(next(sequences)))

    restart_node("controller-0")
    assert "etcd accepts the keys of all nodes" in cluster.get_log_file("controller-0").read_text()
    restart_node("gateway-0")
    run_neurocut("credentials", cluster.output_directory)
    # Until the last step, closed members work with open ones of both releases.
    for name in ("controller-1", "controller-2", "controller-0", "gateway-0", "gateway-1"):
        cluster.copy_host_directory(cluster.nodes[name]["host"], "credentials")
        restart_node(name)

    def check_etcd_access(refused_keys):
        for name in cluster.list_names("controller"):
            cluster.wait_until_voting(name)
        for name in cluster.list_names("controller"):
            assert probe_etcd_ports(cluster, load_node_key(cluster, name)) == {True}
        wait_until(
            lambda: all(probe_etcd_ports(cluster, key) == {False} for key in refused_keys),
            "every member refuses the other keys",
        )

    check_etcd_access(old_keys)
    token = cluster.get_gateway().token
    assert list_status_codes(cluster, token) == [200, 200]
    files = cluster.directory.glob("machines/*/credentials/*")
    assert not [path for path in files if token in path.read_text()]

    # etcd-ca.crt lists the replaced certificate, and not its successor.
    old_keys.append(load_node_key(cluster, "controller-1"))
    replace_machine(cluster, cluster.nodes["controller-1"]["host"], cluster.get_host(90))
    check_etcd_access(old_keys)

    # The released gateway takes no hash for a token, and the released command writes tokens again.
    cluster.stop_node("gateway-0")
    cluster.binaries["gateway-0"] = RELEASED_BINARY
    cluster.launch_node("gateway-0")
    assert cluster.processes.pop("gateway-0").wait(TIMEOUT_SECONDS) == 1
    run_neurocut("credentials", cluster.output_directory, binary=RELEASED_BINARY)
    cluster.copy_host_directory(cluster.nodes["gateway-0"]["host"], "credentials")
    cluster.start_nodes("gateway-0")
    assert cluster.get_gateway().train_batch(make_batch(0))["duplicate"]


def test_missing_certificate_delays_the_closing_but_not_a_rotation(
    tmp_path, manage_cluster, payment_model
):
    """etcd-ca.crt without that certificate would shut its controller out."""
    cluster = manage_cluster(MixedMachineCluster(tmp_path / "cluster"))
    cluster.configure(payment_model, RELEASED_BINARY, partitions=1, replicas=2)
    directory = cluster.output_directory
    [certificate] = directory.glob("hosts/*/credentials/controller-1.crt")
    saved_certificate = certificate.rename(tmp_path / "saved.crt")
    assert "controller-1.crt" in run_neurocut("credentials", directory).stderr
    assert not list(directory.rglob("etcd-ca.crt"))
    assert {path.read_text()[:7] for path in directory.glob("hosts/*/*/*.token")} == {"sha256:"}
    saved_certificate.rename(certificate)
    assert run_neurocut("credentials", directory).stderr == ""
    assert len(list(directory.glob("hosts/*/credentials/etcd-ca.crt"))) == 3


@pytest.mark.parametrize("is_secure", [False, True])
def test_up_closes_etcd_at_its_first_start(tmp_path, manage_cluster, payment_model, is_secure):
    cluster = manage_cluster(Cluster(tmp_path / "data", RELEASED_BINARY))
    cluster.start(model=payment_model, servers=1, port=0, threads=1, secure=is_secure)
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.stop()
    cluster.binary = BINARY
    cluster.start()
    directory = cluster.cluster_file.parent / ("credentials" if is_secure else "etcd-credentials")

    def load_key(name):
        context = create_tls_context()
        context.load_cert_chain(directory / f"{name}.crt", directory / f"{name}.key")
        return context

    assert probe_etcd_ports(cluster, load_key("controller-0")) == {True}
    other_key = load_key("server-0") if is_secure else create_tls_context()
    assert probe_etcd_ports(cluster, other_key) == {False}
    cluster.get_gateway().train_batch(make_batch(1))
    cluster.stop()
    cluster.binary = RELEASED_BINARY
    cluster.start()
    assert cluster.get_gateway().train_batch(make_batch(1))["duplicate"]
