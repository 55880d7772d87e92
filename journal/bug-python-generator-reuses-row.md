# A generator that reused one dict gave every row the same score

**Found by** a model testing the clients. Each row of a request had the last row's values.

**Cause.** The client collected references to the rows, and encoded them afterwards.

**Fix.** It copies each row, and the lists of a `SparseRow`, before it advances the iterator.

**Test.** `test_generator_may_overwrite_its_row`.

**Cost.** One shallow copy for each row.
