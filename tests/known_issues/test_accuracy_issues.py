"""Models that learn less than they should."""

import re

import pytest
from harness.processes import BINARY, SOURCE_DIRECTORY, run_neurocut
from known_issue import check_promise, known_issue

pytestmark = known_issue


@pytest.mark.manual
def test_default_network_stays_ahead_of_logistic_regression():
    """Like the `learning` check of `verify`, on the reference. It takes 2 minutes of CPU time."""
    output = run_neurocut(
        SOURCE_DIRECTORY / "examples/small.toml",
        binary=BINARY.with_name("model_learning"),
        rows=1_200_000,
        step_rows=100,
        intervals=4,
        timeout_seconds=1800,
    ).stdout
    loss, baseline_loss = map(float, re.findall(r"loss (\S+) baseline (\S+)", output)[-1])
    check_promise(loss < baseline_loss, output)
