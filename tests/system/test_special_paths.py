"""Commands whose paths are pipes, links or mount points, or whose standard streams are closed."""

import os
import shlex
import signal
import stat
import subprocess

import pytest
from harness.cluster import Cluster
from harness.mounts import require_namespaces
from harness.processes import (
    BINARY,
    TIMEOUT_SECONDS,
    build_command,
    get_error_output,
    is_running,
    run_neurocut,
    wait_for_exit,
)
from harness.workload import PAYMENT_MODEL
from test_resize import get_layout, train_and_stop


def write_wrapper(path, script):
    """Returns a program that runs the shell `script`, in which "$@" is the neurocut command."""
    path.write_text(f'#!/bin/sh\nset -- {shlex.quote(str(BINARY))} "$@"\n{script}\n')
    path.chmod(0o755)
    return path


def write_mount_wrapper(path, volume, mount_point):
    """Returns a program that runs neurocut with `volume` mounted, in a namespace of its own."""
    require_namespaces()
    mount = shlex.join(["mount", "--no-mtab", "--bind", str(volume), str(mount_point)])
    script = shlex.quote(f'{mount} && exec "$0" "$@"')
    return write_wrapper(path, f'exec unshare --mount sh -c {script} "$@"')


def test_history_replaces_only_a_regular_file(start_cluster, bench_model, tmp_path):
    cluster = start_cluster(model=bench_model, servers=1)
    options = {"score_rate": 20, "train_rate": 20, "warmup": 0, "duration": 1, "check": False}
    pipe, target, link = tmp_path / "pipe", tmp_path / "target", tmp_path / "link"
    os.mkfifo(pipe)
    result = cluster.run_client("bench", history=pipe, **options)
    assert stat.S_ISFIFO(pipe.stat().st_mode)
    assert (result.returncode, result.stdout) == (1, "")
    assert "not a regular file" in result.stderr

    target.touch()
    link.symlink_to(target)
    cluster.run_client("bench", history=link, **options)
    assert link.is_symlink()
    assert target.stat().st_size > 0


@pytest.mark.parametrize("command", ["init", "up"])
def test_model_from_a_pipe_is_refused(tmp_path, command):
    (tmp_path / "hosts.txt").write_text("127.0.0.2 a\n127.0.0.3 b\n127.0.0.4 c\n")
    options = {
        "init": {"hosts": "hosts.txt", "output": "deployment"},
        "up": {"data_dir": "data", "port": 0, "servers": 1, "detach": True},
    }
    result = subprocess.run(
        build_command(command, model="/dev/stdin", **options[command]),
        input=PAYMENT_MODEL,
        cwd=tmp_path,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == 1
    assert "not a regular file" in result.stderr
    assert not list(tmp_path.rglob("cluster.toml"))


@pytest.mark.parametrize("kind", ["link", "working directory", "mount point"])
def test_export_fills_any_empty_directory(start_cluster, tmp_path, kind):
    cluster = start_cluster(servers=1)
    volume, path = tmp_path / "volume", tmp_path / "backup"
    volume.mkdir()
    inode = volume.stat().st_ino
    if kind == "link":
        path.symlink_to(volume)
    elif kind == "working directory":
        path = "."
        script = f'cd {shlex.quote(str(volume))} && exec "$@"'
        cluster.binary = write_wrapper(tmp_path / "neurocut", script)
    else:
        path.mkdir()
        cluster.binary = write_mount_wrapper(tmp_path / "neurocut", volume, path)
    cluster.run_client("export", path)
    cluster.binary = BINARY
    assert path.is_symlink() if kind == "link" else volume.stat().st_ino == inode
    assert not list(tmp_path.rglob("*partial*"))
    restored = start_cluster(model=volume, servers=1)
    assert restored.get_gateway().get_model_state() == cluster.get_gateway().get_model_state()


@pytest.mark.parametrize("path", ["volume", "new/."])
def test_init_fills_a_new_file_system_or_directory(tmp_path, payment_model, path):
    (tmp_path / "volume/lost+found").mkdir(parents=True)
    (tmp_path / "hosts.txt").write_text("127.0.0.2 a\n127.0.0.3 b\n127.0.0.4 c\n")
    run_neurocut(
        "init", model=payment_model, hosts=tmp_path / "hosts.txt", output=f"{tmp_path}/{path}"
    )
    assert (tmp_path / path / "cluster.toml").exists()


def create_cluster_on_volume(tmp_path, subdirectory, kind):
    """Returns a cluster whose `subdirectory` is on tmp_path/volume. Starts nothing."""
    cluster = Cluster(tmp_path / "data")
    volume, path = tmp_path / "volume", cluster.directory / subdirectory
    volume.mkdir()
    path.parent.mkdir(parents=True)
    if kind == "link":
        path.symlink_to(volume)
    else:
        path.mkdir()
        cluster.binary = write_mount_wrapper(tmp_path / "neurocut", volume, path)
    return cluster


@pytest.mark.parametrize("kind", ["link", "mount point"])
def test_resize_keeps_the_nodes_on_their_volume(tmp_path, manage_cluster, payment_model, kind):
    cluster = manage_cluster(create_cluster_on_volume(tmp_path, "nodes", kind))
    (tmp_path / "volume/notes").touch()
    cluster.start(model=payment_model, servers=2, replicas=1, port=0, threads=1)
    check_state = train_and_stop(cluster)
    cluster.start(servers=1)
    assert get_layout(cluster) == (1, 1)
    check_state()
    names = {node["name"] for node in cluster.list_nodes()}
    assert {path.name for path in (tmp_path / "volume").iterdir()} == {*names, "notes"}


@pytest.mark.parametrize("kind", ["link", "mount point"])
def test_resize_refuses_to_delete_a_nodes_volume(tmp_path, manage_cluster, payment_model, kind):
    cluster = manage_cluster(create_cluster_on_volume(tmp_path, "nodes/controller-0", kind))
    cluster.start(model=payment_model, servers=1, port=0, threads=1)
    check_state = train_and_stop(cluster)
    options = {"binary": cluster.binary, "data_dir": cluster.directory, "detach": True}
    assert "nodes/controller-0" in get_error_output("up", servers=2, **options)
    cluster.start()
    assert get_layout(cluster) == (1, 1)
    check_state()


@pytest.mark.parametrize("redirection", ["<&-", ">&-", "2>&-"])
def test_down_stops_a_cluster_that_started_with_a_closed_stream(
    tmp_path, manage_cluster, payment_model, redirection
):
    wrapper = write_wrapper(tmp_path / "neurocut", f'exec "$@" {redirection}')
    cluster = manage_cluster(Cluster(tmp_path / "data", wrapper))
    cluster.start(model=payment_model, servers=1, port=0, threads=1)
    cluster.binary = BINARY
    pids = cluster.list_pids()
    try:
        assert "not running" not in run_neurocut("down", data_dir=cluster.directory).stdout
        wait_for_exit(pids)
    finally:
        if is_running(pids[0]):
            os.kill(pids[0], signal.SIGKILL)
