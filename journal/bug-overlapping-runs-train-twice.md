# Overlapping runs on a growing file learned its rows twice

**Found by** a model testing the public interfaces. 5,000 rows were applied for a file of 3,000.

**Cause.** The run with the shorter copy lost the first batch, could not verify the longer part, and took its rows for a new
file.

**Fix.** The anchors of the longer part refuse the shorter copy. If the file has grown meanwhile, the run reads it again and
succeeds. [file-producer-ids.md](file-producer-ids.md) has the design and its cost.

**Test.** `test_an_older_run_of_a_growing_file_loses_to_a_newer_one` in `tests/system/test_train_once.py` fails with d6211c7.
