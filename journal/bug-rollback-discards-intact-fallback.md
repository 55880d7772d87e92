# A rollback to the present state discarded the only intact checkpoint

Found by a model following leads from a review.

**How it showed.** Both copies of the newest snapshot were damaged. A rollback to it returned 200, and after a crash all training was lost.

**Cause.** Every rollback makes its snapshot the checkpoint and the fallback. That is safe once the servers have read a copy, but they
read none if the snapshot is the present state.

**Fix.** Such a rollback is now a plain admin record: the state and the checkpoints stay. That removed a special case from the servers and one from the driver.

**Test.** `RestorePointTest.RollbackToThePresentStateKeepsTheFallback` fails without the fix.

**Cost.** None.
