# A refusal listed rows with a recomputed field as new (open)

Also `rollback-advice-relearns-recomputed-rows`, `hourly-window-advice-relearns-recomputed-rows` and `sampled-refusal-omits-missing-rows`. Found by a model testing the [sampled row keys](bug-changed-fields-train-twice.md).

- **How it showed.** A field changed in half of the rows that two windows shared. Following the refusal's advice applied 7,486 rows for 6,000 events.
- **Cause.** The unchanged rows refused the file first, so the sampled keys were never compared.
- **Failed attempt.** Comparing them first. That refusal no longer said that a run was unfinished or undone, and its advice omitted 47,000 rows.
- **Mitigation.** A refusal now adds that its list may include trained rows, if about a quarter of the rows or more changed. The list still has them,
  because the cluster has only a sample, and a separate file of those lines is learned again.
- **Tests.** `test_a_list_of_new_lines_warns_of_rows_with_a_recomputed_field` and `test_the_refusal_of_a_recomputed_field_also_names_undone_lines`.
  `test_the_advised_lines_with_a_recomputed_field_are_learned_once` is expected to fail.
- **Cost.** The user must compare such files.
