# `train` skipped new events whose fields equal an earlier file's

**Found by** a model testing the documented caveats. A second month of recurring payments, with other ids and dates, was
reported as applied.

**Cause.** Only fields and labels were hashed.

**Fix.** A part's metadata also hashes the names and values of the other columns. If only those values differ, the file is
refused. Applying it would learn a re-export with a changed `exported_at` twice.

**Test.** `test_equal_fields_with_other_ids_are_refused` in `tests/system/test_train_once.py` fails with d6211c7.

**A second case.** If only the earlier file lacked other values, the later one was still skipped with exit code 0. It is now refused too, as is a copy that gained its first such column
(`test_ids_that_only_the_later_file_has_are_not_ignored`).

**Limit.** A later file without any other value is skipped. It has the same bytes whether it is a rerun or new events, and a rerun must succeed.
