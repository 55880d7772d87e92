# A partly written last line made the next run learn the file again

**Found by** a model testing the public interfaces. 5,000 rows were applied for a file of 3,000.

**Cause.** The truncated row was in the hash of the whole part.

**Failed attempt.** The last line got a part of its own. The file was then not learned again, but the truncated row stayed in the model beside
the complete one, with exit code 0.

**Fix.** A truncated value and a complete one without a line feed have the same bytes, so `train` refuses a new last row that ends in an unquoted
value of a field. A truncated label is an error anyway. A line that ends in another column still gets its own part, because its fields are complete.

**Test.** `test_a_partly_written_last_line_is_refused` in `tests/system/test_train_once.py` and `LastLineThatMayEndWithinAFieldIsRefused`.

**Cost.** A complete CSV file whose last column is a field needs a final line feed, which some programs omit. Files that are already trained are still skipped.
