# After an export by `d6211c7`, the resend of a rolled-back batch gets 200 (open)

Found by a model testing the new `batch_rolled_back`.

**Symptom.** A batch that `d6211c7` applied and undid before an export or resize gets `"duplicate": true` from the new cluster.

**Cause.** That release dropped the admin actions from an export, and a rollback leaves the batch ids and `applied_rows` as they are. So the export does not tell whether there was a rollback.

**Why it stays.** The only other answer is 409 for every batch in such an export, which breaks the documented resend after a restore for all who never rolled back.
The producer query says `unrecorded`, and the docs state the exception. An upgrade in place, and every later export, keep the rollbacks.

**Test.** `test_batch_that_was_undone_before_an_export_of_d6211c7_is_refused` in `system/test_resent_batches.py` is expected to fail.
