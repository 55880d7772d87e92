"""Access that a file, a key or a user has beyond its role."""

import re

from harness.cluster import Deployment
from harness.ingest import ROW_TRACKING_MODEL, list_keys
from harness.machines import MachineCluster, OldMachines
from harness.processes import run_neurocut
from harness.workload import PAYMENT_MODEL
from known_issue import check_promise, known_issue, needs_root, poll_condition
from test_local_users import switch_to_other_user
from test_security import ETCD_HOST_HEADER, fetch_status_code

pytestmark = known_issue


def test_export_alone_does_not_confirm_a_guessed_value(start_cluster, tmp_path):
    cluster = start_cluster(ROW_TRACKING_MODEL)
    rows = [{"key": key} for key in list_keys()[:2]]
    batch = {"producer_id": "ledger", "sequence": 0, "transactions": rows[:1], "labels": [1]}
    cluster.get_gateway().train_batch(batch)
    cluster.run_client("export", tmp_path / "export")
    copy = start_cluster(model=tmp_path / "export")
    learned_logit, other_logit = copy.get_gateway().score_rows(rows)["logits"]
    check_promise(learned_logit == other_logit, "the export shows which value was learned")


def test_client_refuses_the_certificate_of_a_replaced_gateway(
    configure_cluster, resources, tmp_path
):
    """No other node runs, so the old gateway does not learn that it is replaced."""
    cluster = configure_cluster(MachineCluster)
    old_machines = OldMachines(tmp_path / "old")
    resources.callback(old_machines.stop)
    [old_url], old_host = cluster.list_urls(), cluster.nodes["gateway-0"]["host"]
    cluster.detach_host(old_host, old_machines)
    cluster.replace_host(old_host, cluster.get_host(100))
    old_machines.launch_node("gateway-0")
    options = cluster.get_client_options() | {"url": old_url, "check": False}
    is_accepted = poll_condition(lambda: run_neurocut("status", **options).returncode == 0, 30)
    check_promise(not is_accepted, "`status` sent its token to the replaced gateway")


@needs_root
def test_etcd_of_a_cluster_file_without_credentials_refuses_other_users(create_cluster):
    deployment, model_path = create_cluster(Deployment, PAYMENT_MODEL)
    deployment.initialize(model_path, 3)
    for path in deployment.output_directory.glob("hosts/*/cluster.toml"):
        path.write_text(re.sub(r"(?m)^credentials = .*\n", "", path.read_text()))
    controllers = deployment.list_node_configs("controller")
    for node in controllers:
        deployment.start_node(node["name"])
    for node in controllers:
        deployment.wait_until_voting(node["name"])
    address = controllers[0]["host"], controllers[0]["etcd_port"]
    headers = {"Host": ETCD_HOST_HEADER}
    try:
        with switch_to_other_user():
            status_code = fetch_status_code(
                address, "POST", "/v3/kv/put", '{"key":"AA=="}', headers
            )
    except ConnectionError:
        return
    check_promise(status_code != 200, "another user wrote a key to etcd")
