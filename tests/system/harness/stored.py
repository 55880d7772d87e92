"""The files that releases wrote, in tests/system/stored."""

import tarfile
from pathlib import Path

from harness.processes import run_neurocut

STORED_DIRECTORY = Path(__file__).parents[1] / "stored"


def extract_stored_files(name, directory, is_copy=False):
    """Extracts clusters as originals that are upgraded in place, or as confirmed copies.

    The log of 622ba7d2 or later names its own inode, so such a cluster is always a copy.
    """
    with tarfile.open(STORED_DIRECTORY / name) as archive:
        archive.extractall(directory)
        paths = [directory / member for member in archive.getnames()]
    for path in paths:
        if not path.match("nodes/controller-0/log"):
            continue
        if is_copy or (path / "origin").exists():
            run_neurocut("confirm-move", data_dir=path.parents[2])
            continue
        # An original was written after its birth.
        for log_directory in path.parents[1].glob("*/log"):
            max(log_directory.glob("log-*")).touch()
