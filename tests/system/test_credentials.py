"""The procedures of docs/security.md: a removed token, key or authority stays removed."""

import concurrent.futures
import contextlib
import dataclasses
import hashlib
import re
import secrets
import shutil
import socket
import ssl

import pytest
from harness.machines import MachineCluster, OldMachines
from harness.processes import get_error_output, run_neurocut, wait_until
from harness.workload import make_batch
from test_security import ETCD_READ_REQUEST, VERSION_REQUEST, fetch_application_data


@pytest.fixture
def create_machines(tmp_path, manage_cluster, payment_model):
    def create_new_machines(host_count=3):
        cluster = manage_cluster(MachineCluster(tmp_path / "cluster"))
        cluster.initialize(payment_model, host_count)
        return cluster

    return create_new_machines


def list_status_codes(cluster, token):
    """For each gateway, the status code of a request that needs the admin right."""
    gateways = map(cluster.get_gateway, range(len(cluster.list_urls())))
    gateways = (dataclasses.replace(gateway, token=token) for gateway in gateways)
    return [gateway.send_until_decided("/v1/admin/state").status_code for gateway in gateways]


def distribute_tokens(cluster):
    run_neurocut("credentials", cluster.output_directory)
    for name in cluster.list_names("gateway"):
        cluster.copy_host_directory(cluster.nodes[name]["host"], "credentials")
        cluster.stop_node(name)
        cluster.start_node(name)


def move_to_new_authority(cluster):
    run_neurocut("credentials", cluster.output_directory, new_authority=True)
    cluster.stop()
    for host in cluster.list_hosts():
        cluster.copy_host_directory(host, "credentials")
    cluster.copy_cluster_file()
    cluster.start()


def replace_disk(cluster, host):
    """Follows docs/operations.md, "A lost disk"."""
    names = cluster.list_host_nodes(host)
    cluster.kill_nodes(*names)
    shutil.rmtree(cluster.get_host_directory(host))
    run_neurocut("credentials", cluster.output_directory)
    cluster.copy_host_directory(host)
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()


def replace_machine(cluster, old_host, new_host):
    """Follows docs/operations.md, "A new machine"."""
    names = cluster.list_host_nodes(old_host)
    cluster.kill_nodes(*names)
    cluster.replace_host(old_host, new_host)
    cluster.copy_cluster_file()
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()


def load_node_key(cluster, name):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    directory = cluster.get_host_directory(cluster.nodes[name]["host"]) / "credentials"
    context.load_cert_chain(directory / f"{name}.crt", directory / f"{name}.key")
    return context


def probe_etcd_ports(cluster, context):
    """Returns whether each client and peer port answers the holder of `context`."""
    return {
        b"200 OK" in fetch_application_data((node["host"], node["etcd_port"] + i), context, request)
        for node in cluster.list_node_configs("controller")
        for i, request in enumerate((ETCD_READ_REQUEST, VERSION_REQUEST))
    }


def test_rotated_token_stays_removed(create_machines):
    cluster = create_machines()
    cluster.start()
    old_token, new_token = cluster.get_gateway().token, secrets.token_hex(32)
    token_file = cluster.output_directory / "authority/admin.token"
    token_file.write_text(f"{old_token}\n{new_token}\n")
    distribute_tokens(cluster)
    assert cluster.get_gateway().token == new_token
    assert list_status_codes(cluster, old_token) == [200, 200]
    assert list_status_codes(cluster, new_token) == [200, 200]
    token_file.write_text(f"{new_token}\n")
    distribute_tokens(cluster)
    cluster.wait_until_healthy()

    first_host, second_host = cluster.list_hosts("gateway")
    replace_disk(cluster, first_host)
    replace_machine(cluster, second_host, cluster.get_host(9))
    assert list_status_codes(cluster, old_token) == [401, 401]
    assert list_status_codes(cluster, new_token) == [200, 200]
    files = (path for path in cluster.output_directory.rglob("*") if path.is_file())
    assert not [path for path in files if old_token.encode() in path.read_bytes()]


