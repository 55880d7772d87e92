# A transient read error made servers delete intact checkpoints

Found by a model testing the core.

**How it showed.** The volume of a group's three servers gave `EIO` for 5 s. They then deleted the files of a manual snapshot. If the errors came during a restart, they deleted every checkpoint, and the model was lost.

**Cause.** A server forgot a file at its first read error. The rest of that file's chain then belonged to no complete checkpoint, and was deleted as unneeded.
The same happened to the ancestors of a file that was withdrawn for a memory error. At a start, a file was also deleted if the read of its header failed and a second read succeeded.

**Fix.** Such a file stays in the server's list, but is not offered. Retention follows the parents in the headers, whatever is offered, and keeps all older files if a needed header is unknown.
The failed read is repeated every 5 s. The scan at a start deletes no checkpoint.

**Tests.** `CheckpointReadErrorTest` and `WithdrawnSnapshotKeepsItsAncestors` fail without the fix.

**Cost.** A damaged chain takes its disk space until it is replaced or no longer needed. A damaged file is then deleted too; it used to stay until the next start.
