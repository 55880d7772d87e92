import contextlib
import shutil
import tempfile
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster, Deployment  # noqa: E402
from harness.workload import BENCH_MODEL, PAYMENT_MODEL  # noqa: E402


@pytest.fixture
def tmp_path(tmp_path):
    """Removed after the test: each etcd member takes 130 MB, and a whole run would leave 28 GB."""
    yield tmp_path
    shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def payment_model(tmp_path):
    path = tmp_path / "payment.toml"
    path.write_text(PAYMENT_MODEL)
    return path


@pytest.fixture
def bench_model(tmp_path):
    path = tmp_path / "bench.toml"
    path.write_text(BENCH_MODEL)
    return path


@pytest.fixture
def manage_cluster(tmp_path):
    """Stops each given cluster after the test, and prints its logs, before tmp_path is removed."""
    with contextlib.ExitStack() as stack:

        def register_cluster(cluster):
            stack.callback(cluster.print_logs)
            stack.callback(cluster.stop)
            return cluster

        yield register_cluster


@pytest.fixture
def start_cluster(tmp_path, manage_cluster, payment_model):
    """Takes the options of `neurocut up`, and returns a running Cluster."""

    def start_new_cluster(**options):
        cluster = manage_cluster(Cluster(Path(tempfile.mkdtemp(dir=tmp_path)) / "data"))
        defaults = {"model": payment_model, "servers": 6, "port": 0, "threads": 1}
        cluster.start(**defaults | options)
        return cluster

    return start_new_cluster


@pytest.fixture
def create_deployment(tmp_path, manage_cluster, payment_model):
    """Takes a host count and the options of `neurocut init`. Starts no node."""

    def create_new_deployment(host_count=3, model=payment_model, **options):
        deployment = manage_cluster(Deployment(Path(tempfile.mkdtemp(dir=tmp_path)) / "cluster"))
        deployment.initialize(model, host_count, **options)
        return deployment

    return create_new_deployment
