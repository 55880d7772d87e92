"""A seed of the simulation whose cause has no scenario yet."""

import pytest
from harness.processes import BINARY, run_neurocut
from known_issue import check_promise, known_issue

# Any change of the protocol changes the run of every seed, so CI cannot rely on it.
pytestmark = [known_issue, pytest.mark.manual]


def test_unreachable_rows_of_a_batch_delay_no_empty_step():
    result = run_neurocut(seed=21001860, binary=BINARY.with_name("simulate"), check=False)
    output = result.stdout + result.stderr
    check_promise("no liveness" not in output, output)
    assert result.returncode == 0, output
