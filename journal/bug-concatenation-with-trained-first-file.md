# A file that repeats its own rows learned both copies

Found by a model testing the [row keys](file-producer-ids.md#row-keys) of `train`.

**How it showed.** A trained file of 1,000 rows, followed by its last 300 and new ones, learned those 300 twice.

**Cause.** It counts as the first file with appended rows, and a file is not compared with itself.

**Fix.** The new rows are compared with the earlier rows of the file, by their ids and their windows. That needs no stored key, so it also covers expired keys and runs of the releases.

**Tests.** `test_an_overlap_that_is_appended_to_a_trained_file_is_learned_once` was an expected failure. `AppendedRowsThatRepeatTheirOwnFileAreRefusedWithoutIdsOrKeys` is new.

**Cost.** A growing log is refused until such a line is deleted. A file with a `--producer-id` is not checked. Equal lines within one run are still each applied, as the file says.
