# A killed run never reported the rows that it shared with a concurrent one

**Found by** a model testing the file commands. A run without ids sent 500 rows that a concurrent run had sent, and was killed. The same command then completed it and exited with 0.

**Cause.** The search at the end covered only the rows that this process had sent.

**Fix.** It covers whole parts, and also precedes the advice for a run that cannot be completed. A rerun of a complete file repeats it for the last part, against older rows only,
because a later run with a new `--producer-id` may have had new events.

**Tests.** `RerunReportsTheConcurrentOverlapOfAKilledRun`. `RerunDoesNotReportALaterRunAsConcurrent` and `RerunWithoutIdsDoesNotReportRecurringFieldsAsConcurrent` guard against false reports.

**Cost.** A rerun queries one key for each row of the last part. For 200,000 rows on a loaded machine, it took 1.5 to 1.7 s instead of 0.5 to 0.6 s.

**A grown file.** A run with appended rows repeats the search for the part before them (`GrownFileReportsTheOverlapOfARunKilledAtItsEnd`). The rules depend on the whole file,
so it confirms a match by reading the file again up to that part's end (`AppendedRowsDoNotLowerTheLimitsForAnEarlierPart`).

**Limit.** A pipe cannot be read again. Still earlier parts are not searched (`KnownIssueGrownFileOmitsTheOverlapAfterTwoKilledRuns`): the cluster does not record a report, so one overlap would fail every later run.
In every case the rows are [still learned twice](bug-concurrent-runs-share-rows.md).