def test_invalid_token_is_not_distributed(create_machines):
    cluster = create_machines()
    (cluster.output_directory / "authority/admin.token").write_text("short\n")
    assert "admin.token" in get_error_output("credentials", cluster.output_directory)
    copies = cluster.output_directory.glob("hosts/*/credentials/admin.token")
    token_hash = hashlib.sha256(cluster.get_gateway().token.encode()).hexdigest()
    assert {path.read_text() for path in copies} == {f"sha256:{token_hash}\n"}


def test_plain_tokens_of_a_removed_gateway_are_overwritten(create_machines):
    cluster = create_machines()
    [host] = set(cluster.list_hosts()) - set(cluster.list_hosts("gateway"))
    directory = cluster.output_directory / "hosts" / host / "credentials"
    for path in cluster.client_directory.glob("*.token"):
        shutil.copy(path, directory)  # What an earlier release left there.
    run_neurocut("credentials", cluster.output_directory)
    assert [path.read_text()[:7] for path in directory.glob("*.token")] == ["sha256:"] * 4


def test_files_of_a_gateway_host_grant_no_right(create_machines):
    cluster = create_machines()
    cluster.start()
    tokens = [path.read_text().strip() for path in cluster.client_directory.glob("*.token")]
    assert len(tokens) == 4
    for path in cluster.directory.glob("machines/*/credentials/*"):
        text = path.read_text().strip()
        assert not any(token in text for token in tokens), path
        for token in (text, text.partition(":")[2]) if path.suffix == ".token" else ():
            assert list_status_codes(cluster, token) == [401, 401]


def test_local_cluster_rotates_its_token_and_authority(start_cluster, tmp_path):
    cluster = start_cluster(secure=True, servers=1)
    directory = cluster.cluster_file.parent
    cluster.get_gateway().train_batch(make_batch(0))
    first_token, second_token = cluster.get_gateway().token, secrets.token_hex(32)
    cluster.stop()
    (directory / "authority/admin.token").write_text(second_token + "\n")
    run_neurocut("credentials", directory)
    cluster.start()
    assert list_status_codes(cluster, first_token) == [401]
    assert list_status_codes(cluster, second_token) == [200]

    old_authority = shutil.copy(directory / "client/ca.crt", tmp_path / "old.crt")
    cluster.stop()
    run_neurocut("credentials", directory, new_authority=True)
    cluster.start(servers=2)
    assert list_status_codes(cluster, second_token) == [401]
    assert cluster.get_gateway().train_batch(make_batch(0))["duplicate"]
    with pytest.raises(ssl.SSLCertVerificationError):
        dataclasses.replace(cluster.get_gateway(), ca_file=old_authority).send_request("/v1/model")


def test_resize_does_not_revive_keys_of_the_old_authority(start_cluster):
    cluster = start_cluster(secure=True, servers=2, replicas=1)
    cluster.stop()
    cluster.start(servers=1)
    cluster.stop()
    run_neurocut("credentials", cluster.cluster_file.parent, new_authority=True)
    cluster.start(servers=2)
    cluster.get_gateway().train_batch(make_batch(0))


def test_local_credentials_wait_for_a_stop_and_for_an_interrupted_resize(start_cluster):
    cluster = start_cluster(secure=True, servers=1)
    directory, token = cluster.cluster_file.parent, cluster.get_gateway().token
    assert "neurocut down" in get_error_output("credentials", directory, new_authority=True)
    cluster.stop()
    # The state after a resize's commit point.
    shutil.copytree(directory, cluster.directory / "resize.partial/cluster")
    assert "interrupted" in get_error_output("credentials", directory, new_authority=True)
    assert (directory / "authority/admin.token").read_text().strip() == token


