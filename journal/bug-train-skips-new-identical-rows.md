# `train` skipped new events whose fields equal an earlier file's

**Found by** a model testing the documented caveats. A second month of recurring payments, with other ids and dates, was
reported as applied.

**Cause.** Only fields and labels were hashed.

**Fix.** A part's metadata also hashes the names and values of the other columns. If only those values differ, the file is
refused. Applying it would learn a re-export with a changed `exported_at` twice.

**Test.** `test_equal_fields_with_other_ids_are_refused` in `tests/system/test_train_once.py` fails with d6211c7.

**Limit.** A file without any other value is not compared by them.
