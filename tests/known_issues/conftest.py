"""Strict expected failures for the bugs of docs/known-issues.md."""

import contextlib
import os
import random
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness.cluster import Cluster
from harness.fault_cluster import FaultCluster
from harness.namespaces import (
    REQUIRED_PROGRAMS,
    NamespaceCluster,
    can_create_namespaces,
    enter_new_namespace,
)
from harness.workload import PAYMENT_MODEL


def require_namespaces():
    if not can_create_namespaces():
        pytest.skip(f"needs root for namespaces, and {REQUIRED_PROGRAMS}")


@pytest.fixture
def resources(tmp_path):
    """An ExitStack that is closed after the test. tmp_path is removed last."""
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path, ignore_errors=True)
        yield stack


@pytest.fixture
def private_network(resources):
    """Runs the test in a network namespace that has only a loopback device."""
    require_namespaces()
    resources.enter_context(enter_new_namespace())
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@pytest.fixture
def three_cores(resources):
    """Pins the test and its processes, for a bug whose frequency may depend on the core count."""
    cores = os.sched_getaffinity(0)
    resources.callback(os.sched_setaffinity, 0, cores)
    os.sched_setaffinity(0, random.Random(os.getpid()).sample(sorted(cores), min(3, len(cores))))


@pytest.fixture
def create_cluster(tmp_path, resources):
    """Returns a cluster object that is stopped after the test, and the path of its model."""

    def create_new_cluster(cluster_class, model_text):
        directory = Path(tempfile.mkdtemp(dir=tmp_path))
        model_path = directory / "model.toml"
        model_path.write_text(model_text)
        cluster = cluster_class(directory / "cluster")
        resources.callback(cluster.print_logs)
        resources.callback(cluster.stop)
        return cluster, model_path

    return create_new_cluster


@pytest.fixture
def start_cluster(create_cluster):
    """Takes the options of `neurocut up`, and returns a running Cluster of one server."""

    def start_new_cluster(model_text=PAYMENT_MODEL, **options):
        cluster, model_path = create_cluster(Cluster, model_text)
        defaults = {"servers": 1, "replicas": 1, "threads": 1, "gateway_threads": 1, "port": 0}
        cluster.start(**{"model": model_path} | defaults | options)
        return cluster

    return start_new_cluster


@pytest.fixture
def configure_cluster(create_cluster):
    """Takes a FaultCluster class and the options of its configure(). Starts no node."""

    def configure_new_cluster(cluster_class=FaultCluster, model_text=PAYMENT_MODEL, **options):
        if cluster_class is NamespaceCluster:
            require_namespaces()
        cluster, model_path = create_cluster(cluster_class, model_text)
        defaults = {"model": model_path, "partitions": 1, "replicas": 2, "gateways": 1}
        cluster.configure(**defaults | options)
        return cluster

    return configure_new_cluster
