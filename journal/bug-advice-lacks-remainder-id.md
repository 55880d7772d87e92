# Two refusals advised an id that turns the search for repeats off

**Found by** a model testing the clients, as a lead. The advice after a 413 and for an unrecorded rollback named any new `--producer-id`. Rows that another file had supplied in the meantime would then be learned twice.

**Cause.** Those two messages lacked the sentence on [`remainder:` ids](bug-advice-after-mutual-conflict-relearns.md).

**Fix.** They have it.

**Tests.** `OutdatedAdviceAfterABatchOverALimitLearnsEachRowOnce` and `test_the_advice_for_an_unrecorded_rollback_learns_each_row_once` follow the advice.

**Cost.** None.
