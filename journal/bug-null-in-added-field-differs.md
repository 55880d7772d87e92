# `NULL` and an empty cell of an added field were different values

Found by a model that tested the comparison of added fields before its release.

- **How it showed.** After a CSV file with `NULL` in an added category, `train` refused the same rows in JSON Lines, with `null`, as changed.
- **Cause.** A row's hash left out an added field if its text was empty, and not if its canonical form was.
- **Fix.** It tests the canonical form.
- **Cost.** One more canonicalization for each added category of a row; not measured.
- **Still open.** A row is also refused if the older of two added fields is filled in later, because only prefixes of the added fields are hashed. Hashing all subsets takes exponential time,
  and the cluster stores one hash for a row. So is a row without an added field that it was learned with.
- **Tests.** `test_null_and_empty_cells_of_an_added_field_are_equal`, and the expected failure `test_older_added_field_may_be_backfilled`.
