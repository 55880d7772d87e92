"""Checks every rule on clusters that go through each kind of fault."""

import os
import shutil
import subprocess
import sys

import pytest
from check_history import check_history
from history_file import read_histories
from run_local import SOURCE_DIRECTORY, UNSHARE_COMMAND

BINARY = os.environ.get("NEUROCUT_BINARY", "build/bin/neurocut")
ROUND_COUNT = 5  # These rounds start 14 faults, one of each kind.


@pytest.mark.parametrize(
    ("seed", "round_count", "link_round_count"), [(1, ROUND_COUNT, 0), (2, 2, 1), (3, 1, 2)]
)
def test_promises_hold_under_faults(tmp_path, seed, round_count, link_round_count):
    if subprocess.call([*UNSHARE_COMMAND, "--time", "/usr/sbin/nft", "add table ip probe"]) != 0:
        pytest.skip("needs nftables and network, mount, PID and time namespaces")
    directory = tmp_path / "run"
    command = [sys.executable, SOURCE_DIRECTORY / "run_local.py", f"--binary={BINARY}"]
    command += [f"--seed={seed}", f"--rounds={round_count}", "--max-fault-seconds=4"]
    command += [f"--link-rounds={link_round_count}"]
    exit_code = subprocess.call([*command, f"--output-directory={directory}"])
    shutil.rmtree(directory / "disks", ignore_errors=True)
    assert exit_code == 0, f"the nodes' logs are in {directory}"

    report = check_history(read_histories([directory / "history.jsonl.gz"]), directory / "network")
    print(report)
    assert not report.violations
    assert not report.get_unused_rules()
