# An unverified checkpoint of an earlier process became the fallback

Found by a model reviewing the checkpoints, and reproduced in the simulation.

**How it showed.** A server restarted before any scan had covered the next fallback. After the new process had written a later checkpoint and scanned its memory, the old one became the fallback.

**Cause.** A server reported only the newest scrubbed version, and the coordinator credited every older file on its disk.

**Fix.** A server lists the checkpoints that its present memory wrote or was loaded from, and only those count. A candidate that no member of some group lists is replaced by a later one.

**Test.** `ScanCountsForNoFileOfAnEarlierProcess` fails without the fix.

**Cost.** After all writers of a group have restarted, the log is trimmed up to one checkpoint interval and one scan later.
