# A pipelined acknowledgement named a version that lacked its batch

Found by a model testing the order of responses.

**How it showed.** An acknowledgement waited behind a score or an admin action. A rollback undid its batch, and the 200 then named a version after the rollback.

**Cause.** Versions on a connection must not decrease, so the gateway raised the acknowledgement's version without a check.

**Fix.** Before it raises a version, the gateway reads the admin state. If a rollback has followed the batch, or the read fails, the batch gets 504, and a resend gets
the true outcome. The connection keeps the result for all versions up to that of the state.

**Tests.** In `tests/system/test_pipelined_rollback.py`, `test_acknowledgement_behind_a_late_score_names_a_version_with_its_batch` fails without the fix.
`test_acknowledgement_behind_a_late_score_ignores_an_earlier_rollback` guards against a needless 504.

**Cost.** Such an acknowledgement, and the responses behind it, wait for one query to the coordinator. The delay was not measured.
