# The printed producer id learned an appended file twice

**Found by** a model testing the clients. Given as `--producer-id`, it applied 11,000 rows for 6,000.

**Cause.** It was the id of the last part, whose metadata lacked the part's start.

**Fix.** The metadata has the start. An id that is one of the file's derived ids stands for the whole file.

**Test.** `test_the_printed_producer_id_stands_for_the_whole_file` in `tests/system/test_train_once.py` fails with d6211c7.
