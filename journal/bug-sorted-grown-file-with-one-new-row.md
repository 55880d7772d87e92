# Appended runs that were sorted together with one new row were learned twice

Found by a model testing the clients.

**How it showed.** 2,000 rows of 20 appended runs were applied again with exit code 0, in 4 of 5 seeds.

**Cause.** After the recognized parts, only the sum of the whole file was queried, and the new row changed it.

**Fix.** [Row keys](file-producer-ids.md#row-keys), which has the cost. All 5 seeds are refused.

**Test.** `AnySubsetOfTrainedRowsIsLearnedOnce` mixes the rows of several runs with new ones.
