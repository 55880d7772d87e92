# After an export by `d6211c7`, the resend of a rolled-back batch got 200

Found by a model testing the new `batch_rolled_back`.

**Symptom.** A batch that `d6211c7` applied and undid before an export or resize gets `"duplicate": true` from the new cluster.

**Cause.** That release dropped the admin actions from an export, and a rollback leaves the batch ids and `applied_rows` as they are. So the export does not tell whether there was a rollback.

**Fix.** The resend of any batch from before such an export gets 409 `batch_content_unknown`, with its version in the message. Clients already get that
code once a batch's hash has expired.

**Test.** `test_batch_that_was_undone_before_an_export_of_d6211c7_is_refused` in `system/test_resent_batches.py` fails without the fix.

**Cost.** Clusters that never rolled back get the 409 too, so `test_stored_formats.py` now expects it for that release's export. An upgrade in place, an export of `69dee94` and every later export are not affected.
