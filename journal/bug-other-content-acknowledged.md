# Another transaction under a used batch id was acknowledged if it encoded alike

Found by a model testing the clients.

**Symptom.** Amounts of 1,030 and 1,270, a week apart, under one sequence: the second got `"duplicate": true`, and was not learned.

**Cause.** The content hash covered the encoded inputs, in which buckets and hashed categories hide differences.

**Fix.** The gateway also hashes each row's canonical categories and numbers, in any order of keys. A submission carries the old hash too, so a batch
that an earlier release applied is still recognized. Only such a batch can still be confused with one that encodes alike.

**Test.** `system/test_resent_batches.py` fails on `d6211c7`, and `test_stored_formats.py` resends the batches of both releases. The reproduction passes.

**Cost.** One more hash for each field of a training row; scores do not pay it. It was not timed. A resend that spells a timestamp differently gets 409.
