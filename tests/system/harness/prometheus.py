"""Evaluates the shipped alert rules with promtool."""

import json
import shutil
import subprocess

import pytest

from harness.processes import SOURCE_DIRECTORY

PROMETHEUS_DIRECTORY = SOURCE_DIRECTORY / "packaging/prometheus"


def find_program(name):
    return shutil.which(name) or pytest.skip(
        f"{name} is not on PATH; run scripts/install-dependencies --monitoring"
    )


def run_promtool(*arguments, **options):
    command = [find_program("promtool"), *arguments]
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def fetch_metrics(gateway):
    """Returns the value of each series, by its name and labels."""
    lines = gateway.send_request("/metrics").text.split("\n")
    samples = (line.rpartition(" ") for line in lines if line and not line.startswith("#"))
    return {series: float(value) for series, _, value in samples}


class ScrapeRecorder:
    """Scrapes real gateways, and dates the scrapes INTERVAL_SECONDS apart for promtool."""

    INTERVAL_SECONDS = 30

    def __init__(self, gateways, name_prefixes):
        self.gateways = gateways
        self.name_prefixes = name_prefixes
        self.scrapes = []

    @property
    def elapsed_seconds(self):
        return (len(self.scrapes) - 1) * self.INTERVAL_SECONDS

    def scrape_gateways(self):
        self.scrapes.append({})
        for index, gateway in enumerate(self.gateways):
            for series, value in fetch_metrics(gateway).items():
                if series.startswith(self.name_prefixes):
                    name, _, labels = series.partition("{")
                    target = f'job="neurocut",instance="{index}"'
                    self.scrapes[-1][f"{name}{{{target},{labels or '}'}"] = value

    def assert_fired_alerts(self, directory, expected_names, start_seconds, end_seconds):
        """Asserts which alerts fired at any time in the interval."""
        input_series = [
            {"series": series, "values": " ".join(str(s.get(series, "_")) for s in self.scrapes)}
            for series in set().union(*self.scrapes)
        ]
        alerts = f'ALERTS{{alertstate="firing"}}[{end_seconds - start_seconds + 1}s]'
        query = {
            "expr": f"max by (alertname) (max_over_time({alerts}))",
            "eval_time": f"{end_seconds}s",
            "exp_samples": [
                {"labels": f'{{alertname="Neurocut{name}"}}', "value": 1} for name in expected_names
            ],
        }
        interval = f"{self.INTERVAL_SECONDS}s"
        case = {"interval": interval, "input_series": input_series, "promql_expr_test": [query]}
        rule_files = [str(PROMETHEUS_DIRECTORY / "alerts.yml")]
        path = directory / "recorded_test.yml"
        path.write_text(
            json.dumps({"rule_files": rule_files, "evaluation_interval": interval, "tests": [case]})
        )
        run_promtool("test", "rules", path)
