# The refusal of a window after a rollback lists no lines to train

**Found by** a model testing the clients. A window had 500 learned, 1,000 undone and 500 new rows. The only advice was a new `--producer-id`, which learns 500 rows twice.

**Cause.** In `CheckOverlaps`, the explanation of the undone rows replaces the list of lines.

**Fix.** The rows of an undone part count as missing from the model, so they are listed with the new ones. The advice asks for a new `--producer-id`, because the separate file has the
undone part's anchors. A part that is only partly undone or sent gets such a list too if it has all its row keys, as the second choice after finishing it or rolling back.

That last case came from the new property test. In 3 of 1,000 seeds, the advice was to finish a run that could never be finished.

**Tests.** `test_the_advice_for_a_window_after_a_rollback_learns_each_row_once` was an expected failure. `AdviceForAppendedRowsOfAnUndoneFileOmitsTheAppliedRows`,
`OverlapWithARunThatCannotBeFinishedListsTheMissingLines` and `AdviceForAnyRangeOfEventsLearnsEachRowOnce` are new.
