# `train` ignored ids in nested JSON values

**Found by** a model testing the clients. With ids such as `"_id":{"$oid":"..."}`, a month of recurring payments was skipped with exit code 0, and a short overlap was learned twice.

**Cause.** Objects and arrays were no part of the hash of the other columns.

**Fix.** Each scalar within them counts as a column, named by its path, down to a depth of 32. No release stored these hashes.

**Test.** `NestedJsonValuesCountAsOtherColumns`.

**Cost.** Nested values are now parsed, so a malformed one is an error. A CSV copy that has the object as one cell is refused instead of skipped.
