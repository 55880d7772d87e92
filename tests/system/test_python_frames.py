"""The Python client reads a frame as `neurocut score` reads the file of its `to_csv`."""

import csv
from datetime import date, datetime

import numpy as np
import pandas as pd
import pytest
from harness.workload import PAYMENT_MODEL, make_batch
from neurocut import Client, NeurocutError, Producer
from neurocut.rows import encode_rows


@pytest.fixture
def client(start_cluster, tmp_path):
    model = tmp_path / "timed.toml"
    model.write_text(PAYMENT_MODEL.replace("[network]", 'timestamps = ["time"]\n[network]'))
    with Client(start_cluster(model=model, servers=1).list_urls()) as client:
        batch = make_batch(0)
        rows = [row | {"time": "2024-04-01 00:00:00"} for row in batch["transactions"]]
        client.train_batch("warmup", 0, rows, batch["labels"])
        yield client


def test_index_levels_that_are_fields_count_as_columns(client):
    batch = make_batch(1)
    frame = pd.DataFrame(batch["transactions"])
    expected = client.score_rows(frame).logits
    assert client.score_rows(frame.drop(columns="terminal")).logits != expected
    Producer(client, "ledger").send_batch(frame.set_index("terminal"), batch["labels"])
    assert client.train_batch("ledger", 0, frame, batch["labels"]).is_duplicate
    expected = client.score_rows(frame).logits
    for indexed_frame in (
        frame.set_index("terminal"),
        frame.set_index("terminal", drop=False),
        frame.set_index(["customer", "terminal", "amount"]),
        frame.rename_axis("transaction_id").set_index("terminal", append=True),
    ):
        assert client.score_rows(indexed_frame).logits == expected
        assert next(client.score_in_batches(indexed_frame)).logits == expected
    with pytest.raises(NeurocutError, match='unknown field "Terminal"'):
        client.score_rows(frame.set_index("terminal").rename_axis("Terminal"))


def test_dates_and_times_equal_their_text(client):
    def score_times(values):
        return client.score_rows([{"time": value} for value in values]).logits

    text = "2024-04-01 00:00:00"
    values = [datetime.fromisoformat(text), pd.Timestamp(text), np.datetime64(text, "ns")]
    assert score_times(values) == score_times(3 * [text])
    assert score_times([date(2024, 4, 1), np.datetime64("2024-04-01")]) == score_times(
        2 * [text[:10]]
    )
    assert score_times([np.datetime64("NaT"), pd.NaT]) == score_times(2 * [None])
    for texts in [text, "2024-04-02 02:30:00", None], ["2024-04-01", None], [text + "+02:00"]:
        frame = pd.DataFrame({"time": pd.to_datetime(texts)})
        for variant in frame, frame.set_index("time"), frame.astype("category"):
            assert client.score_rows(variant).logits == score_times(texts)


def test_verbatim_fields_have_the_text_of_to_csv(start_cluster, tmp_path):
    model = tmp_path / "verbatim.toml"
    fields = '["version", "is_new", "ratio"]'
    model.write_text(
        f"[features]\ncategorical = {fields}\nverbatim = {fields}\n[network]\nneurons = 2000\n"
    )
    frame = pd.DataFrame(
        {
            "version": [2.0, 15.0, 0.0, 1e20],
            "is_new": [True, False, True, False],
            "ratio": pd.Series([np.float32(3), "0.10", np.nan, 4], dtype=object),
        }
    )
    text_rows = list(csv.DictReader(frame.to_csv(index=False).splitlines()))
    labels = [1, 0, 1, 0]
    with Client(start_cluster(model=model, servers=1).list_urls()) as client:
        Producer(client, "ledger").send_batch(frame, labels)
        assert client.train_batch("ledger", 0, text_rows, labels).is_duplicate
        expected = client.score_rows(text_rows).logits
        for variant in frame, frame.set_index("is_new"), frame.astype({"version": "category"}):
            assert client.score_rows(variant).logits == expected
            assert next(client.score_in_batches(variant)).logits == expected


@pytest.fixture
def verbatim_client(start_cluster, tmp_path):
    model = tmp_path / "verbatim.toml"
    model.write_text(
        '[features]\ncategorical = ["code"]\nverbatim = ["code"]\n[network]\nneurons = 2000\n'
    )
    with Client(start_cluster(model=model, servers=1).list_urls()) as client:
        yield client


