# Undone or expired rows hid an overlap with the rest of their run

**Found by** a model testing the file commands. A rollback undid the first 16,000 of 20,000 rows without ids while their run continued. A sorted export then relearned the others, with exit code 0.

**Cause.** The required share was that of the run's highest [progress key](bug-interrupted-run-hides-overlap.md), which counts rows that have no keys any more.

**Fix.** A batch stores the level of each of its rows, and a search adds up the sizes of the levels that remain.

**Tests.** `ShareOfARunWithoutIdsOmitsItsUndoneRows` and `ShareOfARunWithoutIdsOmitsItsExpiredRows`. Expiry was shown only with the fake service.

**Cost.** At most 225 more keys for each run without ids.
