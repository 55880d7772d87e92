# Neither of two concurrent runs reported their overlap

**Found by** a model testing the clients. Two runs of 20,000 rows without ids shared 8,000, and both exited with 0.

**Cause.** A query returns the oldest tag of a key, so each run's final check saw only the half of the overlap that the other had sent first.

**Fix.** `POST /v1/row-keys` takes a tag to ignore, and `train` gives that of its last part, if the file has no ids and has not grown.
Without that condition, the file's own next part was reported as an overlap (`LaterPartOfTheSameFileIsNoConcurrentOverlap`).

**Test.** `ConcurrentRunsWithoutIdsReportAnOverlapThatEachSentHalfOfFirst`.

**Cost.** One more field in the query. The rows are still learned twice before they are reported.

**Still open.** A run whose file grew meanwhile can miss the overlap, because a tag does not show whether its part continues that file (`KnownIssueRunOfAGrowingFileOmitsAConcurrentOverlap`).
