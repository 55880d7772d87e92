"""Node changes, exports and rollbacks that fail or wait."""

import pytest
from harness.processes import run_neurocut
from harness.workload import make_batch
from known_issue import (
    check_promise,
    create_snapshot,
    known_issue,
    poll_condition,
    start_client,
)

pytestmark = known_issue


@pytest.mark.parametrize("command", ["export", "rollback"])
def test_added_server_that_never_started_delays_no_command(
    configure_cluster, resources, tmp_path, command
):
    """The commands wait for that server's scrub for 10 checkpoint intervals, which is 100 s."""
    cluster = configure_cluster(replicas=3)
    cluster.start()
    gateway = cluster.get_gateway()
    hosts_file = tmp_path / "added-hosts.txt"
    hosts_file.write_text(f"{cluster.get_host(80)} zone-0\n")
    run_neurocut("cluster", "add", cluster.output_directory, hosts=hosts_file)
    # A version from before the addition may already have been scrubbed.
    gateway.train_batch(make_batch(0))
    version = create_snapshot(cluster)
    gateway.train_batch(make_batch(1))
    argument = tmp_path / "export" if command == "export" else f"--to-version={version}"
    process = start_client(resources, cluster, command, argument)
    has_exited = poll_condition(lambda: process.poll() is not None, 25)
    check_promise(has_exited, f"{command} still waits after 25 s")
    assert process.returncode == 0
