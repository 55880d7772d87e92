# The advice for a producer id of d6211c7 learned the file twice

**Found by** a model testing the fixes of the file commands. It said to train without the id, which checks for applied rows.

**Cause.** Such a run has no anchors, so nothing checked them.

**Fix.** The error gives the number of applied rows, as for the first release.

**Test.** `test_an_edited_file_is_refused` in `tests/system/test_trained_files.py` fails without the fix.
