# The advice for a sorted copy listed learned lines as new

Found by a model testing the clients.

**How it showed.** A log of six runs with late events was sorted by time. Following the refusal learned 900 rows twice, in 8 of 10 seeds.

**Cause.** One matching window made the advice ignore the anchor that had matched in any order, and the advised extract had no anchor.

**Fix.** [Row keys](file-producer-ids.md#row-keys), which has the cost. Rows that such an anchor may stand for, and that keys do not account for, are listed as uncertain. No seed learns a row twice.

**Test.** `test_a_changed_copy_is_refused` and `test_a_grown_file_whose_appended_rows_are_sorted_is_refused` check the advised lines of sorted copies.
