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


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the weight field is not remembered"
)
def test_restart_without_the_weight_field_learns_no_unweighted_row(stream):
    (partition,) = stream.broker.create_topic("payments", 1)
    first_row, second_row = stream.rows.create_rows(2)
    partition.append_values([first_row | {"w": 1}])
    assert "Learned 1 row" in stream.run_ingest(weight_field="w")
    partition.append_values([second_row | {"w": 0}])
    stream.run_ingest()
    reply = stream.cluster.get_gateway().score_rows([{"key": second_row["key"]}])
    if reply["logits"] != [0]:
        pytest.fail("a row with the weight 0 changed the model")
