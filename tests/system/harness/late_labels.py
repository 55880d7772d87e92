"""Messages for tests of the label join of `neurocut ingest`."""

START = 1_700_000_000
DAY = 86_400


def append_payments(stream, partition, day, row_count, **fields):
    """Returns the rows with their true labels, which the messages lack."""
    rows = stream.rows.create_rows(row_count, is_expected=False)
    fields["time"] = START + day * DAY
    partition.append_values({"key": row["key"], "id": row["key"]} | fields for row in rows)
    return rows


def append_labels(partition, day, rows):
    fields = {"time": START + day * DAY}
    partition.append_values({"id": row["key"], "fraud": row["fraud"]} | fields for row in rows)


def append_heartbeat(partition, day):
    partition.append_values([{"time": START + day * DAY}])


def create_labels_topic(stream, partition_count=1):
    """The feed begins with the first payment."""
    partitions = stream.broker.create_topic("chargebacks", partition_count)
    append_heartbeat(partitions[0], 0)
    return partitions


def select_frauds(rows):
    return [row for row in rows if row["fraud"]]
