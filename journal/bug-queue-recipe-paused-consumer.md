# The queue consumer with a state file skipped rows

Also recorded as `queue-recipe-skips-rows-after-restore`. Both were found by a model following leads in the documented procedures.

**Symptom.** A paused consumer woke after its successor and overwrote the state, and 120 of 1,200 rows were skipped once the idempotency records had expired.
After a restore, the consumer exited with 0 and 600 of 1,200 rows applied.

**Cause.** The recipe kept one record, replaced it unconditionally, and never compared it with the cluster.

**Fix.** The cluster gives the next sequence, and an append-only file gives its offsets. The first line of a sequence wins, which is a compare-and-swap without a lock.
A lock was no option, because the paused consumer would hold it. A sequence without offsets, where the file should have them, stops the consumer.
The released state file is one line of this format.

**Test.** Three of the four cases in `system/test_queue_recipes.py` fail with the released example. Both reproductions pass.

**Cost.** The file grows by a line for each batch, and must be on a local file system.

**Since then,** [ranges of sequences](sequence-ranges.md) have replaced this recipe and its file.
