"""Controller disks that leave etcd too little room."""

import itertools
import shutil
import subprocess

import pytest
from harness.admin import ACTIONS_PATH
from harness.workload import make_batch
from known_issue import check_promise, known_issue, needs_root, poll_condition

pytestmark = known_issue

WAL_FILE_BYTES = 64_000_000


def fill_wal(gateway, directory, target_bytes):
    """Stands for hours of empty steps. An action's record has the admin state, of up to 60 kB."""
    version, indices = gateway.get_status()["version"], itertools.count()
    [path] = directory.glob("etcd/member-*/member/wal/*.wal")
    while (missing_bytes := target_bytes - len(path.read_bytes().rstrip(b"\0"))) > 0:
        for index in itertools.islice(indices, max(1, missing_bytes // 100_000)):
            action = {"action": "pause", "producer_id": f"{index % 250:0128}"}
            action |= {"request_id": f"{index:064}", "seen_version": version}
            version = gateway.fetch_json(ACTIONS_PATH, action)["version"]


@needs_root
@pytest.mark.manual
def test_controllers_with_10_mb_free_outlast_the_rotation_of_etcds_log(
    configure_cluster, resources, tmp_path
):
    cluster = configure_cluster(replicas=1, checkpoint_interval_ms=1000)
    names = cluster.list_names("controller")
    directories = [cluster.get_data_directory(name) for name in names]
    for name, directory in zip(names, directories, strict=True):
        directory.mkdir(parents=True)
        subprocess.run(["/usr/sbin/mkfs.ext4", "-q", "-m0", tmp_path / name, "500M"], check=True)
        subprocess.run(["mount", "-o", "loop", tmp_path / name, directory], check=True)
        resources.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        (directory / "lost+found").rmdir()
    cluster.start()
    gateway = cluster.get_gateway()
    gateway.train_batch(make_batch(0))
    cluster.run_client("archive", tmp_path / "archive")  # The trimmed log then frees no space.
    fill_wal(gateway, directories[0], WAL_FILE_BYTES - 220_000)
    for directory in directories:
        filler_bytes = shutil.disk_usage(directory).free - 10_000_000
        subprocess.run(["fallocate", "-l", str(filler_bytes), directory / "filler"], check=True)
    has_exited = poll_condition(
        lambda: any(cluster.processes[name].poll() is not None for name in names), 120
    )
    check_promise(not has_exited, "a controller has exited")
