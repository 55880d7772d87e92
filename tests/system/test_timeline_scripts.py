"""Tests the scripts of bench/machines that show where the time of a run goes."""

import gzip
import json
import runpy
import subprocess
import sys
import time
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parents[2] / "bench" / "machines"


def run_script(name, *arguments):
    command = [sys.executable, SCRIPT_DIRECTORY / name, *map(str, arguments)]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def write_capture(directory, name, counters, **fields):
    role = name.partition("-")[0]
    capture = {
        "nodes": [{"name": name, "role": role, "partition": 0 if role == "server" else None}],
        "core_count": 1,
        "duration": 10,
        "counters": counters,
        "gateways": {},
    } | fields
    (directory / name).mkdir()
    (directory / name / "a.timeline.json.gz").write_bytes(
        gzip.compress(json.dumps(capture).encode())
    )


def test_report_reads_the_capture_of_a_machine_without_nodes(tmp_path):
    run_script(
        "capture_timeline.py",
        *("--host", "load", "--run", "a", "--output-directory", tmp_path / "load"),
        *("--start-time", time.time(), "--duration", 3),
    )
    assert "\n| no node | 1 | " in run_script("report_timeline.py", tmp_path)


def test_scraper_sums_counters_across_a_change_of_coordinator(tmp_path, monkeypatch):
    scraper_class = runpy.run_path(str(SCRIPT_DIRECTORY / "capture_timeline.py"))["GatewayScraper"]
    (tmp_path / "deployment/client").mkdir(parents=True)
    (tmp_path / "deployment/client/monitor.token").write_text("token")
    scraper_class.__init__.__globals__["BUNDLE"] = tmp_path
    monkeypatch.setattr("ssl.create_default_context", lambda cafile: None)
    scraper = scraper_class({"name": "gateway-0", "host": "127.0.0.1", "http_port": 0})
    template = (
        "neurocut_epoch {}\nneurocut_step_attempts_total {}\nneurocut_applied_rows_total {}\n"
    )
    # The empty text is a failed scrape. The new coordinator's count exceeds the old one's.
    texts = [template.format(1, 5, 100), template.format(1, 7, 120), "", template.format(2, 9, 150)]
    scraper.fetch_text = lambda path: texts.pop(0)
    while texts:
        scraper.scrape_metrics()
    assert scraper.increases["step_attempts_total"] == 2 + 9
    assert scraper.increases["applied_rows_total"] == 50


def test_report_has_means_and_the_reason_for_each_late_node(tmp_path):
    metrics = {
        'step_attempts_total{outcome="prepared"}': 4,
        'step_completions_total{event="rows",stage="0"}': 4,
        'step_completion_participants_total{event="rows",stage="0"}': 12,
    }
    for share, seconds in (("half", 0.04), ("p90", 0.08), ("last", 0.2)):
        metrics[f'step_completion_seconds_total{{event="rows",stage="0",share="{share}"}}'] = (
            seconds
        )
    for index, (steal, visit_count) in enumerate(((2, 100), (0, 200), (0, 100))):
        name = f"server-{index}"
        metrics[f'node_step_delay_seconds_total{{node="{name}"}}'] = 0.004 * (index + 1)
        metrics[f'server_visits_total{{node="{name}"}}'] = visit_count
        counters = {
            f"process/{name}/user": 3,
            "cpu/user": 4,
            "cpu/steal": steal,
            "cpu/idle": 6 - steal,
        }
        write_capture(tmp_path, name, counters)
    placement = [{"first_partition": 0, "layers": [0, 1]}]
    gateway = {"metrics": metrics, "errors": [], "placement": placement}
    write_capture(tmp_path, "gateway-0", {}, gateways={"gateway-0": gateway})

    report = run_script("report_timeline.py", tmp_path, "a")
    assert "| rows | 3 | 10 | 20 | 50 | 30 |" in report
    assert "| none of these | more work | steal time |\n|---|---|---|\n| 3 | 2 | 1 |" in report
    assert "| server | 3 | 3 | 30 | 0 | 10 | 6.67 | 0 | 53.3 |" in report
