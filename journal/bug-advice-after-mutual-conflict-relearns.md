# The advice for two stopped runs learned their shared rows twice

**Found by** a model testing the clients. Two concurrent runs with 1,000 shared rows stopped each other. Following the advice for both applied 19,930 rows for 19,000 events, with exit code 0.

**Cause.** Both lists had the shared rows that neither run had reached. The listed lines need a new `--producer-id` to pass the anchors of their own run, and that turned off the search for row keys too.
The advice after a rollback had the same fault.

**Fix.** The advice names an id that starts with `remainder:`. Such a run compares its row keys like a run without an id, so an outdated list is refused with a new one.

**Rejected.** Disjoint lists are impossible, because the cluster has no keys of the other file's unsent rows. A search under every id would refuse the documented second pass over a file.

**Tests.** `OutdatedAdviceForTwoInterruptedRunsLearnsEachRowOnce` and `OutdatedAdviceAfterARollbackLearnsEachRowOnce`.

**Cost.** An id with that prefix no longer applies every row regardless. Any other id still does, also for an outdated list.
