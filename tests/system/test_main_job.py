"""bench/main-job, with a stand-in for the program that records its arguments."""

import os
import subprocess

from harness.processes import SOURCE_DIRECTORY, TIMEOUT_SECONDS

RECORDING_PROGRAM = """#!/bin/bash
case $1 in
  up) mkdir "$5" && echo '"https://gateway"' > "$5/nodes.json" && touch "$5/admin.token" ;;
  bench) while [[ $1 != --history ]]; do shift; done; touch "$2" ;;
  verify) echo "verified $(($# - 1)) histories" ;;
esac
"""


def test_main_job_keeps_the_history_of_each_run(tmp_path):
    program = tmp_path / "neurocut"
    program.write_text(RECORDING_PROGRAM)
    program.chmod(0o755)
    output = subprocess.check_output(
        [SOURCE_DIRECTORY / "bench/main-job", "1", "1"],
        env=os.environ | {"NEUROCUT": str(program)},
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert "verified 2 histories" in output
