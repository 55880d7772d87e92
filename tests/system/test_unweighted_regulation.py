"""A known issue of models with version 1 of the defaults (docs/model.md, "Activity regulation")."""

import pytest
from test_regulation import MODEL, send_complete_rows, train_partial_rows


class CompleteRowsRefusedError(Exception):
    pass


@pytest.mark.xfail(
    strict=True,
    raises=CompleteRowsRefusedError,
    reason="version 1 lowers thresholds for partial rows, and stored models keep their arithmetic",
)
def test_partial_rows_do_not_get_complete_rows_refused(start_cluster, tmp_path):
    (tmp_path / "model.toml").write_text("defaults.version = 1\n" + MODEL)
    gateway = start_cluster(model=tmp_path / "model.toml", servers=1).get_gateway()
    train_partial_rows(gateway, "old-file")
    status_codes = send_complete_rows(gateway)
    if status_codes == [413, 413]:
        raise CompleteRowsRefusedError
    assert status_codes == [200, 200]
