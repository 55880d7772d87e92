# A restart made a corrupt checkpoint count as scrubbed

Found by a model testing the core.

**How it showed.** One of two replicas wrote a checkpoint with a flipped bit and restarted before its scrub. Training stayed idle, and every node was `healthy`.
After a restart of all nodes without the other replica's disk, the cluster stayed in `restoring`.

**Cause.** The new process never wrote the inherited checkpoint again, and a scan of its memory counted for that file.

**Fix and cost.** As for [the corrupt copy of a snapshot](bug-corrupt-snapshot-copy-becomes-fallback.md).

**Test.** `RestartedServerReplacesItsCorruptCheckpoint` fails without the fix. In the original reproduction the writer now detects the bit before the restart.
The cluster also recovers if a build without the fix writes the corrupt file, and the server restarts with the fix.
