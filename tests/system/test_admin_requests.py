"""An admin action takes effect once, and only while its sender waits for it."""

import contextlib
import http.client
import http.server
import itertools
import json
import socket
import subprocess
import threading
from urllib.parse import urlsplit

from harness.admin import ACTIONS_PATH
from harness.processes import build_command, run_neurocut, wait_until
from harness.workload import make_batch

STATE_PATH = "/v1/admin/state"


def list_request_ids(gateway):
    return [action["request"]["request_id"] for action in gateway.fetch_json(STATE_PATH)["actions"]]


def wait_for_commits(gateway, count):
    version = gateway.get_status()["version"] + count
    wait_until(lambda: gateway.get_status()["version"] >= version, f"version {version} commits")


def send_and_close(url, action):
    body = json.dumps(action)
    address = urlsplit(url)
    header = (
        f"POST {ACTIONS_PATH} HTTP/1.1\r\nHost: {address.netloc}\r\nContent-Length: {len(body)}"
    )
    with socket.create_connection((address.hostname, address.port)) as connection:
        connection.sendall(f"{header}\r\n\r\n{body}".encode())


def test_requests_that_wait_in_a_paused_gateway_are_dropped(start_cluster):
    cluster = start_cluster(servers=1, gateways=2)
    paused_gateway, gateway = cluster.get_gateway(0), cluster.get_gateway(1)
    gateway.train_batch(make_batch(0))
    rollback = {"action": "rollback", "to_version": 0}
    with cluster.pause_node("gateway-0"):
        send_and_close(paused_gateway.url, rollback | {"request_id": "plain"})
        seen_version = gateway.get_status()["version"]
        fenced_rollback = rollback | {"request_id": "a", "seen_version": seen_version}
        send_and_close(paused_gateway.url, fenced_rollback)
        cluster.run_client("training", "resume", request_id="command")
    wait_for_commits(paused_gateway, 30)
    assert list_request_ids(gateway) == ["command"]


def test_action_that_a_proxy_held_is_dropped(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        url = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        send_and_close(url, {"action": "rollback", "to_version": 0, "request_id": "late"})
        with proxy.accept()[0] as connection, connection.makefile("rb") as stream:
            held_body = stream.read().partition(b"\r\n\r\n")[2]
    gateway.train_batch(make_batch(0))
    response = gateway.send_until_decided(ACTIONS_PATH, held_body)
    assert response.status_code == 400
    assert "seen_version is missing" in response.body["error"]["message"]
    wait_for_commits(gateway, 15)
    assert list_request_ids(gateway) == []


def test_held_action_with_a_seen_version_is_dropped_after_a_takeover(start_cluster):
    """No other action intervenes, and the proxy keeps its connection open."""
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()
    status = gateway.get_status()
    held_action = {"action": "rollback", "to_version": 0, "request_id": "late"}
    held_action["seen_version"] = status["version"]
    cluster.kill_node(status["coordinator"])
    gateway.train_batch(make_batch(0))
    expected_state = gateway.get_model_state()
    response = gateway.send_request(ACTIONS_PATH, held_action)
    assert response.status_code == 504
    assert "seen_version" in response.body["error"]["message"]
    wait_for_commits(gateway, 15)
    assert list_request_ids(gateway) == []
    assert gateway.get_model_state() == expected_state


def test_command_passes_a_round_robin_proxy_with_one_broken_gateway(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    is_broken = itertools.cycle([False, True])

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            if next(is_broken):
                return
            response = gateway.send_request(self.path, body)
            self.send_response(response.status_code)
            self.send_header("Content-Length", len(response.text.encode()))
            self.end_headers()
            self.wfile.write(response.text.encode())

        do_GET = do_POST = forward_request  # noqa: N815

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            url = f"http://127.0.0.1:{proxy.server_port}"
            run_neurocut("training", "pause", url=url, retry_seconds=20)
        finally:
            proxy.shutdown()


def test_stale_seen_version_gets_504_unless_the_action_has_committed(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    seen_version = gateway.get_status()["version"]
    pause = {"action": "pause", "request_id": "pause", "seen_version": seen_version}
    version = gateway.fetch_json(ACTIONS_PATH, pause)["action"]["version"]
    assert gateway.fetch_json(ACTIONS_PATH, pause)["action"]["version"] == version
    resume = {"action": "resume", "request_id": "resume", "seen_version": seen_version}
    response = gateway.send_request(ACTIONS_PATH, resume)
    assert response.status_code == 504
    assert "seen_version" in response.body["error"]["message"]
    assert list_request_ids(gateway) == ["pause"]
    resume["seen_version"] = gateway.get_status()["version"]
    assert not gateway.fetch_json(ACTIONS_PATH, resume)["paused"]


def test_command_stays_with_the_gateway_that_reports_progress(create_deployment):
    deployment = create_deployment(partitions=1, replicas=2, memory="8G")
    deployment.start()
    gateway = deployment.get_gateway()
    gateway.train_batch(make_batch(0))
    deployment.run_client("snapshot", "create")
    version = gateway.fetch_json(STATE_PATH)["snapshots"][0]["version"]
    gateway.train_batch(make_batch(1))
    deployment.stop_node("server-1")
    wait_until(
        lambda: gateway.fetch_json(STATE_PATH)["snapshots"][0]["health"] == "under_replicated",
        "a rollback must wait",
    )
    # The kernel accepts connections to this port, but nothing reads them.
    with socket.create_server((deployment.get_host(0), 0)) as silent_socket:
        silent_url = "https://{}:{}".format(*silent_socket.getsockname())
        options = deployment.get_client_options() | {"to_version": version}
        command = build_command(
            "rollback", f"--url={gateway.url}", f"--url={silent_url}", **options
        )
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert "too few copies" in process.stderr.readline()
            deployment.start_node("server-1")
            assert silent_url not in process.communicate()[1]
            assert process.returncode == 0


def test_commit_token_covers_the_action(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    for index in range(20):
        action = {"action": ["pause", "resume"][index % 2], "request_id": str(index)}
        action["seen_version"] = gateway.get_status()["version"]
        with contextlib.closing(http.client.HTTPConnection(urlsplit(gateway.url).netloc)) as client:
            client.request("POST", ACTIONS_PATH, json.dumps(action))
            response = client.getresponse()
            if response.status == 200:
                token_version = int(response.headers["Neurocut-Commit"].partition(":")[0])
                assert token_version >= json.load(response)["version"]
    assert list_request_ids(gateway)


def test_request_ids_outlast_a_resize(start_cluster):
    cluster = start_cluster(servers=1)
    output = cluster.run_client("training", "resume", request_id="job-17").stdout
    cluster.run_client("training", "pause")
    cluster.stop()
    cluster.start(partitions=2, port=0)
    repeated_output = cluster.run_client("training", "resume", request_id="job-17").stdout
    assert repeated_output.splitlines()[0] == output.splitlines()[0]
    assert cluster.get_gateway().fetch_json(STATE_PATH)["paused"]
