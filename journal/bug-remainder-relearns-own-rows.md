# Under a `remainder:` id, appended repeats of the file's own rows were learned twice

**Found by** a model testing the clients. After a rollback, a growing file had the advised id. Its writer appended 100 rows again and 500 new ones. The run applied 600 and exited with 0.

**Cause.** Such a run compared its rows only with those of other files.

**Fix.** It also compares appended rows with the file's earlier ones, like a run without an id.

**Test.** `RemainderRefusesAppendedRepeatsOfItsOwnRows`.

**Cost.** One more pass over the row hashes in memory.
