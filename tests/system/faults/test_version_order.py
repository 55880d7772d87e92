"""Versions never go backward between gateways, whatever the wall clocks say."""

import datetime
import itertools
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.faketime import FAKETIME_LIBRARY, build_faketime_preload
from harness.load import CONNECTION_CODES, REFUSAL_CODES
from harness.workload import BENCH_SCORE_REQUEST

OFFSET_DAYS = (-40, 300, 7, -3, 90)


def set_clocks(cluster, preload, first_index):
    """Gives each node an offset. A running node's clock jumps within a second."""
    offsets = itertools.islice(itertools.cycle(OFFSET_DAYS), first_index, None)
    for name, day_count in zip(cluster.nodes, offsets, strict=False):
        clock_file = cluster.directory / f"{name}.clock"
        clock_file.with_suffix(".new").write_text(f"{day_count:+}d\n")
        clock_file.with_suffix(".new").rename(clock_file)
        cluster.command_prefixes[name] = [
            "env",
            f"LD_PRELOAD={preload}",
            f"FAKETIME_TIMESTAMP_FILE={clock_file}",
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
        ]


@pytest.mark.skipif(FAKETIME_LIBRARY is None, reason="needs the libfaketime package")
def test_client_alternates_between_gateways_with_wrong_clocks(create_scenario, tmp_path):
    scenario = create_scenario()
    cluster = scenario.cluster
    preload = build_faketime_preload(tmp_path)
    set_clocks(cluster, preload, 0)
    cluster.start()
    for name in cluster.nodes:
        logged_date = re.search(r"\d{4}-\d\d-\d\d", cluster.get_log_file(name).read_text())[0]
        assert abs(datetime.date.fromisoformat(logged_date) - datetime.date.today()).days >= 2
    scenario.start_load()

    def fetch_version(gateway_index):
        reply = cluster.get_gateway(gateway_index).score_rows(**BENCH_SCORE_REQUEST)
        assert reply["version_age_ms"] < 2000
        return reply["version"]

    versions = []
    with ThreadPoolExecutor(1) as pool:
        for round_index, seconds in enumerate([0.2, 0.2, 1, 1, 3, 3]):
            set_clocks(cluster, preload, round_index + 1)
            paused_index = round_index % 2
            with cluster.pause_nodes(f"gateway-{paused_index}", min_seconds=seconds):
                cluster.wait_for_training(gateway_index=1 - paused_index, step_count=1)
                versions.append(fetch_version(1 - paused_index))
                # The gateway finds this request as it wakes, with its old version in memory.
                waiting_request = pool.submit(fetch_version, paused_index)
            versions.append(waiting_request.result())
            versions += [fetch_version(index % 2) for index in range(20)]
    assert versions == sorted(versions)
    scenario.finish(REFUSAL_CODES + CONNECTION_CODES)
