"""Replaces system files for one process, in a mount namespace of its own. Needs root."""

import shlex
import subprocess

import pytest

from harness.processes import BINARY


def require_namespaces():
    if subprocess.run(["unshare", "--mount", "--net", "true"], capture_output=True).returncode:
        pytest.skip("needs root for mount and network namespaces")


def write_binary_wrapper(directory, contents_by_path):
    """Returns a script that runs neurocut with those files. $$ in a path is the process id."""
    directory.mkdir()
    commands = []
    for index, (path, content) in enumerate(contents_by_path.items()):
        source = directory / str(index)
        source.write_text(content)
        commands.append(f"mount --no-mtab --bind {shlex.quote(str(source))} {path}")
    script = " && ".join([*commands, 'exec "$0" "$@"'])
    command = shlex.join(["unshare", "--mount", "sh", "-c", script, str(BINARY)])
    wrapper = directory / "neurocut"
    wrapper.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    wrapper.chmod(0o755)
    return wrapper
