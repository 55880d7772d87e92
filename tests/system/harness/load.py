"""`neurocut bench` in the background."""

import datetime
import json
import signal
import subprocess

from harness.processes import TIMEOUT_SECONDS, build_command, wait_until
from harness.workload import FAULT_RATES

DEFAULT_OPTIONS = FAULT_RATES | {"warmup": 0, "duration": 900}
DEFAULT_OPTIONS["drain_timeout"] = TIMEOUT_SECONDS // 2
# The failure codes of a cluster that cannot score, and of a gateway that is down or paused.
REFUSAL_CODES = ("stale_version", "unavailable", "overloaded")
CONNECTION_CODES = ("connection_lost", "no_connection", "timeout")


class Load:
    """Runs from its construction until stop(), and records a history for the cluster."""

    def __init__(self, cluster, urls=None, **options):
        history_file = cluster.add_history_file()
        self.report_file = history_file.with_suffix(".json")
        self.output_file = history_file.with_suffix(".output")
        command = build_command(
            "bench",
            *(f"--url={url}" for url in urls or cluster.list_urls()),
            history=history_file,
            json=self.report_file,
            **DEFAULT_OPTIONS | cluster.get_client_options() | options,
        )
        self.start_time = datetime.datetime.now().astimezone()
        with self.output_file.open("w") as output:
            self.process = subprocess.Popen(command, stdout=output, stderr=output)

    def read_progress(self):
        """Returns the columns of each progress line: second, scores/s, p50 ms and so on."""
        text = self.output_file.read_text()
        assert self.process.poll() is None, text
        rows = (line.split() for line in text.splitlines())
        return [row for row in rows if len(row) >= 9 and row[0].isdigit()]

    def wait_for_progress(self, line_count=1):
        expected_count = len(self.read_progress()) + line_count
        wait_until(lambda: len(self.read_progress()) >= expected_count, "bench reports progress")

    def stop(self):
        """Returns the JSON report."""
        self.process.send_signal(signal.SIGINT)
        self.process.wait(TIMEOUT_SECONDS)
        assert self.report_file.exists(), self.output_file.read_text()
        return json.loads(self.report_file.read_text())

    def kill(self):
        self.process.kill()
        self.process.wait()

    def print_output(self):
        print(f"--- {self.output_file}, from {self.start_time}\n{self.output_file.read_text()}")
