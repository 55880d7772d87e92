# Files of the first release were learned again

**Found by** a model testing backup and upgrade. One had `true` for `True`. The other had appended rows, and its first row
had been trained as a sample.

**Cause.** Those ids hash the exact text, and their prefixes were not searched once any part had the file's first row.

**Fix.** Three spellings of booleans are tried, and every prefix beyond the known parts is searched. The limit of 100,000
prefixes, which only gave a warning, is gone.

**Test.** `tests/system/test_trained_files.py` uses clusters that both releases wrote. Its cases for the first release fail
with d6211c7.

**Cost.** On a model with the first defaults, a query for each new row and distinct spelling. The reproduction passes
unchanged. Its control, in which this release trains both files, needed one change: the one-row sample is now refused, and
the copy allows that.
