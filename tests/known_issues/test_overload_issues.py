"""Overloads that miss the targets of docs/failures.md."""

import subprocess
import sys
from pathlib import Path

import pytest
from known_issue import check_promise, known_issue

pytestmark = known_issue

BENCHMARK = Path(__file__).resolve().parents[2] / "bench/faults/overload_targets.py"


@pytest.mark.manual
@pytest.mark.parametrize(("case", "rate"), [("poisson", 20_000), ("grpc-timer-40", 6300)])
def test_overload_of_one_gateway_thread_meets_the_targets(case, rate):
    """It takes 35 s and about ten idle cores. A much faster processor needs a higher rate."""
    command = [sys.executable, BENCHMARK, "--cases", case, "--rate", str(rate), "--runs", "1"]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    assert "Verification passed" in output, output
    check_promise("1 of 1 runs passed" in output, output)
