"""A first batch creates its anchors atomically, as producers without rows (docs/api.md)."""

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
