import contextlib

import pytest
from harness.ingest import ROW_TRACKING_MODEL, Stream
from harness.kafka_broker import ScriptedBroker


@pytest.fixture
def create_stream(start_cluster, tmp_path):
    """Takes a broker, which it closes after the test, and the options of `neurocut up`."""
    with contextlib.ExitStack() as resources:

        def create_new_stream(broker, model_text=ROW_TRACKING_MODEL, **options):
            resources.enter_context(broker)
            model = tmp_path / "stream.toml"
            model.write_text(model_text)
            cluster = start_cluster(**{"model": model, "servers": 1} | options)
            return Stream(cluster, broker, tmp_path, resources)

        yield create_new_stream


@pytest.fixture
def stream(create_stream):
    return create_stream(ScriptedBroker())


@pytest.fixture
def join(stream, tmp_path):
    stream.options |= {
        "labels_topic": "chargebacks",
        "id_field": "id",
        "time_field": "time",
        "label_delay": "7d",
        "default_label": 0,
        "label_directory": tmp_path / "labels",
    }
    return stream
