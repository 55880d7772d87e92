# A table with a timestamp was learned again in another format

**Found by** a model testing the public interfaces. Three spellings of 2,000 rows applied 6,000.

**Cause.** A timestamp was hashed as text.

**Fix.** It is hashed as Unix seconds. That changes the ids, so those of d6211c7 are searched too, in nine spellings.

**Test.** `test_a_table_is_the_same_in_each_format_of_pandas` in `tests/system/test_train_once.py` fails with d6211c7. So
does `test_files_are_recognized_as_json_lines` in `test_trained_files.py`.
