# A refusal of several files named only the first file's rows

**Found by** a model that tested the statements. One late event was named, and the advised `--assume new` also repeated 200 rows of the second file.

**Cause.** The search stopped at the first file with an unproven row, but a statement applies to all files.

**Fix.** The refusal names the unproven rows of every file.

**Cost.** A refused command queries the horizons of all its files.

**Test.** `RefusalNamesTheUnprovenRowsOfEveryFile`.
