# `train` relearns a filtered extract after an edit of the fields (open)

Also `identical-file-with-equal-rows-relearned` and `added-column-or-changed-time-relearned`. Found by a model testing the [sampled row keys](bug-changed-fields-train-twice.md).

- **How it showed.** Two of four countries were trained, then a field was added, and the whole export gave 14,951 rows for 10,000 events.
- **Cause.** A sampled key covers 8 rows, which must be distinct, and consecutive in both files. It hashes all their columns, or all their timestamps.
- **Failed attempt.** Keys of single rows found this case, but refused new files. Using them only for files with ids was not tried.
- **Test.** `test_rows_without_sampled_keys_are_learned_once_after_an_edit` is expected to fail.
