"""Commands obey the limits of a control group above their own."""

import subprocess

from harness.cluster import Cluster
from harness.mounts import require_namespaces, write_binary_wrapper
from harness.processes import build_command, get_error_output, wait_until


def write_limited_binary(directory, file_name, limit):
    require_namespaces()
    (directory / "cgroup/parent/child").mkdir(parents=True)
    (directory / "cgroup/parent" / file_name).write_text(limit)
    files = {
        "/proc/$$/cgroup": "0::/parent/child\n",
        "/proc/$$/mountinfo": f"35 24 0:30 / {directory}/cgroup rw - cgroup2 cgroup2 rw\n",
    }
    return write_binary_wrapper(directory / "mounts", files)


def test_cpu_quota_limits_thread_count(tmp_path, payment_model):
    binary = write_limited_binary(tmp_path, "cpu.max", "150000 100000\n")
    options = {"model": payment_model, "servers": 1, "port": 0, "data_dir": tmp_path / "data"}
    log_file = tmp_path / "data/logs/server-0.log"
    with subprocess.Popen(build_command("up", binary=binary, **options)) as process:
        try:
            wait_until(lambda: log_file.exists() and log_file.read_text(), "the server has started")
        finally:
            process.terminate()
    assert "with 1 threads" in log_file.read_text()


def test_memory_limit_bounds_sizing(tmp_path, payment_model):
    binary = write_limited_binary(tmp_path, "memory.max", "5000000\n")
    hosts_file = tmp_path / "hosts.txt"
    hosts_file.write_text("".join(f"127.0.0.{index + 1} zone-{index}\n" for index in range(3)))
    options = {"model": payment_model, "hosts": hosts_file, "output": tmp_path / "deployment"}
    assert " 5 MB" in get_error_output("init", binary=binary, **options)


def test_memory_limit_refuses_large_cluster(tmp_path, payment_model, manage_cluster):
    binary = write_limited_binary(tmp_path, "memory.max", "20000000\n")
    cluster = manage_cluster(Cluster(tmp_path / "data"))
    # --detach would fork, and the limit's files are mounted for one process id only.
    options = {"model": payment_model, "servers": 6, "port": 0, "data_dir": cluster.directory}
    assert "20 MB is available" in get_error_output("up", binary=binary, **options)
