# After a corrected label, the advice listed a short later run as new

Found by a model testing the clients.

**How it showed.** 500 rows and then 5 were trained, and the label of row 499 was corrected. Following the refusal learned the 5 twice.

**Cause.** Every window of the short run contained the edit.

**Fix.** [Row keys](file-producer-ids.md#row-keys), which has the cost. Without ids, the 5 rows are listed as uncertain.

**Test.** `TrainIdentityTest.ShortRunAfterAnEditIsNotCalledNew`.
