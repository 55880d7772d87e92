"""`neurocut ingest` with row weights."""

import pytest


def test_each_row_is_learned_with_its_weight(stream):
    (partition,) = stream.broker.create_topic("payments", 1)
    rows = stream.rows.create_rows(4)
    weights = [0, 1, 0.5, 10]
    partition.append_values([row | {"w": w} for row, w in zip(rows, weights, strict=True)])
    assert "Learned 4 rows" in stream.run_ingest(weight_column="w")
    reply = stream.cluster.get_gateway().score_rows([{"key": row["key"]} for row in rows])
    # One Adagrad update with the rate 1 and the error 0.5.
    expected = [0.5 * weight / (1 + (0.5 * weight) ** 2) ** 0.5 for weight in weights]
    assert [abs(logit) for logit in reply["logits"]] == pytest.approx(expected)

    partition.append_values([rows[0] | {"w": -1}])
    assert "a weight must be" in stream.run_ingest(weight_field="w", exit_status=1)


@pytest.mark.parametrize("weight_field", ["w", "weight_field_that_exceeds_the_producer_metadata"])
def test_restart_without_the_weight_field_learns_no_unweighted_row(stream, weight_field):
    first_partition, second_partition = stream.broker.create_topic("payments", 2)
    first_row, second_row = stream.rows.create_rows(2)
    second_partition.append_values([first_row | {weight_field: 1}])
    assert "Learned 1 row" in stream.run_ingest(weight_field=weight_field)
    first_partition.append_values([second_row | {weight_field: 0}])
    output = stream.run_ingest(exit_status=1)
    assert f'last learned with --weight-field "{weight_field[:24]}"' in output
    assert stream.fetch_ranges(0) == []
    assert "Learned 1 row" in stream.run_ingest(weight_field=weight_field)
    reply = stream.cluster.get_gateway().score_rows([{"key": second_row["key"]}])
    assert reply["logits"] == [0]


def test_no_weight_field_continues_a_weighted_stream_with_the_weight_1(stream):
    (partition,) = stream.broker.create_topic("payments", 1)
    first_row, second_row, third_row = stream.rows.create_rows(3)
    partition.append_values([first_row | {"w": 1}])
    assert "Learned 1 row" in stream.run_ingest(weight_field="w")
    partition.append_values([second_row | {"w": 0}])
    assert "Learned 1 row" in stream.run_ingest(no_weight_field=True)
    partition.append_values([third_row])
    assert "Learned 1 row" in stream.run_ingest()
    stream.check_model()
