# Rows with an empty id counted as certain repeats

**Found by** a model testing the clients. Following the advice applied 9,975 of 10,000 events, because 0.8% of a file's ids were empty.

**Cause.** The identifying key of such a row is that of its fields, which every row stores.

**Fix.** A row without a value in an id column, or a timestamp in a file of distinct ones, neither refuses a file by itself nor excludes a concurrent run. A refusal lists it as uncertain.
That does not apply if the other columns distinguish 8 or more such rows; the first version learned those twice (`CompositeIdCountsDespiteAnEmptyIdColumn`).

**Test.** `RowWithAnEmptyIdIsNoCertainRepeat`.

**Cost.** An overlap of only a few such rows is learned twice, as in a file without ids.
