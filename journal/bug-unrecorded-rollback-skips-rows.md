# Rows that d6211c7 rolled back before a resize are skipped (open)

**Found by** a model testing the fixes of the file commands. `train` exits with 0.

**Cause.** That release's resize dropped its rollbacks, so no stored data shows them.

**Not fixed.** A refusal would stop every growing file on every resized cluster for ever, with or without a rollback. `train`
prints a warning.

**Test.** `test_rows_that_were_rolled_back_before_a_resize_are_not_skipped` in `tests/system/test_trained_files.py` is an
expected failure.
