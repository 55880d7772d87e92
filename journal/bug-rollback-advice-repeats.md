# `train` advised to learn undone rows again after they had been

**Found by** a model testing the fixes of the file commands. Following that advice a second time learned them twice.

**Cause.** The undone run owned the anchors, so the new one left no trace.

**Fix.** A run that finds an undone anchor stores the hash of its key, and a search follows that chain.

**Test.** `TrainIdentityTest.RowsThatWereLearnedAgainAfterARollbackAreNotCalledUndone` fails without the fix.
