# `ingest` sized its steps by absolute offsets

Found by a model testing the clients.

**How it showed.** The same 30,000 payments caught 171 frauds from offset 0 on, and none from offset 10^9 on, where the first steps had 10,000 rows.

**Cause.** Offsets were taken for counts of learned rows, although they include deleted and skipped messages.

**Fix.** The count omits the offsets that retention has deleted, and those that this process has skipped. Offsets that an earlier process skipped still count. A first fix took the model's row count from the status, which needs the monitor right, and so failed with a train token.

**Test.** `test_step_size_does_not_depend_on_unlearned_offsets` and `test_train_right_suffices`.