def test_integers_with_a_missing_value_are_refused_in_a_verbatim_field(verbatim_client):
    rows = [{"code": 7}, {"code": None}]
    frame = pd.DataFrame(rows)
    producer = Producer(verbatim_client, "ledger")
    for dtype in "float64", "float32", "Float64", "category", object:
        with pytest.raises(NeurocutError, match=r'"code".*7 or 7\.0.*Int64'):
            verbatim_client.score_rows(frame.astype(dtype))
    with pytest.raises(NeurocutError, match="Int64"):
        producer.send_batch(frame, [1, 0])
    producer.send_batch(frame.astype("Int64"), [1, 0])
    expected = verbatim_client.score_rows(rows).logits
    assert verbatim_client.score_rows(frame.astype("Int64")).logits == expected
    assert verbatim_client.score_rows(frame.tail(1)).logits == expected[1:]
    expected = verbatim_client.score_rows([{"code": "7.0"}, {}]).logits
    assert verbatim_client.score_rows(frame.astype("string")).logits == expected


@pytest.mark.parametrize("value", [2.0, np.float32(2)])
def test_integral_float_of_a_dict_is_refused_in_a_verbatim_field(verbatim_client, value):
    producer = Producer(verbatim_client, "ledger")
    with pytest.raises(NeurocutError, match=r"may be the category 2 or 2\.0"):
        verbatim_client.score_rows({"code": value})
    with pytest.raises(NeurocutError, match=r"may be the category 2 or 2\.0"):
        producer.send_batch([{"code": value}], [1])
    producer.send_batch([{"code": 2}, {"code": "2.5"}], [1, 0])


def test_fraction_is_refused_in_a_verbatim_field(verbatim_client):
    frame = pd.DataFrame({"code": [2.10, None]})
    for rows in frame, frame.astype("float32"), frame.astype("category"), frame.to_dict("records"):
        with pytest.raises(NeurocutError, match=r"both versions 2\.1 and 2\.10"):
            verbatim_client.score_rows(rows)
    expected = verbatim_client.score_rows([{"code": "2.1"}, {}]).logits
    assert verbatim_client.score_rows(frame.astype("string")).logits == expected


def test_advice_for_padded_texts_keeps_other_columns(verbatim_client):
    with pytest.raises(NeurocutError, match=r'astype\("string"\)\.to_dict\("records"\)'):
        verbatim_client.score_rows(pd.DataFrame({"code": [" a"]}))
    frame = pd.DataFrame({"code": [True, False], "time": pd.to_datetime(["2024-04-01", None])})
    rows = frame.astype("string").to_dict("records")
    assert encode_rows(rows) == encode_rows(verbatim_client.iterate_rows(frame))


def test_ambiguous_spellings_are_refused_without_canonical_categories(start_cluster, tmp_path):
    model = tmp_path / "noncanonical.toml"
    model.write_text(
        '[features]\ncategorical = ["code"]\nnumeric = ["amount"]\ncanonical_categories = false\n'
        "[network]\nneurons = 2000\n"
    )
    with Client(start_cluster(model=model, servers=1).list_urls()) as client:
        for values in [True], [2.0, 0.5], [7, None], np.array([0.1], dtype="float32"):
            with pytest.raises(NeurocutError, match='"code": without canonical_categories'):
                client.score_rows(pd.DataFrame({"code": values}))
        with pytest.raises(NeurocutError, match="loses its padding"):
            client.score_rows(pd.DataFrame({"code": ["abc  "]}))
        frame = pd.DataFrame({"code": [7, 0.5, "True", None], "amount": 2.0})
        text_rows = csv.DictReader(frame.to_csv(index=False).splitlines())
        Producer(client, "ledger").send_batch(frame, [1, 0, 1, 0])
        assert client.train_batch("ledger", 0, text_rows, [1, 0, 1, 0]).is_duplicate
        assert client.score_rows({"code": True}).scores


def test_padded_texts_are_refused_in_a_verbatim_field(verbatim_client):
    frame = pd.DataFrame({"code": ["1.10  ", None]})
    with pytest.raises(NeurocutError, match=r'"code".*str\.strip'):
        verbatim_client.score_rows(frame)
    expected = verbatim_client.score_rows([{"code": "1.10"}, {}]).logits
    assert verbatim_client.score_rows(frame["code"].str.strip().to_frame()).logits == expected


@pytest.mark.parametrize("dtype", ["float32", "category", pd.SparseDtype("float32")])
def test_float32_category_has_the_text_of_to_csv(client, dtype):
    values = pd.Series([0.1, None, 7.3], dtype="float32").astype(dtype)
    frame = pd.DataFrame({"customer": values, "amount": 5})
    text_rows = list(csv.DictReader(frame.to_csv(index=False).splitlines()))
    client.train_batch("floats", 0, frame, [1, 0, 1])
    assert client.train_batch("floats", 0, text_rows, [1, 0, 1]).is_duplicate
