# Rows that d6211c7 rolled back before a resize were skipped

**Found by** a model testing the fixes of the file commands. `train` exits with 0.

**Cause.** That release's resize dropped its rollbacks, so no stored data shows them.

**Failed attempt.** `train` printed a warning and still exited with 0, because a refusal seemed to stop every growing file on a resized cluster for ever.

**Fix.** `train` refuses a file whose last known part predates the record of rollbacks. Only the operator knows what happened, and says so with `--assume-no-rollback` or a
new `--producer-id`. The part that such a run appends is recorded, so a growing file is refused only until then.

**Test.** `test_rows_that_were_rolled_back_before_a_resize_are_not_skipped` in `tests/system/test_trained_files.py` fails without the fix.

**Cost.** One refusal for each such file, also if there was no rollback.
