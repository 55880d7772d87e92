"""Commands, processes and waiting."""

import os
import ssl
import subprocess
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("NEUROCUT_BINARY", SOURCE_DIRECTORY / "build/bin/neurocut"))
# Bounds a hung test. No test asserts a duration.
TIMEOUT_SECONDS = 120


def build_command(*arguments, binary=BINARY, **options):
    """Appends each option as --name VALUE. True gives a flag, and None or False nothing."""
    command = [str(binary), *map(str, arguments)]
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            command.append(flag)
        elif value is not None and value is not False:
            command += [flag, str(value)]
    return command


def run_neurocut(*arguments, check=True, timeout_seconds=2 * TIMEOUT_SECONDS, **options):
    result = subprocess.run(
        build_command(*arguments, **options),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
    )
    assert not check or result.returncode == 0, f"{result.args}\n{result.stdout}\n{result.stderr}"
    return result


def get_error_output(*arguments, **options):
    """Runs a command that must fail, and returns its standard error."""
    result = run_neurocut(*arguments, check=False, **options)
    assert result.returncode > 0, f"{result.args}\n{result.stdout}"
    return result.stderr


def wait_until(condition, description, timeout_seconds=TIMEOUT_SECONDS):
    """Returns the first true result of condition(). A connection error counts as false."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            result = condition()
        except (ConnectionError, ssl.SSLEOFError, ssl.SSLZeroReturnError, TimeoutError) as error:
            result = error
        else:
            if result:
                return result
        assert time.monotonic() < deadline, f"timed out waiting until {description}: {result!r}"
        time.sleep(0.05)


def read_process_state(pid):
    """Returns the state letter and the parent's process id, or None if the process is gone."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return fields[0], int(fields[1])


def is_running(pid):
    state = read_process_state(pid)
    if state is None:
        return False
    # The main thread is a zombie as soon as it ends, while other threads may still hold sockets.
    return state[0] not in "ZX" or len(list_threads(pid)) > 1


def is_stopped(pid):
    """Whether no thread runs. Threads go on for a while after kill() has sent SIGSTOP."""
    states = [read_process_state(thread_id) for thread_id in list_threads(pid)]
    return all(state is None or state[0] in "TtZX" for state in states)


def list_threads(pid):
    try:
        return [int(path.name) for path in Path(f"/proc/{pid}/task").iterdir()]
    except OSError:
        return []


def measure_resident_megabytes(pid):
    page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE") / 1e6


def list_descendants(pid):
    children = {}
    for entry in Path("/proc").glob("[0-9]*"):
        if state := read_process_state(entry.name):
            children.setdefault(state[1], []).append(int(entry.name))
    family = [pid]
    for parent in family:
        family += children.get(parent, [])
    return family[1:]


def wait_for_exit(pids):
    wait_until(lambda: not any(map(is_running, pids)), f"processes {pids} have ended")
