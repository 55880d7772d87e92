"""`neurocut up` obeys the limits of a control group above its own."""

import pytest
from harness.cluster import Cluster
from harness.mounts import require_namespaces, write_binary_wrapper


@pytest.fixture
def create_limited_cluster(tmp_path, manage_cluster):
    require_namespaces()

    def create_cluster(file_name, limit):
        (tmp_path / "cgroup/parent/child").mkdir(parents=True)
        (tmp_path / "cgroup/parent" / file_name).write_text(limit)
        files = {
            "/proc/$$/cgroup": "0::/parent/child\n",
            "/proc/$$/mountinfo": f"35 24 0:30 / {tmp_path}/cgroup rw - cgroup2 cgroup2 rw\n",
        }
        binary = write_binary_wrapper(tmp_path / "mounts", files)
        return manage_cluster(Cluster(tmp_path / "data", binary))

    return create_cluster


def test_cpu_quota_limits_thread_count(create_limited_cluster, payment_model):
    cluster = create_limited_cluster("cpu.max", "150000 100000\n")
    cluster.start(model=payment_model, servers=1, port=0)
    assert "with 1 threads" in (cluster.directory / "logs/server-0.log").read_text()


def test_memory_limit_refuses_large_cluster(create_limited_cluster, payment_model):
    cluster = create_limited_cluster("memory.max", "20000000\n")
    result = cluster.start(model=payment_model, servers=6, port=0, check=False)
    assert result.returncode > 0
    assert "20 MB is available" in result.stderr
