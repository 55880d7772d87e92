"""Properties of the harness whose violation would make other tests fail or pass wrongly."""

import os
import random
import shutil
import subprocess
import sys

import pytest
from harness.cluster import Deployment
from harness.processes import SOURCE_DIRECTORY

SKIPPING_TESTS = """
import pytest

def test_skip_in_the_body():
    pytest.skip("needs root")

@pytest.mark.skipif(True, reason="needs strace")
def test_skip_by_a_marker():
    pass

def test_skip_on_a_small_machine():
    pytest.skip("needs 16 cores")

@pytest.mark.xfail(strict=True)
def test_expected_failure():
    raise AssertionError
"""


def test_concurrent_deployments_that_draw_one_subnet_get_different_hosts(monkeypatch, tmp_path):
    monkeypatch.setattr(random, "SystemRandom", lambda: random.Random(1))
    deployments = [Deployment(tmp_path), Deployment(tmp_path)]
    assert deployments[0].get_host(0) != deployments[1].get_host(0)


@pytest.mark.parametrize(
    ("value", "expected_summary"),
    [("", "4 skipped, 1 xfailed in"), ("1", "1 failed, 1 skipped, 1 xfailed, 2 errors in")],
)
def test_skips_fail_only_with_fail_on_skip(tmp_path, value, expected_summary):
    shutil.copy(SOURCE_DIRECTORY / "tests/conftest.py", tmp_path)
    (tmp_path / "test_cases.py").write_text(SKIPPING_TESTS)
    (tmp_path / "test_module.py").write_text("import pytest\npytest.importorskip('absent_module')")
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "--continue-on-collection-errors", "--color=no"],
        cwd=tmp_path,
        env=os.environ | {"NEUROCUT_FAIL_ON_SKIP": value},
        capture_output=True,
        text=True,
        check=False,
    )
    assert expected_summary in result.stdout
    assert result.returncode == (1 if value else 0)
