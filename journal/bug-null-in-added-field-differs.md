# `NULL` and an empty cell of an added field were different values

Found by a model that tested the comparison of added fields before its release.

- **How it showed.** After a CSV file with `NULL` in an added category, `train` refused the same rows in JSON Lines, with `null`, as changed.
- **Cause.** A row's hash left out an added field if its text was empty, and not if its canonical form was.
- **Fix.** It tests the canonical form.
- **Cost.** One more canonicalization for each added category of a row; not measured.
- **Related.** [A backfill of an older added field](bug-backfilled-added-field-refused.md).
- **Test.** `test_null_and_empty_cells_of_an_added_field_are_equal`.
