# A file of `pending` rows was learned as good payments

**Found by** a model testing the file commands. `train day-1.csv day-2.csv day-3.csv --positive fraud` exited with 0, although the second file had only a third label. Its ids were then taken.

**Cause.** Each file's `LabelParser` inferred its own negative label.

**Fix.** The parsers of one command share the inferred label. It has no cost.

**Test.** `FilesOfOneCommandHaveOneNegativeLabel`.
