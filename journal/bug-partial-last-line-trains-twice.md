# A partly written last line made the next run learn the file again

**Found by** a model testing the public interfaces. 5,000 rows were applied for a file of 3,000.

**Cause.** The truncated row was in the hash of the whole part.

**Fix.** A last CSV line without a line feed gets its own part, unless it ends in the label, whose truncation is an error. A
complete line then still matches, and a changed one is a new row.

**Test.** `test_a_partly_written_last_line_costs_one_row` in `tests/system/test_train_once.py` fails with d6211c7.

**Limit.** The truncated row stays in the model, with a note. It cannot be told from a complete line without a line feed,
which many programs write.
