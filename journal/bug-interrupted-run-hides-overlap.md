# An interrupted run's rows were too few to count as an overlap

**Found by** a model testing the clients. A run of 20,000 rows without ids was killed after 2,300. A sorted export with all of them then learned those twice.

**Cause.** The required share was that of the run's planned rows, but only applied rows have keys.

**Fix.** Each batch of a file without ids stores a key for the logarithm of its end offset. The share is that of the bound that those keys give, at most 11% above the applied rows.
Powers of two were too coarse for the share of three quarters (`InterruptedRunWithoutIdsIsFoundDespiteAnotherDate`).

**Test.** `ShareOfAnInterruptedRunWithoutIdsCountsItsAppliedRows`.

**Cost.** One key for each such batch, and up to two queries in each search for each run that shares 8 rows. Files with ids store no such key, so a copy with other ids is still measured against the planned rows.
