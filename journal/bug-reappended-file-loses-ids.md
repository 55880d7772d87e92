# A file lost its ids when all its rows were appended again

**Found by** a model testing the clients. `train` applied 4,000 rows for 2,000 ids.

**Cause.** A file has ids only if over half of its rows are distinct, and the repeats themselves lowered that share.

**Fix.** For appended rows, it suffices that over half of the earlier rows are distinct.

**Test.** `AppendedCopiesOfAllRowsDoNotHideTheIds`. `AppendedCopyWithAnotherDateKeepsItsIdColumn` shows the same mistake in the choice of id columns, which now allows four copies.

**Cost.** None measured.
