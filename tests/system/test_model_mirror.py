"""`up` keeps two copies of a network directory, which after a resize holds all earlier training."""

import shutil

import pytest
from harness.workload import make_batch


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def test_changed_settings_are_not_mirrored(start_cluster):
    cluster = start_cluster(servers=1)
    cluster.stop()
    cluster.start(partitions=2)
    cluster.stop()
    shutil.rmtree(cluster.directory / "cluster/model-mirror")
    path = cluster.directory / "cluster/model/model.toml"
    text = path.read_text()
    path.write_text(text.replace('"customer"', '"custoler"'))
    assert "model_fingerprint" in cluster.start(check=False).stderr
    path.write_text(text)
    cluster.start()
    assert path.read_text() == text


@pytest.mark.parametrize("origin", ["resize", "export", "earlier release"])
def test_damaged_model_files_are_restored(start_cluster, tmp_path, origin):
    cluster = start_cluster(servers=1)
    cluster.get_gateway().train_batch(make_batch(0))
    if origin == "export":
        cluster.run_client("export", tmp_path / "export")
        cluster.stop()
        cluster = start_cluster(model=tmp_path / "export", servers=2, replicas=2)
        shutil.rmtree(tmp_path / "export")
    else:
        cluster.stop()
        cluster.start(partitions=2)
    cluster.get_gateway().train_batch(make_batch(1))
    expected_state = cluster.get_gateway().get_model_state()
    cluster.stop()
    model, mirror = cluster.directory / "cluster/model", cluster.directory / "cluster/model-mirror"
    if origin == "earlier release":
        shutil.rmtree(mirror, ignore_errors=True)
        cluster.start()
        cluster.stop()

    # The last round needs the mirror that the one before it damaged.
    for directory in (model, mirror, model):
        for path in directory.iterdir():
            flip_bit(path)
        assert "was damaged" in cluster.start().stderr
        assert cluster.get_gateway().get_model_state() == expected_state
        assert cluster.get_gateway().train_batch(make_batch(0))["duplicate"]
        cluster.stop()
