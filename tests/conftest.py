"""With NEUROCUT_FAIL_ON_SKIP, which .ci/run sets, a skipped test or module fails."""

import os

import pytest


def fail_skipped_report(report: pytest.CollectReport | pytest.TestReport) -> None:
    # pytest reports an expected failure as skipped too.
    is_skipped = report.skipped and not hasattr(report, "wasxfail")
    if is_skipped and os.environ.get("NEUROCUT_FAIL_ON_SKIP"):
        _, _, reason = report.longrepr
        if reason.endswith(" cores"):  # No installation gives a small machine more.
            return
        report.outcome = "failed"
        report.longrepr = f"NEUROCUT_FAIL_ON_SKIP is set. {reason}"


# tryfirst makes this the outermost wrapper, so the expected failures are already marked.
@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    fail_skipped_report((yield).get_result())


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_make_collect_report():
    fail_skipped_report((yield).get_result())
