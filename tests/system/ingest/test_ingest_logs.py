"""No log has a value of a message (docs/security.md)."""

import pytest
from harness.ingest import ROW_TRACKING_MODEL
from harness.kafka_broker import ScriptedBroker

CARD = "4111111111"
MALFORMED_VALUES = [
    {"key": "a", "amount": f"{CARD} EUR", "fraud": 0},
    {"key": "a", "fraud": CARD},
    {"key": f"{CARD}.10", "fraud": 0},
    {CARD: 1, "fraud": 0},
]


@pytest.mark.parametrize("value", MALFORMED_VALUES)
def test_malformed_message_is_named_without_its_values(create_stream, value):
    stream = create_stream(ScriptedBroker(), ROW_TRACKING_MODEL)
    (partition,) = stream.broker.create_topic("payments")
    stream.broker.create_topic("dead")
    partition.append_values(10 * [value])
    outputs = [stream.run_ingest(exit_status=1)]
    assert "sampled messages" in outputs[-1]
    partition.append_values([{"key": CARD, "fraud": 0}])
    outputs.append(stream.run_ingest(exit_status=1))
    assert "offset 0 is malformed" in outputs[-1]
    outputs.append(stream.run_ingest(dead_letter_topic="dead"))
    assert "Dead letter 1: payments:0:0" in outputs[-1]
    outputs += [path.read_text() for path in stream.cluster.list_log_files()]
    assert [output for output in outputs if CARD in output] == []