def check_only_controllers_open_etcd(cluster):
    for name in cluster.list_names("controller"):
        cluster.wait_until_voting(name)
    for name, node in cluster.nodes.items():
        is_controller = node["role"] == "controller"
        assert probe_etcd_ports(cluster, load_node_key(cluster, name)) == {is_controller}, name


def test_only_controllers_open_etcd(create_machines):
    cluster = create_machines()
    cluster.start()
    check_only_controllers_open_etcd(cluster)
    move_to_new_authority(cluster)
    check_only_controllers_open_etcd(cluster)


def test_controllers_may_have_the_hosts_that_every_other_certificate_names(create_machines):
    """etcd-ca.crt tells the roles apart by those two names."""
    cluster = create_machines()
    for index, host in enumerate(("localhost", "127.0.0.1")):
        cluster.replace_host(cluster.get_host(index), host)
    # Other tests share those hosts, so the nodes need ports of their own.
    with contextlib.ExitStack() as stack:

        def replace_port(match):
            while True:
                port = secrets.choice(range(2000, 10000, 2))
                with contextlib.suppress(OSError):
                    for offset in (0, 1):
                        stack.enter_context(socket.create_server(("127.0.0.1", port + offset)))
                    return f"port = {port}"

        text = re.sub(r"port = \d+", replace_port, cluster.cluster_file.read_text())
    cluster.cluster_file.write_text(text)
    run_neurocut("credentials", cluster.output_directory)
    cluster.copy_cluster_file()
    cluster.start()
    check_only_controllers_open_etcd(cluster)


def test_replaced_keys_do_not_open_etcd(create_machines):
    cluster = create_machines()
    cluster.start()
    host = cluster.get_host(2)
    old_keys = []
    for new_host in (cluster.get_host(9), cluster.get_host(9)):
        for name in cluster.list_host_nodes(host):
            old_keys.append(load_node_key(cluster, name))
            assert probe_etcd_ports(cluster, old_keys[-1]) == {name.startswith("controller")}
        replace_machine(cluster, host, new_host)
        host = new_host
        wait_until(
            lambda: all(probe_etcd_ports(cluster, key) == {False} for key in old_keys),
            "every member has reloaded the cluster file",
        )


def test_cluster_moves_to_a_new_authority_after_a_replacement(create_machines):
    cluster = create_machines(host_count=6)
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))
    replace_machine(cluster, cluster.get_host(0), cluster.get_host(8))
    old_token, old_key = cluster.get_gateway().token, load_node_key(cluster, "controller-0")
    move_to_new_authority(cluster)

    replace_disk(cluster, cluster.list_hosts("gateway")[0])
    assert cluster.get_gateway().train_batch(make_batch(0))["duplicate"]
    assert list_status_codes(cluster, old_token) == [401, 401]
    assert probe_etcd_ports(cluster, old_key) == {False}
    assert probe_etcd_ports(cluster, load_node_key(cluster, "controller-0")) == {True}


def write_format_2(cluster):
    text = re.sub(r"format_version = \d+", "format_version = 2", cluster.cluster_file.read_text())
    cluster.cluster_file.write_text(text)
    cluster.copy_cluster_file()


@pytest.fixture
def format_2_replacement(create_machines, manage_cluster, tmp_path):
    """A stopped cluster, and the machine that an earlier release replaced in it."""
    cluster = create_machines()
    old_host, new_host = cluster.get_host(2), cluster.get_host(9)
    assert old_host not in cluster.list_hosts("gateway")
    cluster.start()
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.stop()
    old_machines = manage_cluster(OldMachines(tmp_path / "old"))
    write_format_2(cluster)
    cluster.detach_host(old_host, old_machines)
    # That release changed only the host, and its certificates named only the nodes.
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace(f'"{old_host}"', f'"{new_host}"'))
    hosts_directory = cluster.output_directory / "hosts"
    (hosts_directory / old_host).rename(hosts_directory / new_host)
    del cluster.nodes
    cluster.copy_host_directory(new_host)
    cluster.copy_cluster_file()
    return cluster, old_machines


