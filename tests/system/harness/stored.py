"""The files that releases wrote, in tests/system/stored."""

import tarfile
from pathlib import Path

from harness.processes import run_neurocut

STORED_DIRECTORY = Path(__file__).parents[1] / "stored"


def extract_stored_files(name, directory):
    """An extracted cluster is a copy, so this confirms the move."""
    with tarfile.open(STORED_DIRECTORY / name) as archive:
        archive.extractall(directory)
        paths = [directory / member for member in archive.getnames()]
    for path in paths:
        if path.match("nodes/controller-0/log"):
            run_neurocut("confirm-move", data_dir=path.parents[2])
