# Rows that `d6211c7` undid were skipped if it had appended to the file after its resize

Found by a model testing the [row keys](file-producer-ids.md#row-keys) of `train`.

**How it showed.** `train` exited with 0, and the model lacked 1,000 rows.

**Cause.** Any later part counted as proof of `--assume-no-rollback`.

**Fix.** Only a part with the present metadata does.

**Test.** `LaterPartOfAReleaseDoesNotConfirmAnUnrecordedOne`.
