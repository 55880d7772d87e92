# `train` skipped rows that a rollback had undone

**Found by** a model testing the documented caveats. After a rollback, a good file got "Skipped 3000 rows" and exit code 0.

**Cause.** The producer query had only ranges, which a rollback keeps.

**Fix.** The query reports `rolled_back`. `train` checks it for every part before it sends and again at the end, and lists
the lines to train under a new id. It does not learn them again by itself, because a scheduled run would then replay the bad
feed.

**Test.** `test_rows_that_a_rollback_undid_are_refused` in `tests/system/test_train_once.py` fails with d6211c7.

**Limits.** If a snapshot lies within a run, the cluster cannot tell which rows remain. A rollback that an export of d6211c7
did not record is taken as none.
