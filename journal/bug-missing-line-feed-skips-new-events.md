# Without a last line feed, `train` skipped a file of new events

**Found by** a model testing the clients. Two monthly files had equal fields and other ids. If the second lacked its last line feed, none of its 1,000 rows was applied, and the exit code was 0.

**Cause.** If the last cell might be truncated, the other columns of the whole part were not compared.

**Fix.** They are always compared, and a last line that no part has is [refused](bug-truncated-id-trains-twice.md).

**Test.** `MissingLineFeedDoesNotHideOtherIds`.
