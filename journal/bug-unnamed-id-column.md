# Ids in a column without a name were ignored

**Found by** a model testing the clients. A sorted window that shared 400 such ids was learned twice.

**Cause.** Every such column was taken for the row numbers of pandas.

**Fix.** Only its numbers are ignored.

**Test.** `TextInAColumnWithoutANameIsAnId`.

**Cost.** If a frame has an index of texts or times and other columns that are no fields, its JSON Lines form, which lacks the index, is refused after its CSV form instead of skipped.
