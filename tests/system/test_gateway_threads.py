"""Gateways that serve their clients on the event loop."""

import contextlib
import signal
from pathlib import Path

from harness.cluster import Deployment


def count_http_threads(deployment, name):
    count = 0
    for path in Path(f"/proc/{deployment.processes[name].pid}/task").glob("*/comm"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            count += path.read_text() == "http\n"
    return count


def test_only_a_gateway_with_its_own_host_has_no_http_thread(tmp_path, manage_cluster, bench_model):
    deployment = manage_cluster(Deployment(tmp_path / "cluster"))
    hosts = [(index, f"role={role}") for index in range(3) for role in ("server", "controller")]
    deployment.initialize_hosts(bench_model, [*hosts, (0, "role=gateway"), (3, "role=gateway")])
    deployment.start()
    deployment.get_gateway(1).wait_until_healthy()
    deployment.run_bench(duration=2)
    deployment.verify_histories()
    assert count_http_threads(deployment, "gateway-0") > 0
    assert count_http_threads(deployment, "gateway-1") == 0
    assert deployment.stop_node("gateway-1", signal.SIGTERM) == 0
