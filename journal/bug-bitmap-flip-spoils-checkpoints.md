# One flipped bit in the bitmap of changed cells spoiled every later checkpoint

Found by a model testing storage, which wrote to a server's memory.

**How it showed.** All nodes stayed healthy and the log was trimmed. After a restart, every copy of both checkpoints had a wrong digest, and the cluster never served again.

**Cause.** `DirtyCells` decides which cells a checkpoint, a state transfer, a rollback and an export's undo table contain, and nothing checked it. The scrub shows that the cells are intact, not that a file has all of them.

**Options.**

| Option | Outcome |
|---|---|
| Count a checkpoint only once its files have been read back to its digest | Not built. It would cover any defect of the writer, but needs the initial network and the whole chain of files in memory beside the replica, for each fallback. |
| Checksums, and a mismatch marks the replica as corrupt | Rejected. The repair does not rebuild the bitmap, and a group of one would replay the log for an error that changed no parameter. |
| Checksums, and all 4,096 cells of a block with a mismatch count as changed | Chosen. Every reader already accepts more cells than have changed, so nothing stops. |

**Fix.** Each block of 64 words has a checksum for each of the three bitmaps, and an inverted copy of its cut count. A mark updates the sum in constant time, and so keeps an earlier mismatch. The server logs and counts the error once.

The first version lost marks: a block with a damaged cut count was moved to the last increment although its marks belonged to the present one. The property test found that with its 31st seed. Such marks now stay in both.

**Test.** `DirtyCellsTest.FlippedBitOmitsNoMarkedCell`.

**Cost.** 40 bytes for each 4,096 cells, two multiplications for each mark, and one for each word that is read. In three alternating runs of `step_benchmark` on `examples/small.toml`, on a busy machine, preparing a change took 32 to 71 ns before and 34 to 60 ns after, and reading one for a checkpoint 10 to 33 ns and 10 to 18 ns. So the cost is below that noise.
