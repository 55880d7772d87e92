# A batch over 32 MiB left a file half applied

**Found by** a model testing the clients. Every rerun inherited the batch size and got the same 413.

**Cause.** Nothing compared a batch's size with the limit.

**Fix.** All batches of a new part are measured first, and the error gives a `--batch-rows` that fits.

**Test.** `test_a_batch_over_the_body_limit_is_refused_first` in `tests/system/test_train_once.py` fails with d6211c7.
