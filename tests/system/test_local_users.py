"""A cluster without credentials gives other users of the machine only scores and monitoring."""

import contextlib
import http.client
import json
import os
import signal
import socket

import pytest
from harness.admin import ACTIONS_PATH
from harness.processes import (
    TIMEOUT_SECONDS,
    get_error_output,
    is_stopped,
    run_neurocut,
    wait_until,
)
from harness.workload import PROBE_ROWS, make_batch
from test_security import HTTP_ROUTES

OTHER_USER_ID = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@contextlib.contextmanager
def switch_to_other_user():
    os.seteuid(OTHER_USER_ID)
    try:
        yield
    finally:
        os.seteuid(0)


def make_rollback(gateway):
    action = {"action": "rollback", "to_version": 0, "request_id": "other-user"}
    return action | {"seen_version": gateway.get_status()["version"]}


@needs_root
def test_other_local_user_may_only_score_and_monitor(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    gateway.train_batch(make_batch(1))
    state, scores = gateway.get_model_state(), gateway.score_rows(PROBE_ROWS)["scores"]
    with switch_to_other_user():
        for path, (body, rights) in HTTP_ROUTES.items():
            response = gateway.send_until_decided(path, body)
            is_open = "score" in rights or "monitor" in rights
            assert (response.status_code != 403) == is_open, path
        response = gateway.send_until_decided(ACTIONS_PATH, make_rollback(gateway))
        assert response.status_code == 403
        assert f"belongs to user {OTHER_USER_ID}" in response.text
        for path in ("/metrics", "/", "/v2/health/live", "/v2/health/ready"):
            assert gateway.send_until_decided(path).status_code == 200
        assert gateway.score_rows(PROBE_ROWS)["scores"] == scores
    assert gateway.get_model_state() == state


@needs_root
def test_batch_of_a_closed_connection_does_not_get_the_rights_of_root(start_cluster):
    """The kernel reports user 0 for a socket that its process has closed."""
    cluster = start_cluster(servers=1)
    gateway, node = cluster.get_gateway(), cluster.list_node_configs("gateway")[0]
    with cluster.pause_node(node["name"]):
        wait_until(lambda: is_stopped(cluster.get_pid(node["name"])), "the gateway has stopped")
        connection = http.client.HTTPConnection(node["host"], node["http_port"])
        with switch_to_other_user(), contextlib.closing(connection):
            connection.request("POST", "/v1/train", json.dumps(make_batch(0)))

    def list_train_responses():
        lines = gateway.send_request("/metrics").text.splitlines()
        return [x for x in lines if '"train"' in x and "code=" in x and not x.endswith(" 0")]

    [response] = wait_until(list_train_responses, "the gateway has answered the batch")
    assert 'code="unavailable"' in response
    assert not gateway.train_batch(make_batch(0))["duplicate"]


@needs_root
def test_links_refuse_other_local_users(start_cluster):
    cluster = start_cluster(servers=1)
    refusal = f"the connection belongs to user {OTHER_USER_ID}"
    for node in cluster.list_node_configs():
        with switch_to_other_user():
            connection = socket.create_connection((node["host"], node["port"]), TIMEOUT_SECONDS)
        with connection:
            connection.sendall(b"\0")
            assert connection.recv(1) == b""
        assert refusal in (cluster.directory / f"logs/{node['name']}.log").read_text()

    # The port of a stopped node is free for anyone.
    server = cluster.list_node_configs("server")[0]
    with contextlib.ExitStack() as stack:
        supervisor_pid = cluster.get_supervisor_pid()
        os.kill(supervisor_pid, signal.SIGSTOP)
        stack.callback(os.kill, supervisor_pid, signal.SIGCONT)
        wait_until(lambda: is_stopped(supervisor_pid), "the supervisor has stopped")
        cluster.signal_node(server["name"], signal.SIGKILL)

        def open_listener():
            with switch_to_other_user(), contextlib.suppress(OSError):
                return socket.create_server((server["host"], server["port"]))

        listener = stack.enter_context(wait_until(open_listener, "the port is free"))
        listener.settimeout(TIMEOUT_SECONDS)
        text = f"failed: {refusal}"

        def is_refused():
            with switch_to_other_user():
                connection = stack.enter_context(listener.accept()[0])
            connection.sendall(b"\0")
            with contextlib.suppress(ConnectionError):
                while connection.recv(4096):
                    pass
            return any(text in path.read_text() for path in cluster.list_log_files())

        wait_until(is_refused, "a node refuses the other user's listener")


def test_files_are_closed_to_other_users(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.get_gateway().train_batch(make_batch(0))
    for name in ("cluster", "nodes"):
        assert (cluster.directory / name).stat().st_mode & 0o077 == 0, name
    assert {path.stat().st_mode & 0o777 for path in cluster.list_log_files()} == {0o600}


def test_cluster_gets_credentials_and_keeps_its_data(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.get_gateway().train_batch(make_batch(0))
    cluster.stop()
    directory = cluster.cluster_file.parent
    assert "--new-authority" in get_error_output("up", data_dir=cluster.directory, secure=True)
    assert "--new-authority" in get_error_output("credentials", directory)
    run_neurocut("credentials", directory, new_authority=True)
    cluster.start()
    assert cluster.list_urls()[0].startswith("https:")
    assert cluster.get_gateway(right="train").train_batch(make_batch(0))["duplicate"]
    assert cluster.get_gateway(right="score").send_request("/v1/admin/state").status_code == 403
