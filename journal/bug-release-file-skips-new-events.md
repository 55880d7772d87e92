# New events are skipped if an earlier release trained a file with equal fields (open)

**Found by** a model testing the clients. A release trained January's subscriptions. February's had the same fields and labels in the same order, with other ids. `train` skipped all 1,000 and exited with 0.

**Cause.** Neither release stored anything about the columns that are not fields.

**Why no fix exists.** Suppose that the release had trained February's file instead. The cluster would hold the same bytes, and skipping would be right. So every rule errs in one of the two cases.

**Failed attempt.** A refusal of such rows, unless the model has a timestamp field or a later run has stored the other columns, stopped the skip. It also refused every rerun and every append
of a file with an id column, which `d6211c7` documents, and four upgrade tests of `test_trained_files.py` failed. It was undone. The run now prints a note.

**Test.** `test_new_events_with_the_fields_of_a_stored_file_are_not_skipped` is an expected failure, and checks the note.
