# Neither of two concurrent runs reported their overlap

**Found by** a model testing the clients. Two runs of 20,000 rows without ids shared 8,000, and both exited with 0.

**Cause.** A query returns the oldest tag of a key, so each run's final check saw only the half of the overlap that the other had sent first.

**Fix.** `POST /v1/row-keys` takes a tag to ignore, and `train` gives that of its last part, if the file has no ids.
The search then also reaches later parts of the same file. The first version therefore ignored no tag if the file had grown, and missed the overlap again: 6,000 rows were learned twice with exit code 0.
Now an appended part stores a key that follows from its predecessor's tag, so the search can tell its own file's parts from others.

**Test.** `ConcurrentRunsWithoutIdsReportAnOverlapThatEachSentHalfOfFirst`, `RunOfAGrowingFileReportsAConcurrentOverlap` and `LaterPartsOfALongerCopyAreNoConcurrentOverlap`.

**Cost.** One more field in the query, and one key for each appended part without ids. The rows are still learned twice before they are reported.
