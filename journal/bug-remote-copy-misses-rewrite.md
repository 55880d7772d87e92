# A corrupt remote copy of a checkpoint was never replaced

Found by a model reviewing the checkpoints, and reproduced in the simulation.

**How it showed.** A group's only server replaced a corrupt checkpoint, but the new file did not reach its remote replica. The idle cluster restarted, and could not recover once it had lost the writer's disk.

**Cause.** Loading the local file verified it, and the remote replica held a file of the same state, so nothing was written.

**Fix.** A file's header has the id of the stream that wrote it. The writer sends the checkpoint again if a remote replica's id differs from its own.
Rewriting after every restart would need no id, but would need space for a full checkpoint.

**Test.** `RemoteCopyThatMissedARewriteIsReplacedAfterARestart` fails without the fix.

**Cost.** Checkpoint files have format 2. Those of format 1 are read, and count as equal to each other.
