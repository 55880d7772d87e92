# A file's own rows hid the rows of another file

**Found by** a model testing the clients. Five rows of another trained file were appended to a trained file whose field values recur. They had unique ids, but
`train` learned them again and exited with 0.

**Cause.** `MatchRows` queried a row's id only if its fields belonged to another file. A tag names only the oldest part with a key, here the file's own.

**Fix.** Every row with stored fields has its other keys queried.

**Test.** `test_appended_rows_of_another_file_are_found_although_their_fields_recur`.

**Cost.** Three keys are queried for each such row in place of one, also in the check for concurrent runs. The time was not measured.
