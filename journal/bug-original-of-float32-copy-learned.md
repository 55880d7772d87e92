# The original of a few float32 ids was learned again

**Found by** the project's own expected failure: the id 123456792, and then the same row as 123456789.

**Cause.** Only a copy searched for its originals.

**Fix.** A row whose id is doubtful stores a key of that float32 and its values, and a constant marker key. A file with ids over 2^24 queries the marker, and only if that is known, each new id's float32.
Querying the float32's spellings without a stored key would refuse equal neighbours in every counter.

**Cost.** One query for such a file. While the marker is remembered, one more key query for each of its new rows.

**Still open.** A copy among exact ids is not doubtful: half of the ids just above 2^24 are float32 values, so neighbours with equal values would be refused. A copy that `622ba7d2` learned has no such key.

**Test.** `OriginalOfASingleFloat32CopyIsRefused` and `SingleFloat32CopyAndItsOriginalAreRefusedInOneCommand`. `KnownIssueFloat32CopyAmongExactIdsIsLearned` shows the rest.
