"""A batch stores its anchors and row keys atomically (docs/api.md)."""

from concurrent.futures import ThreadPoolExecutor

from harness.workload import make_batch

METADATA = 20 * "ab"


def make_first_batch(producer_id, anchor_ids):
    anchors = [{"producer_id": name, "producer_metadata": METADATA} for name in anchor_ids]
    return make_batch(0, producer_id=producer_id) | {"only_if_first": True, "anchors": anchors}


def test_one_of_the_batches_that_share_an_anchor_is_applied(start_cluster, tmp_path):
    cluster = start_cluster(servers=1)
    gateway = cluster.get_gateway()
    batches = [make_first_batch(f"p{index}", [f"own-{index}", "shared"]) for index in range(8)]

    def send_batch(batch):
        return gateway.send_until_decided("/v1/train", batch).status_code

    with ThreadPoolExecutor(len(batches)) as threads:
        status_codes = list(threads.map(send_batch, batches))
    assert sorted(status_codes) == [200] + 7 * [409]

    cluster.run_client("export", tmp_path / "export")
    cluster.stop()
    cluster.start()
    copy = start_cluster(model=tmp_path / "export", servers=1)
    for gateway in cluster.get_gateway(), copy.get_gateway():
        assert list(map(send_batch, batches)) == status_codes
        assert gateway.get_status()["applied_rows"] == 50
        for index, status_code in enumerate(status_codes):
            anchor = gateway.fetch_json(f"/v1/producers/own-{index}")
            assert anchor.get("metadata") == (METADATA if status_code == 200 else None)


def test_invalid_anchors_are_refused(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    for batch, status_code in [
        (make_first_batch("p", ["a"]) | {"only_if_first": False}, 400),
        (make_first_batch("p", ["a", "a"]), 400),
        (make_first_batch("p", ["p"]), 400),
        (make_first_batch("p", [""]), 400),
        (make_first_batch("p", map(str, range(129))), 413),
        (make_first_batch("p", map(str, range(128))), 200),
    ]:
        assert gateway.send_until_decided("/v1/train", batch).status_code == status_code


def format_keys(keys):
    return "".join(f"{key:016x}" for key in keys)


def test_row_keys_outlast_a_crash_and_an_export(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, checkpoint_interval_ms=500)
    gateway = cluster.get_gateway()
    # The first two batches fill a page.
    for tag in 1, 2, 3:
        rows = {"transactions": 10_000 * [{}], "labels": 10_000 * [0]}
        keys = range(40_000 * tag, 40_000 * (tag + 1))
        row_keys = {"row_keys": format_keys(keys), "row_tag": format_keys([tag])}
        gateway.train_batch({"producer_id": "p", "sequence": tag} | rows | row_keys)
    # After three checkpoints, the stored applied batch table has every batch.
    for _ in range(3):
        gateway.wait_for_checkpoint(gateway.get_status()["version"] + 1)
    cluster.kill_all_processes()
    cluster.start()
    cluster.run_client("export", tmp_path / "export")
    copy = start_cluster(model=tmp_path / "export", servers=1)
    query = {"row_keys": format_keys([0, 40_000, 80_000, 120_000, 160_000])}
    for gateway in cluster.get_gateway(), copy.get_gateway():
        reply = gateway.send_until_decided("/v1/row-keys", query).body
        assert reply["row_tags"] == format_keys([0, 1, 2, 3, 0])
        reply = gateway.send_until_decided(
            "/v1/row-keys", query | {"excluded_row_tag": format_keys([2])}
        ).body
        assert reply["row_tags"] == format_keys([0, 1, 0, 3, 0])


def test_one_of_the_batches_that_share_a_unique_row_key_is_applied(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()

    def send_batch(tag):
        members = {"row_keys": format_keys([tag, 0]), "row_tag": format_keys([tag])}
        batch = make_batch(0, producer_id=f"p{tag}") | members | {"unique_key_count": 2}
        return gateway.send_until_decided("/v1/train", batch).status_code

    with ThreadPoolExecutor(8) as threads:
        status_codes = list(threads.map(send_batch, range(1, 9)))
    assert sorted(status_codes) == [200] + 7 * [409]
    assert [send_batch(tag) for tag in range(1, 9)] == status_codes


def test_invalid_row_keys_are_refused(start_cluster):
    gateway = start_cluster(servers=1).get_gateway()
    key = format_keys([1])
    for path, body, status_code in [
        ("train", make_batch(0) | {"row_keys": key}, 400),
        ("train", make_batch(0) | {"row_tag": key}, 400),
        ("train", make_batch(0) | {"row_keys": key, "row_tag": format_keys([0])}, 400),
        ("train", make_batch(0) | {"row_keys": 251 * key, "row_tag": key}, 413),
        ("train", make_batch(0) | {"unique_key_count": 1}, 400),
        ("train", make_batch(0) | {"row_keys": key, "row_tag": key, "unique_key_count": 2}, 400),
        ("row-keys", {}, 400),
        ("row-keys", {"row_keys": key[1:]}, 400),
        ("row-keys", {"row_keys": 16 * "g"}, 400),
        ("row-keys", {"row_keys": 257 * key}, 413),
        ("row-keys", {"row_keys": 256 * key}, 200),
    ]:
        assert gateway.send_until_decided(f"/v1/{path}", body).status_code == status_code
