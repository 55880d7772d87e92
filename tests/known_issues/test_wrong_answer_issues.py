"""Scores with a wrong age, and labels that are not learned."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.faketime import build_faketime_preload
from harness.feed_traffic import generate_rows, write_rows
from harness.processes import run_neurocut
from harness.workload import PROBE_ROWS, make_batch
from known_issue import check_promise, known_issue

pytestmark = known_issue

FREEZE_SECONDS = 3


def write_clock_offset(path, offset_seconds):
    path.with_suffix(".new").write_text(f"{offset_seconds:+.3f}\n")
    path.with_suffix(".new").rename(path)


def test_gateway_whose_clock_was_frozen_serves_no_stale_version(
    configure_cluster, resources, tmp_path
):
    """SIGSTOP and libfaketime emulate a paused virtual machine, whose clocks do not advance."""
    preload = build_faketime_preload(tmp_path)
    clock_path, offset_seconds = tmp_path / "clock", 0
    write_clock_offset(clock_path, offset_seconds)
    cluster = configure_cluster(replicas=1, gateways=2)
    cluster.command_prefixes["gateway-0"] = [
        "env",
        f"LD_PRELOAD={preload}",
        f"FAKETIME_TIMESTAMP_FILE={clock_path}",
        "FAKETIME_NO_CACHE=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=0",
    ]
    cluster.start()
    pool = resources.enter_context(ThreadPoolExecutor(16))
    gateway, body = cluster.get_gateway(0), {"transactions": PROBE_ROWS[:1]}
    for sequence in range(15):
        gateway.score_rows(PROBE_ROWS)
        with contextlib.ExitStack() as freeze:
            # The paused server keeps the scores in flight until the gateway is frozen.
            with cluster.pause_nodes("server-0"):
                requests = [pool.submit(gateway.send_request, "/v1/score", body) for _ in range(4)]
                time.sleep(0.15)
                freeze.enter_context(cluster.pause_nodes("gateway-0"))
                freeze_time = time.monotonic()
            later_version = cluster.get_gateway(1).train_batch(make_batch(sequence))["version"]
            time.sleep(FREEZE_SECONDS)
            offset_seconds -= time.monotonic() - freeze_time
            write_clock_offset(clock_path, offset_seconds)
            requests = [request for request in requests if not request.done()]
        for response in (request.result() for request in requests):
            check_promise(
                response.status_code != 200 or response.body["version"] >= later_version,
                f"{FREEZE_SECONDS} s after version {later_version}, a score got {response.text}",
            )


def test_first_batch_is_learned_like_a_later_one(start_cluster):
    """Only the terminal t0 has frauds. The earlier batch of 100 rows has no field and no effect."""
    rows = [{"terminal": f"t{index % 20}"} for index in range(4000)]
    labels = [int(row["terminal"] == "t0") for row in rows]
    empty_batch = {"transactions": [{}] * 100, "labels": labels[:100]}
    logit_gaps = []
    for earlier_batches in ([], [empty_batch]):
        gateway = start_cluster().get_gateway()
        for sequence, batch in enumerate(
            [*earlier_batches, {"transactions": rows, "labels": labels}]
        ):
            gateway.train_batch({"producer_id": "ledger", "sequence": sequence} | batch)
        fraud_logit, good_logit = gateway.score_rows(rows[:2])["logits"]
        logit_gaps.append(fraud_logit - good_logit)
    first_gap, later_gap = logit_gaps
    assert later_gap > 0.1
    check_promise(first_gap > later_gap / 2, f"the logits differ by {first_gap}, not {later_gap}")


@pytest.mark.manual
def test_train_keeps_the_order_at_a_limit_that_it_derives(start_cluster, tmp_path):
    """The derived limit is 150 frauds. It depends on timing."""
    rows = generate_rows(random.Random(1), 8000)
    for index, row in enumerate(rows):
        row["fraud"] = int(index % 20 == 0 or 5000 <= index < 5151)
    path = write_rows(tmp_path / "rows.jsonl", rows)
    model_text = run_neurocut("draft", path, label="fraud").stdout.split("[guards]")[0]
    limited, lifted = start_cluster(model_text), start_cluster(model_text)
    lifted.run_client("guards", "set", max_positive_run=0)
    lifted.run_client("train", path, label="fraud", keep_order=True)
    result = limited.run_client("train", path, label="fraud", keep_order=True, check=False)
    digests = {cluster.get_gateway().get_status()["digest"] for cluster in (limited, lifted)}
    check_promise(result.returncode != 0 or len(digests) == 1, "it learned another order")
