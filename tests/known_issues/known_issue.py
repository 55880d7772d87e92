"""The expected-failure marker, and helpers that several test files use.

A test reports its bug only through check_promise. Any other exception, such as an AssertionError
of the set-up, fails the test. CPU load may make a bug likelier to show, but must not hide it.
"""

import os
import re
import subprocess
import time

import pytest
from harness.processes import build_command
from harness.workload import PROBE_ROWS


class BrokenPromiseError(Exception):
    pass


known_issue = pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="see docs/known-issues.md"
)
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def check_promise(is_kept, description):
    if not is_kept:
        raise BrokenPromiseError(description)


def poll_condition(condition, timeout_seconds):
    """Returns whether condition() became true within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.1)
    return False


def is_scoring(gateway):
    return gateway.send_request("/v1/score", {"transactions": PROBE_ROWS[:1]}).status_code == 200


def create_snapshot(cluster):
    """Returns the snapshot's version."""
    return int(re.search(r"version (\d+)", cluster.run_client("snapshot", "create").stdout)[1])


def start_client(resources, cluster, *arguments, **options):
    """Like run_client, in the background. `resources` kills the process."""
    urls = [f"--url={url}" for url in cluster.list_urls()]
    command = build_command(*arguments, *urls, **options | cluster.get_client_options())
    process = resources.enter_context(subprocess.Popen(command, stdin=subprocess.DEVNULL))
    resources.callback(process.kill)
    return process
