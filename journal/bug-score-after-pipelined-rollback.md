# A score with undone parameters followed a rollback's 200

Found by a model testing the order of responses. `pipelined-ack-names-version-after-rollback` is related, and open.

**How it showed.** A rollback and a score were pipelined on one connection. The first response had version 18, and the second version 8.

**Cause.** Only scores and acknowledgements raised the connection's lowest allowed version.

**Fix.** An admin reply raises it too, so the score is computed again.

**Open.** An acknowledgement that waits behind a later score is given that score's version, because versions must not decrease. If a rollback lies between them,
the reply names a version that lacks its batch. Since the fix, so can one that waits behind the rollback itself (`ack-behind-rollback-names-its-version`). Its `applied_version` is right. A fix must ask the coordinator again, but only after a rollback; none was tried.

**Tests.** `tests/system/test_pipelined_rollback.py`. The first fails without the fix, and the second is an expected failure.

**Cost.** One more pass for such a score.
