# `ingest` sized its steps by absolute offsets

Found by a model testing the clients.

**How it showed.** The same 30,000 payments caught 171 frauds from offset 0 on, and none from offset 10^9 on, where the first steps had 10,000 rows.

**Cause.** Offsets were taken for counts of learned rows, although they include deleted and skipped messages.

**Fix.** The count is at most the rows that the model had at the start, plus those of this process. It costs one status query.

**Test.** `test_step_size_does_not_depend_on_deleted_offsets`.
