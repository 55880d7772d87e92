# A rollback to a snapshot without an intact copy never failed

Also `rollback-to-damaged-snapshot-hangs`. Found by a model testing the admin actions, and by one testing the public interfaces.

**How it showed.** The command got 504 until its timeout, and all batches were refused meanwhile.

**Cause.** A damaged file is no longer listed, and the driver treated "no copy" like "too few copies": it waited, with training paused.

**Fix.** The driver gives up once no running server has some partition, which ends the pause. The request is then refused with 500 if every
server reports. Otherwise it waits, while training goes on, since the missing server may have a copy.

**Test.** `RestorePointTest.RollbackToADamagedSnapshotFailsPromptlyAndTrainingGoesOn` fails without the fix.

**Cost.** None.
