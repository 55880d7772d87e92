"""Access that a file has beyond its role."""

from harness.ingest import ROW_TRACKING_MODEL, list_keys
from known_issue import check_promise, known_issue

pytestmark = known_issue


def test_export_alone_does_not_confirm_a_guessed_value(start_cluster, tmp_path):
    cluster = start_cluster(ROW_TRACKING_MODEL)
    rows = [{"key": key} for key in list_keys()[:2]]
    batch = {"producer_id": "ledger", "sequence": 0, "transactions": rows[:1], "labels": [1]}
    cluster.get_gateway().train_batch(batch)
    cluster.run_client("export", tmp_path / "export")
    copy = start_cluster(model=tmp_path / "export")
    learned_logit, other_logit = copy.get_gateway().score_rows(rows)["logits"]
    check_promise(learned_logit == other_logit, "the export shows which value was learned")
