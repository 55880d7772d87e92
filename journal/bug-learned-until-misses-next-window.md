# One `learned-until` did not cover the next window

**Found by** a model that tested the clients. After the statement, a file that also reached back before its time was refused.

**Cause.** The skipped rows left no trace, except in the sequences of their own source.

**Fix.** The batches of the new rows also store keys of the skipped ones, under their own hash. They are read for rows that no rule decides, unless the command has `learned-until` or `learned-rows`.
A batch may have 10 keys for each row, also on `622ba7d2`. If that is too few, a key covers an interval of time.
Rejected: skipping every row up to the remembered time. The statement is about one file, so that would silently drop late events and other sources' rows. Storing ordinary id keys would let a false statement override its correction.

**Two bugs of the first fix,** found by a model before the release. It read the keys only without a statement, so `--assume new`, which the refusal of one late event advised, also sent all stated rows again.
And the keys outlived a statement that corrected them, so later files skipped rows that the model lacked. Now they precede `new`, depend on the statement's time, and `learned-rows` or an earlier time revokes them.
Keys that depended on the statement's version failed: a rerun with the same statement cancelled them (`RepeatedStatementKeepsItsRows`). After a correction, each overlapping file needs that statement again.
`NewSendsALateEventButNoRowOfAnEarlierStatement` and `CorrectionCancelsTheRowsOfAnEarlierStatement` show both.

A correction without an id column stored no such key, so a later file still skipped 250 unlearned rows. It is now refused if it sends a row up to the earlier time, or one without a time (`CorrectionWithoutIdsIsRefused`).

An interrupted run lost the keys that it had not sent, because its first batch marks all stated rows as handled, and the next file was refused. A run with the same statement now sends the keys that the cluster lacks
(`ResumedStatementCoversAllItsRows`). That costs it two queries for each such row. A run without the statement sends none, since the source's record does not say which statement skipped a row.

**Cost.** Those keys count toward the remembered ids. A file that begins within such an interval, or part files that share one, are still refused for it.

**Tests.** `test_one_learned_until_statement_covers_the_next_window`, `StatementCoversItsOwnRowsInLaterFilesUntilARollback`, `StatementBesideFewNewRowsCoversWholeIntervals`. `FileBesideAStreamNeedsAStatementThatLastsUntilItsNextBatch` expected the refusal of a stated row; it now expects that of a late event with the same time.
