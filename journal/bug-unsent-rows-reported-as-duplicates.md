# An overlap of unsent rows led to advice to roll back

**Found by** a model testing [an earlier fix](bug-killed-run-omits-concurrent-overlap.md). Another file supplied the unsent rows of a killed run without ids. The rerun said that the model had some applied rows twice, although it had each event once.

**Cause.** The unsent rows counted toward the share of equal rows, so each applied row whose fields recurred among them was a duplicate.

**Fix.** Unless the applied rows alone meet the rules, those with the fields of an unsent row are not reported.

**Test.** `OverlapOfUnsentRowsIsNotReportedAsLearnedTwice`.

**Cost.** One more search before such a refusal. A new event of the other file that equals only an applied row still counts as a duplicate, as in any overlap without ids.

**Failed attempt.** The first version then reported no row at all. A model testing it found about 2,300 unreported duplicates (`RerunReportsTheAppliedStartOfALargeOverlap`).
