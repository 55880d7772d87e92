# One slow disk of three replicas stopped all training

Found by a model testing storage.

**How it showed.** With one server's writes blocked for a second at a time, training stopped for minutes. With a hung disk it stopped for about 10 s of every 20 s. And if the first member of a group had that disk, no remote copy was sent, so a group of two completed no checkpoint.

**Cause.** A writer keeps the old values of every step since its checkpoint's version. Once those fill its [memory budget](bug-large-batch-exceeds-server-memory.md), the coordinator starts no batch. Only a single chunk had a timeout. A stream also goes at the pace of its slowest disk, and the first member always sent it.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Abandon any file that fills the budget | Under a heavy load on healthy disks all writers would, and no checkpoint would complete. |
| Abandon it once a complete checkpoint covers its version | A returning server writes a whole file while its peers write increments, so under a heavy load it would never become healthy. A group of two would still stop. |
| Remove the server from the view | Its memory is healthy, and the group would lose a scorer. |
| Abandon it only if the disk is measurably slow, and another member's disk works | Chosen. |

**Fix.** A disk is slow if the stream has waited for it for over 1 s, and over 20 ms a chunk, which is ten times the writer's own pace. While the budget is full, the writer drops slow disks from its stream, its own or a remote one, if the coordinator says that another member has a working disk.
It reports its disk as slow for 30 s. The planner treats that like a stalled disk, so it chooses further writers or a remote copy, and another sender. If all disks of a group are slow, training still waits for the checkpoint, since the log could otherwise never be trimmed.

The first version measured each stream anew, and so held training for another second with the target that was already waiting. A disk that is known to be slow is now dropped at once.

Both new fields may be ignored, so a cluster of mixed releases behaves as before wherever one side is old.

**Tests.** `HungDiskTest` and `SlowDiskTest`. On real processes, the longest gap in training over 70 s was 1.1 s, once, before the last change.

**Cost.** An abandoned file makes that server's next one a whole file. Two servers in all, one of them with a slow disk, complete no checkpoint under a heavy load, as with one that is down. The log then grows until batches get 429, which lets the slow file complete.
