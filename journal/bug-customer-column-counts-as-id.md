# A customer's phone number counted as a row id

Found by a model testing the [row keys](file-producer-ids.md#row-keys) of `train`.

**How it showed.** 14 of 15 independent daily files were refused.

**Cause.** Any column with over half as many values as rows was an id.

**Fix.** It must distinguish 99% of the distinct rows.

**Open.** A row number that restarts in each file has the same bytes as an id, so equal fields under one number are still refused.

**Test.** `test_a_column_that_depends_on_the_customer_is_no_id`. `test_files_that_each_number_their_rows_are_applied` is an expected failure.
