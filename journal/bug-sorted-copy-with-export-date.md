# A sorted copy with another export date was learned twice

Found by a model testing the [row keys](file-producer-ids.md#row-keys) of `train`.

**How it showed.** 1,000 rows were applied again with exit code 0, in 17 of 30 seeds.

**Cause.** The date changed the key of all columns, and the anchor of 12 lowest rows tolerates fewer added rows than that of 6 did.

**Fix.** The test against chance also applies to the keys of the fields. It needs three quarters of a run, so independent files that share so many are now refused.

**Test.** `test_a_sorted_copy_with_another_export_date_is_learned_once_by_the_advice`.
