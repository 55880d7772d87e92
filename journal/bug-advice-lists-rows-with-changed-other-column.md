# The advice listed learned rows whose status had changed

Found by a model testing the [row keys](file-producer-ids.md#row-keys) of `train`.

**How it showed.** 9 rows of a sliding window with a corrected label and status were advised as new.

**Cause.** In a file with ids, a row that differed in any column counted as new.

**Fix.** If more fields match than chance explains, such rows are listed as uncertain.

**Test.** `test_a_row_with_another_status_is_not_called_new`.
