# A rerun reported a later run as concurrent

**Found by** a model testing [an earlier fix](bug-killed-run-omits-concurrent-overlap.md). After a second pass with one more column, a rerun of the first file advised a rollback.

**Cause.** A rerun relies on its own keys to hide those of later runs. But it also queried keys of some columns that it had never stored.

**Fix.** Only keys that the part has stored count.

**Test.** `RerunIgnoresThePartialKeysOfALaterRun`.

**Cost.** After a kill at a run's end, the rerun may miss a concurrent file that has other columns.
