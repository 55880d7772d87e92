"""Follows docs/kafka.md on librdkafka's mock cluster."""

import json
import os
import re
import signal
import subprocess
import time

import pytest
from harness.cluster import Cluster
from harness.kafka_broker import ScriptedBroker
from harness.kafka_mock import MockCluster
from harness.processes import (
    BINARY,
    SOURCE_DIRECTORY,
    TIMEOUT_SECONDS,
    get_error_output,
    wait_until,
)
from harness.workload import FRAUDULENT_TERMINAL, make_transactions

GUIDE = (SOURCE_DIRECTORY / "docs/kafka.md").read_text()
DAY = 86_400


def make_payments(row_count):
    rows = make_transactions(row_count, row_count)
    # `draft` would leave out a field that alone predicts the label.
    return [
        row | {"fraud": int(row["terminal"] == FRAUDULENT_TERMINAL and index % 2 == 0)}
        for index, row in enumerate(rows)
    ]


def test_guide_leads_from_a_topic_to_scores(tmp_path, manage_cluster):
    first_steps, follow_command, join_command = re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL)
    cluster = manage_cluster(Cluster(tmp_path / "data"))
    variables = {"PATH": f"{BINARY.parent}:{os.environ['PATH']}", "XDG_CACHE_HOME": str(tmp_path)}

    def start_script(script):
        command = ["bash", "-ec", script]
        options = {"cwd": tmp_path, "env": os.environ | variables, "stdout": subprocess.PIPE}
        return subprocess.Popen(command, text=True, **options)

    def run_script(script):
        with start_script(script) as process:
            output = process.communicate(timeout=2 * TIMEOUT_SECONDS)[0]
        assert process.returncode == 0
        return output

    def follow_until(command, row_count):
        with start_script("exec " + command) as process:
            try:
                wait_until(lambda: gateway.get_model_state()[1] == row_count, f"{row_count} rows")
            finally:
                process.send_signal(signal.SIGINT)
            return process.communicate(timeout=TIMEOUT_SECONDS)[0]

    with MockCluster() as broker:
        variables["BROKERS"] = broker.address
        broker.create_topic("payments", 2)
        broker.create_topic("payments-dead")
        for index in 0, 1:
            broker.produce_values("payments", index, make_payments(2000 + index))
        # Concurrent tests cannot share the default port.
        setup, _, usage = first_steps.partition("--detach")
        run_script(setup + "--detach --port 0 --servers 1 --threads 1")
        gateway = cluster.get_gateway()
        variables["NEUROCUT_URL"] = gateway.url
        output = run_script(usage.replace("http://127.0.0.1:8470", gateway.url)).splitlines()
        assert output[0].startswith("Learned 4001 rows")
        assert json.loads(output[1])["scores"][0] > 0.25

        broker.produce_values("payments", 0, [b"{", *make_payments(99)])
        assert "1 dead letters" in follow_until(follow_command, 4100)

    # kcat cannot set a message's timestamp.
    with ScriptedBroker() as broker:
        variables["BROKERS"] = broker.address
        rows = [row | {"id": f"p-{1000 + i}"} for i, row in enumerate(make_transactions(0, 100))]
        now = time.time()
        broker.create_topic("unlabelled-payments")[0].append_values(rows, now - 8 * DAY)
        (labels,) = broker.create_topic("chargebacks")
        labels.append_values([{}], now - 9 * DAY)
        labels.append_values([re.findall(r"```json\n(.*)", GUIDE)[1].encode()], now - DAY)
        labels.append_values([{}])
        assert "Learned 100 rows, 1 positive" in follow_until(join_command, 4200)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ("--kafka-option=isolation.level=read_uncommitted", "sets the Kafka property"),
        ("--kafka-option=topic.auto.offset.reset=latest", "sets the Kafka property"),
        ("--kafka-option=no.such=1", 'No such configuration property: "no.such"'),
        ("--kafka-option=secret", "expected KEY=VALUE"),
        ("--skip-offsets=payments:0:9-1", "TOPIC:PARTITION:FIRST-LAST"),
        ("--skip-offsets=other:0:1", "names neither"),
        ("--dead-letter-topic=payments", "must differ"),
        ("--stream-name=a/b", "letters, digits"),
        ("--positive=yes", "requires --negative"),
        ("--start-time=2100-01-01", "in the future"),
        ("--labels-topic=labels", "--labels-topic requires"),
        ("--labels-topic=labels --id-field=id --default-label=0 --label-delay=7", "such as 7d"),
    ],
)
def test_wrong_option_is_named(options, cause):
    with ScriptedBroker() as broker:
        common = {"brokers": broker.address, "url": f"http://{broker.address}", "label": "fraud"}
        assert cause in get_error_output("ingest", *options.split(), topic="payments", **common)
