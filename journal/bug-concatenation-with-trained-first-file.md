# A file that repeats its own rows learns both copies (open)

Found by a model testing the [row keys](file-producer-ids.md#row-keys) of `train`.

**How it showed.** A trained file of 1,000 rows, followed by its last 300 and new ones, learned those 300 twice.

**Cause.** It counts as the first file with appended rows, and a file is not compared with itself.

**Not fixed.** Each line is learned once, as it is if the file is trained in one run. A refusal would stop a growing log for good at its first duplicate line; it was not tried.

**Test.** `test_an_overlap_that_is_appended_to_a_trained_file_is_learned_once` is an expected failure.
