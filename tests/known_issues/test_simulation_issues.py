"""Seeds of the simulation that fail its liveness check."""

import pytest
from harness.processes import BINARY, run_neurocut
from known_issue import check_promise, known_issue

# Any change of the protocol changes the run of every seed, so CI cannot rely on these.
pytestmark = [known_issue, pytest.mark.manual]


@pytest.mark.parametrize(
    "arguments",
    [
        "--seed 5300087",
        "--seed 440038 --admin --noise faults",
        "--seed 500196 --admin --node-changes",
        *(f"--seed {seed} --noise always" for seed in (59, 8000010, 8100004, 8600011)),
    ],
)
def test_seed_passes_the_liveness_check(arguments):
    result = run_neurocut(*arguments.split(), binary=BINARY.with_name("simulate"), check=False)
    output = result.stdout + result.stderr
    check_promise("no liveness" not in output and "no progress" not in output, output)
    assert result.returncode == 0, output
