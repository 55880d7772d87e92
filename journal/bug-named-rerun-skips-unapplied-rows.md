# An interrupted `train --producer-id` of a growing file was never completed

**Found by** a model testing the clients. The error's advice left about 1,500 of 21,000 rows applied.

**Cause.** The error took the planned end of the first run for its applied rows.

**Fix.** The special case is gone: the given id is that of the file's first part, and appended rows get further parts as in
any file.

**Test.** `FileCommandsTest.InterruptedRunWithAProducerIdIsCompletedAfterRowsWereAppended` in `tests/tools/client/` fails
without the fix.

**Cost.** Pausing the given id does not pause the parts of appended rows.
