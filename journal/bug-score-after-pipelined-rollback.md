# A score with undone parameters followed a rollback's 200

Found by a model testing the order of responses. [Acknowledgements](bug-pipelined-acknowledgement-after-rollback.md) had a related bug.

**How it showed.** A rollback and a score were pipelined on one connection. The first response had version 18, and the second version 8.

**Cause.** Only scores and acknowledgements raised the connection's lowest allowed version.

**Fix.** An admin reply raises it too, so the score is computed again.

**Test.** `test_score_behind_a_rollback_has_its_parameters` in `tests/system/test_pipelined_rollback.py` fails without the fix.

**Cost.** One more pass for such a score.