def test_host_that_format_2_replaced_is_refused(format_2_replacement):
    cluster, old_machines = format_2_replacement
    errors = [
        get_error_output("node", **machines.get_node_options(name))
        for machines in (cluster, old_machines)
        for name in old_machines.nodes
    ]
    # No command upgrades the file as a side effect.
    hosts = {"old_host": cluster.get_host(0), "new_host": cluster.get_host(8)}
    errors.append(get_error_output("replace", cluster.output_directory, **hosts))
    errors.append(get_error_output("credentials", cluster.output_directory))
    assert all("--new-authority" in error and "--nothing-replaced" in error for error in errors)


def test_format_2_without_a_replacement_keeps_its_credentials(create_machines):
    cluster = create_machines()
    write_format_2(cluster)
    paths = list((cluster.output_directory / "authority").iterdir())
    contents = [path.read_bytes() for path in paths]
    run_neurocut("credentials", cluster.output_directory, nothing_replaced=True)
    run_neurocut("credentials", cluster.output_directory)
    assert [path.read_bytes() for path in paths] == contents
    cluster.copy_cluster_file()
    cluster.start()


def test_upgrade_step_excludes_a_host_that_format_2_replaced(format_2_replacement):
    cluster, old_machines = format_2_replacement
    move_to_new_authority(cluster)
    # Only its certificates keep the machine out once it has a file of the present format.
    [old_host] = old_machines.list_hosts()
    old_file = old_machines.get_host_directory(old_host) / "cluster.toml"
    old_file.write_text(old_file.read_text().replace("format_version = 2", "format_version = 3"))
    old_machines.start_nodes(*old_machines.nodes)
    for name in old_machines.nodes:
        old_machines.wait_for_log_line("TLS certificate is invalid", name)
    cluster.kill_nodes(*cluster.list_host_nodes(cluster.get_host(1)))
    cluster.get_gateway().train_batch(make_batch(1))
    assert cluster.get_gateway().get_status()["applied_rows"] == 100


def test_concurrent_replacements_are_all_kept(create_machines):
    cluster = create_machines(host_count=6)

    def replace_host(index):
        hosts = {"old_host": cluster.get_host(index), "new_host": cluster.get_host(10 + index)}
        run_neurocut("replace", cluster.output_directory, **hosts)

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(replace_host, range(6)))
    expected_hosts = {cluster.get_host(10 + index) for index in range(6)}
    assert {node["host"] for node in cluster.list_node_configs()} == expected_hosts
    host_directories = list((cluster.output_directory / "hosts").iterdir())
    assert {path.name for path in host_directories} == expected_hosts
    texts = {(path / "cluster.toml").read_text() for path in host_directories}
    assert texts == {cluster.cluster_file.read_text()}


@pytest.mark.parametrize("new_index", [2, 9])
def test_interrupted_replacement_is_repeated(create_machines, new_index):
    cluster = create_machines()
    hosts = {"old_host": cluster.get_host(2), "new_host": cluster.get_host(new_index)}
    key_file = cluster.output_directory / "authority/ca.key"
    key = key_file.read_text()
    key_file.unlink()
    assert "ca.key" in get_error_output("replace", cluster.output_directory, **hosts)
    key_file.write_text(key)
    assert "run it again" in get_error_output("credentials", cluster.output_directory)
    cluster.replace_host(**hosts)
    cluster.copy_cluster_file()
    cluster.start()


def test_interrupted_move_to_a_new_authority_is_repeated(create_machines):
    cluster = create_machines()
    key_file = next(cluster.output_directory.glob("hosts/*/credentials/server-1.key"))
    key_file.unlink()
    key_file.mkdir()
    assert key_file.name in get_error_output(
        "credentials", cluster.output_directory, new_authority=True
    )
    key_file.rmdir()
    assert "run it again" in get_error_output("credentials", cluster.output_directory)
    move_to_new_authority(cluster)
