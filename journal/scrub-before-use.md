# Exports and copies of snapshots wait for the scrub

## Problem

A rollback and the fallback waited until a scan had covered the memory that computed them. Two other lasting results did not:

- An export of a version with wrong gradients kept them, although the cluster corrected itself a moment later. A resize then made that the model.
- A server that wrote a snapshot from corrupt memory, and ended before its scan, kept a wrong copy that counted toward `replicated`.

Both need an error that the line checksums miss. Tests that change values together with their checksums showed both.

## Exports

| Option | Verdict |
|---|---|
| Ask each server while reading its chunks | A server that is not asked may be the corrupt trainer, and only the coordinator knows whether a replay has cleared one. Not built. |
| Ask the coordinator after the copy | Overlaps the scan with the copy. But a correction would waste the copy, and any rollback during a long export would fail it, because no replay crosses a rollback. Not built. |
| Ask the coordinator before the copy, while the lease holds the version | Chosen. If a correction or a rollback comes first, the command starts again from a new version, and nobody notices. |

The answer must survive a change of coordinator and a trimmed log, so each record carries the version of the newest correction or rollback.
A deposed coordinator could see a server's report after its successor has verified that server's steps. It therefore says nothing while a server has seen a later record than its own head.

Seconds for `neurocut export`, with e6a0ecc and this change in turn, on the stand-in's shape and four cores of a busy machine:

| Cluster | Right after training: before | After | Idle: before | After |
|---|---|---|---|---|
| 5,000 neurons, 3 replicas, five runs | 0.07 to 0.11 | 0.21 to 0.26 | 0.09 to 0.10 | 0.08 to 0.10 |
| 500,000 neurons, 2 replicas, three runs | 2.03 to 2.22 | 2.49 to 2.67 | 2.14 to 2.26 | 1.98 to 2.06 |

The small cluster's 0.15 s are mostly status intervals: one until the servers hear of the wait, and one until they report its end. A server could report at once, which was not worth another callback.
The effect of the unpaced scan on the latency of scores was not measured.

## Copies of snapshots

| Option | Verdict |
|---|---|
| Commit a snapshot only after the scan | A paced scan takes up to 25 minutes, so an automatic snapshot would pin a checkpoint for that long. The slower writers' copies would still be unknown. Not built. |
| List the scrubbed copies in the admin state | 24 bytes for each partition and snapshot, in every admin record in etcd. Not built. |
| Recompute each copy's digest | Costs about a load of the partition for each snapshot and copy. Not built. |
| A marker file for every unscrubbed checkpoint | Two more disk operations for each checkpoint, although few become snapshots. Not built. |
| A flag in the header, and a marker file once a snapshot's stream is scrubbed | Chosen. Stored files lack the flag, so they count as before. |

A marker names the stream and not the version, so a rewritten file does not inherit it. A remote copy has its writer's stream id, and the coordinator passes the result on.
The scrubber compares times, not versions: the same memory may write one version twice, before and after an error.

A copy whose writer has ended is overwritten by a scrubbed one, and stays on offer until then. Withdrawing it first would have reused more code, but it would also have withdrawn the checkpoints that descend from it, after an ordinary crash.

This scan stays paced: at full speed it would take a large share of every server for half a minute each hour. It only skips the pause between two scans of a small partition.
If every writer ends first, as in a power failure, the snapshot stays `unscrubbed`. It would be wrong to refuse a rollback to it, which verifies the digest of what it reads. The first writers' `healthy` does not wait for the scan either, since
every server of a large cluster would then be `lagging` for much of each hour.

At first no server's did. `test_disks_are_replaced_in_turn` then failed in three of four runs: a server with an empty disk had written the newest snapshot again, was `healthy`, and the next disk to go held the only scrubbed copy.
A server that has returned since the snapshot now lags in that case, and a snapshot of the newest state is scanned without pacing, so that the wait is short in an idle cluster.

## Tests

`ExportScrubTest` and `SnapshotScrubTest`. `RollbackHasAWrongCopyReplaced` now clears the header's flag, because its copy would otherwise be replaced before the rollback.
