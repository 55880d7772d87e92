# An overlap of unsent rows led to advice to roll back

**Found by** a model testing [an earlier fix](bug-killed-run-omits-concurrent-overlap.md). Another file supplied the unsent rows of a killed run without ids. The rerun said that the model had some applied rows twice, although it had each event once.

**Cause.** The unsent rows counted toward the share of equal rows, so each applied row whose fields recurred among them was a duplicate.

**Fix.** The applied rows alone must meet the rules too.

**Test.** `OverlapOfUnsentRowsIsNotReportedAsLearnedTwice`.

**Cost.** One more search before such a refusal. A run that was killed a few rows into an overlap does not report those, like any short overlap without ids.
