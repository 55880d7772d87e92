"""`neurocut ingest` while a field is added."""


def test_no_message_after_the_addition_loses_the_field(stream):
    (partition,) = stream.broker.create_topic("payments", 1)
    stream.start_ingest().wait_for_output("Assigned partitions")
    names = [f"device_{index}" for index in range(5)]
    for row_count, name in enumerate(names, 1):
        stream.cluster.run_client("fields", "add", name, categorical=True)
        partition.append_values([{name: "phone", "key": f"k{row_count}", "fraud": 1}])
        stream.wait_for_applied_rows(row_count)
    gateway = stream.cluster.get_gateway()
    version = gateway.fetch_json("/v1/producers/any")["version"]
    reply = gateway.score_rows([{name: "phone"} for name in names], min_version=version)
    assert [logit > 0 for logit in reply["logits"]] == len(names) * [True]


def test_a_running_process_learns_an_added_field(stream):
    (partition,) = stream.broker.create_topic("payments", 1)
    partition.append_values([row | {"device": "early"} for row in stream.rows.create_rows(1)])
    ingest = stream.start_ingest()
    stream.wait_for_applied_rows(1)
    stream.cluster.run_client("fields", "add", "device", categorical=True)
    ingest.wait_for_output('Learning the added field "device"')
    partition.append_values([row | {"device": "late"} for row in stream.rows.create_rows(1)])
    stream.wait_for_applied_rows(2)
    stream.check_model()
    reply = stream.cluster.get_gateway().score_rows([{"device": "early"}, {"device": "late"}])
    assert [logit != 0 for logit in reply["logits"]] == [False, True]

    stream.cluster.run_client("fields", "add", "fraud", categorical=True)
    ingest.wait_for_output('Ignoring the added field "fraud"')
    partition.append_values(stream.rows.create_rows(1))
    stream.wait_for_applied_rows(3)
    stream.check_model()
    reply = stream.cluster.get_gateway().score_rows([{"fraud": "0"}, {"fraud": "1"}])
    assert reply["logits"] == [0, 0]
