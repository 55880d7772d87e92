# A second rollback exceeded the memory limit

Found by a model testing the admin actions.

**How it showed.** With training paused, two rollbacks in a row took 1,747 MB more than the idle server, where the limit is 1,074 MB.

**Cause.** The finished attempt kept a handle to its base state until the next attempt, so the first rollback's old values were never trimmed.

**Fix.** An attempt releases its base once its result is promoted. Old states still stay for 3 s, so a server starts to prepare a rollback only
after those of the last one are gone. Subtracting them from the spare memory instead would have refused a rollback that fits a moment later.

**Test.** `RestorePointTest.SecondRollbackStartsAfterTheOldValuesOfTheFirstAreFreed` fails without the fix.

**Cost.** A rollback directly after another waits for 3 s, or for a checkpoint that is still reading the earlier state.
