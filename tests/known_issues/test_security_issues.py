"""Access that a user, a host or a file has beyond its role."""

import contextlib
import http.client
import json
import ssl
import subprocess
import sys
from urllib.parse import urlsplit

import pytest
from harness.admin import ACTIONS_PATH
from harness.gateway import RETRYABLE_STATUS_CODES, Gateway
from harness.ingest import ROW_TRACKING_MODEL, list_keys
from harness.kafka_broker import ScriptedBroker
from harness.machines import MachineCluster
from harness.processes import TIMEOUT_SECONDS, wait_until
from harness.workload import make_batch
from known_issue import check_promise, known_issue, needs_root, start_client

pytestmark = known_issue

UNPRIVILEGED_ID = 65534
POST_PROGRAM = """
import http.client, sys
connection = http.client.HTTPConnection(sys.argv[1])
connection.request("POST", sys.argv[2], sys.argv[3])
print(connection.getresponse().status)
"""


def post_as_unprivileged_user(gateway, path, body):
    """Returns the status code."""
    arguments = [urlsplit(gateway.url).netloc, path, json.dumps(body)]
    output = subprocess.check_output(
        [sys.executable, "-I", "-c", POST_PROGRAM, *arguments],
        user=UNPRIVILEGED_ID,
        group=UNPRIVILEGED_ID,
        extra_groups=[],
        cwd="/",
        timeout=TIMEOUT_SECONDS,
    )
    return int(output)


@needs_root
def test_other_local_user_cannot_roll_back_a_default_cluster(start_cluster):
    gateway = start_cluster().get_gateway()
    gateway.train_batch(make_batch(0))

    def request_rollback():
        action = {"action": "rollback", "to_version": 0, "request_id": "other-user"}
        action["seen_version"] = gateway.get_status()["version"]
        status_code = post_as_unprivileged_user(gateway, ACTIONS_PATH, action)
        return status_code not in RETRYABLE_STATUS_CODES and status_code

    status_code = wait_until(request_rollback, "the rollback gets a final response")
    check_promise(status_code != 200, f"user {UNPRIVILEGED_ID} rolled the model back")
    assert status_code in (401, 403)


def can_write_to_etcd(cluster, host, name):
    """Writes an unused key with the certificate that `host` has for the node `name`."""
    directory = cluster.get_host_directory(host) / "credentials"
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.check_hostname = False
    context.load_cert_chain(directory / f"{name}.crt", directory / f"{name}.key")
    controller = cluster.nodes["controller-0"]
    connection = http.client.HTTPSConnection(
        controller["host"], controller["etcd_port"], context=context, timeout=TIMEOUT_SECONDS
    )
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("POST", "/v3/kv/put", '{"key":"dGVzdC1rZXk=","value":"MQ=="}')
        return connection.getresponse().status == 200
    return False


@pytest.mark.parametrize("is_removed", [False, True], ids=["active", "removed"])
def test_etcd_refuses_the_certificate_of_a_server(configure_cluster, is_removed):
    cluster = configure_cluster(MachineCluster, replicas=3)
    cluster.start()
    host = cluster.nodes["server-2"]["host"]
    if is_removed:
        cluster.run_client("cluster", "remove", "server-2")
    # An election in etcd can fail a single write.
    for sequence in range(5):
        cluster.get_gateway().train_batch(make_batch(sequence))
        check_promise(not can_write_to_etcd(cluster, host, "server-2"), "server-2 wrote to etcd")


def test_files_of_a_gateway_host_do_not_give_the_admin_right(configure_cluster):
    cluster = configure_cluster()
    cluster.start()
    directory = cluster.get_host_directory(cluster.nodes["gateway-0"]["host"])
    for path in directory.rglob("*token*"):
        for token in path.read_text().split():
            gateway = Gateway(cluster.list_urls()[0], cluster.client_directory / "ca.crt", token)
            status_code = gateway.send_until_decided("/v1/admin/state").status_code
            check_promise(status_code != 200, f"{path.name} has the admin right")


@pytest.mark.usefixtures("private_network")
def test_ingest_metrics_need_a_token_beyond_loopback(start_cluster, resources):
    host = "10.0.0.1"
    address = f"{host}:9400"
    subprocess.run(["ip", "address", "add", f"{host}/32", "dev", "lo"], check=True)
    cluster = start_cluster(secure=True)
    broker = resources.enter_context(ScriptedBroker())
    broker.create_topic("payments")
    options = {"brokers": broker.address, "topic": "payments", "label": "fraud"}
    options["metrics_address"] = address
    ingest = start_client(resources, cluster, "ingest", **options)

    def fetch_metrics():
        assert ingest.poll() is None
        return Gateway(f"http://{address}").send_request("/metrics")

    response = wait_until(fetch_metrics, "ingest serves its metrics")
    check_promise(response.status_code != 200, f"{address} answers plain HTTP without a token")


def test_export_alone_does_not_confirm_a_guessed_value(start_cluster, tmp_path):
    cluster = start_cluster(ROW_TRACKING_MODEL)
    rows = [{"key": key} for key in list_keys()[:2]]
    batch = {"producer_id": "ledger", "sequence": 0, "transactions": rows[:1], "labels": [1]}
    cluster.get_gateway().train_batch(batch)
    cluster.run_client("export", tmp_path / "export")
    copy = start_cluster(model=tmp_path / "export")
    learned_logit, other_logit = copy.get_gateway().score_rows(rows)["logits"]
    check_promise(learned_logit == other_logit, "the export shows which value was learned")
