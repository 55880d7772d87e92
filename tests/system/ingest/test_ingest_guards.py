"""The guards on labels, for a topic with several partitions."""

from harness.ingest import ROW_TRACKING_MODEL
from harness.kafka_broker import ScriptedBroker

GUARDS = "[guards]\nmax_positive_run = 150\nfeed_burst_rows = 20\nfeed_interval_rows = 400\n"


def test_attack_on_the_key_of_one_partition_stops_no_partition(create_stream):
    stream = create_stream(ScriptedBroker(), ROW_TRACKING_MODEL + GUARDS)
    for index, partition in enumerate(stream.broker.create_topic("payments", 5)):
        rows = enumerate(stream.rows.create_rows(200))
        partition.append_values(
            [row | {"fraud": int(index == 0), "time": 1_700_000_000 + time} for time, row in rows]
        )
    assert "Learned 1000 rows, 200 positive" in stream.run_ingest(time_field="time")
