# A corrupt copy of a snapshot became the fallback

Found by a model testing the core.

**How it showed.** One bit of a weight flipped, `snapshot create` followed before the scrub, and training stayed idle. The scrub repaired the memory and every node was `healthy`.
After a plain restart the cluster stayed in `restoring`: the checkpoint and the fallback both named the corrupt file.

**Cause.** The writer streamed the flipped value to its disk and to the remote replica. The scrub withdrew only the local file, and `SnapshotCopier` copied the remote one back.
`CheckpointWriter` skipped every state that the disk held, and `Scrubber` credited the newest file on the disk to a scan of memory that had not written it.

**Fix.**

- `ReadSnapshotChunk` verifies the checksums of the lines and old values that it reads, and no chunk is sent after a mismatch. A flipped bit of a cell thus reaches no file.
- For errors that the checksums miss, and files of earlier releases: a scan counts only for a checkpoint that the present memory wrote, or was loaded from on its own disk.
  The writer replaces any other file of the target, also on the remote replicas. It recognizes its file by the stream id, since a slow copy may replace it later.

**Tests.** `SnapshotDetectsTheErrorOrGivesTheIntactChunk`, `FlippedBitEntersNoSnapshot` and `CopiedSnapshotTest` fail without the fix. The original reproduction passes with 1 and 2 replicas.

**Cost.** Reading an increment takes 5.9 to 7.3 ns a cell, and took 4.3 to 6.4 (`step_benchmark`, the small stand-in, six rounds each on a busy machine).
Two later fixes cover [the disk space of an idle restart](bug-idle-restart-needs-checkpoint-space.md) and [older snapshots](bug-snapshot-keeps-memory-error.md).
