"""Three times the load that the cluster can serve."""

import os

import pytest
from harness.load import REFUSAL_CODES
from harness.workload import BENCH_MODEL

# Beside saturated scoring, even a step of one batch takes about a second without priority.
HEAVY_MODEL = BENCH_MODEL + "fan_out = 1000\n"


def run_load(scenario, rate, line_count):
    load = scenario.start_load(score_rate=rate, train_rate=rate / 2)
    load.wait_for_progress(line_count)
    return scenario.check_load(set(REFUSAL_CODES) - {"stale_version"})["scoring"]


@pytest.mark.needs_all_cores
@pytest.mark.parametrize("model_text", [BENCH_MODEL, HEAVY_MODEL], ids=["default", "heavy"])
def test_three_times_the_capacity(create_scenario, model_text):
    scenario = create_scenario(model_text=model_text)
    cluster = scenario.cluster
    # One core for all servers keeps the capacity low on any machine.
    core = str(max(os.sched_getaffinity(0)))
    for name in cluster.list_names("server"):
        cluster.command_prefixes[name] = ["taskset", "--cpu-list", core]
    cluster.start()

    rate = 1000
    while not (scoring := run_load(scenario, rate, line_count=2))["failures"]:
        rate *= 2
    capacity = max(scoring["admitted_per_second"], rate / 2)
    scoring = run_load(scenario, 3 * capacity, line_count=5)
    print(f"capacity: {capacity:.0f} scores a second; at three times that: {scoring}")
    assert scoring["admitted_per_second"] > 0
    assert scoring["failures"]["overloaded"] > 0

    cluster.wait_until_healthy()
    scenario.start_load(score_rate=10, train_rate=100)
    scenario.finish(threads=len(os.sched_getaffinity(0)))
