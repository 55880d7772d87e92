# A rollback removed the declared columns

**Found by** a model testing the file commands. After a rollback to version 0, the usual command without options learned the overlap of two files twice, and dropped their weights.

**Cause.** The columns were part of a declaration, which a rollback undoes together with its `learned-until`.

**Fix.** The reply fills each column that the retained declaration lacks from the newest undone one. A retained column wins, because the model's rows have its keys.
The stored state is unchanged, so controllers of both releases keep equal tables.

**Cost.** A column that was declared by mistake outlasts a rollback; `--no-id-column` and the like omit it.

**Test.** `ColumnsOutlastARollbackOfTheirDeclaration`, and the last steps of `DailyFilesWithIdsAndTimesNeedNoStatement`.
