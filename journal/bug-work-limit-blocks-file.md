# A row over the work limit left a file half applied

**Found by** a model testing the open leads. Removing the row then applied 4,699 rows for 2,999.

**Cause.** The first 413 ended every run, and the corrected file was new.

**Fix.** If `max_visits_per_row` is below the default, the new rows are scored first. A row's work depends on the weights, so
a 413 can still come later. The run then sends all other batches, lists the missing lines and fails.

**Test.** `test_a_row_over_the_work_limit_is_refused_first` in `tests/system/test_train_once.py` fails with d6211c7.
`FileCommandsTest.BatchOverALimitIsTheOnlyOneLeftOutAndItsLinesAreListed` in `tests/tools/client/` fails without the fix.

**Cost.** Those scores take time and appear in the monitoring, so models with the default limit skip them.
