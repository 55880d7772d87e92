# A resumed run relearned rows that another file had sent with a recomputed field

Found by a model testing the [sampled row keys](bug-changed-fields-train-twice.md).

- **How it showed.** A run was killed, the next window was trained, and the first file was resumed: 55,000 rows for 45,000 events.
- **Cause.** Sampled keys were compared only before a part's first batch.
- **Fix.** A resumed run compares those of its unsent rows too. The refusal names those lines.
- **Test.** `test_a_resumed_run_does_not_relearn_rows_with_a_recomputed_field`.
- **Cost.** One more queried key for 16 unsent rows.
