"""The archive and the .deb, unpacked outside the checkout."""

import subprocess
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import BINARY, SOURCE_DIRECTORY


def list_mapped_files(pid):
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return {line[line.index("/") :] for line in lines if " r-xp " in line and "/" in line}


def test_packages_run_on_their_own_files_and_glibc(tmp_path, manage_cluster, bench_model):
    build_script = SOURCE_DIRECTORY / "packaging/build-packages"
    output = subprocess.check_output([build_script, BINARY.parents[1], tmp_path], text=True)
    archive, package = output.splitlines()
    root = tmp_path / "unpacked files"
    subprocess.check_call(["dpkg-deb", "--extract", package, root])
    subprocess.check_call(["tar", "--extract", "--file", archive, "--directory", root])
    assert (root / "lib/systemd/system/neurocut@.service").exists()
    glibc_files = subprocess.check_output(["dpkg-query", "--listfiles", "libc6"], text=True)
    glibc_paths = {Path(line).resolve() for line in glibc_files.splitlines()}

    for index, binary in enumerate(
        [next(root.glob("neurocut-*/bin/*")), root / "usr/bin/neurocut"]
    ):
        cluster = manage_cluster(Cluster(tmp_path / f"data-{index}", binary))
        cluster.start(model=bench_model, servers=3, port=0, secure=True, threads=1)
        cluster.run_bench(duration=1)
        cluster.verify_histories()
        paths = {Path(name) for pid in cluster.list_pids() for name in list_mapped_files(pid)}
        assert "etcd" in {path.name for path in paths}
        assert {path for path in paths if not path.is_relative_to(root)} <= glibc_paths
        cluster.stop()
