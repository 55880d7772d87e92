# A new file with the first row of a file of `d6211c7` is refused (open)

Found by a model testing the clients.

**How it showed.** After 100 daily files of 200 field combinations, 15 of 40 new ones were refused as repeats.

**Cause.** That release stored two hashes of a run: of its first row, and of all its rows.

**Why no fix exists.** An edited copy and an unrelated file with that first row both match the first hash and miss the second. Applying both would learn the copy twice.
The error no longer calls the lines repeats: it names both cases, and a new `--producer-id` trains the unrelated file.

**Test.** `test_a_new_file_with_the_first_row_of_a_stored_file_is_applied` is an expected failure, and checks that advice.
