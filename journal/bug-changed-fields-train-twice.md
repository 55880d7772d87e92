# `train` relearned rows whose fields had changed

**Found by** a model testing the clients. With exit code 0, it applied 4,500 rows for 2,500 events after a field was added to an export,
and 4,000 for 3,000 from two windows whose `account_age_days` was computed at export time.

**Cause.** Every producer id, anchor and row key hashed all fields by position.

**Fix.** A sample of the rows stores two more keys (`sampled_keys.h`). A file is refused if enough of its rows match one, and their fields are unknown.
A key for every row would have cut the rows that the cluster remembers by a fifth, and doubled the queries for a new file.

**Tests.** `test_rows_are_learned_once_after_an_edit_of_the_fields`, `test_a_window_with_a_recomputed_field_is_learned_once`.
`test_shops_that_number_their_receipts_alike_are_applied` guards against refusals of new files.

**Cost.** One more stored and queried key for 16 rows. The refusal cannot list the lines. Two files with different rows for the same ids and times need a `--producer-id`.

**Open.** The second test has two expected failures: an overlap that is too short for the sample, and ids without timestamps.
The releases stored no such keys, which is the expected failure of `test_a_stored_file_is_learned_once_after_an_edit_of_the_export`.

`test_serial_ids_with_a_recomputed_field_are_learned_once` has one for an email column that stops being an id column; a key of one column could be only a copy of the time.
`test_only_new_sales_are_applied_after_an_edit_of_the_fields` has one for rows without ids that a newer file has too.

**Two faults of the first version,** found by a model testing it. Its keys covered single rows, so it refused new files without ids after a field was added (that last test), and files whose
only id column was a second time (`test_a_copy_of_periodic_times_is_no_id`). Keys now cover 8 rows and skip periodic times, so reordered rows are no longer found.
That version also skipped the check for `remainder:` ids (`test_a_remainder_with_a_recomputed_field_is_refused`).
The second version hashed pandas' index (`test_a_pandas_index_hides_no_window_after_an_edit`).

**Failed attempts,** with the first version. Each passed its expected failure, and refused files whose rows were all new.

| Attempt | Refused |
|---|---|
| The key needs no timestamp | 5 of 6 generated daily files whose receipt numbers restart at 100,001, against none |
| Every row is sampled | The shops of the guard test, whose chance matches are adjacent rows |
