# A checkpoint that was rewritten during a read counted as damaged

Found by a model reviewing the checkpoints, and reproduced in unit tests.

**How it showed.** A reader or the disk scrub continued at its old offset in the new file. The read failed, and the server stopped offering that intact file and all its increments.

**Cause.** Two files of one state had equal headers, although their chunks may differ.

**Fix.** The [stream id in the header](bug-remote-copy-misses-rewrite.md) tells them apart. A cursor or a damage report is valid only for the chain with the same stream ids, and the header is checked after each chunk is read.
A read error is ignored if the file has been replaced, or while a write may be replacing it.

**Tests.** The three `CheckpointStoreTest.Rewrite*` cases fail without the fix.

**Cost.** One more read of the header for each chunk. A reader starts again after a rewrite, even if the bytes are the same.
