# Gradients from a corrupt cell stayed in the model after the repair

Found by a model testing the documented caveats.

**How it showed.** One connection's sign was flipped in one of three replicas. After the scrub had replaced that replica, every node was healthy, but the digest
differed from that of an intact cluster, and logits by up to 0.066.

**Cause.** The log was replayed only if a whole group lost its state. [memory-scrub.md](memory-scrub.md) had chosen that for availability.

**Fix.** A server that finds corruption, and has computed a training pass since its last clean scan, reports a random id until a coordinator confirms a replay that began
after it. The coordinator restores the fallback and replays the log, and the existing correction commits the result if it differs. A new coordinator sees the id again.
A checkpoint now becomes the fallback only once every server that has trained has completed a scan since its state, and no id is open; one writer's scan says
nothing about the other trainers. Bad memory could now cause one outage after another, so a process with a second error stays out of the view if its group has another.

[Line checksums](bug-bit-flip-wrong-scores.md) now keep a flipped bit in a replica from giving wrong gradients (`BitFlipTest`).
Not covered after an error that they miss: a corrupt process that ends before its scan finds the error; one that is out of contact for more than 10 checkpoint intervals;
the loss of both that process and the
coordinator during the replay; and, [until later](bug-unavailable-fallback-keeps-wrong-gradients.md), a fallback without any copy.

**Tests.** `IntactPeersTest` and `ServerWithRepeatedErrorsStaysOutOfTheViewUntilItRestarts` in `tests/simulation/memory_corruption_test.cc` fail without the fix.
`OnlyTheCorruptReplicaIsReplaced` required that no recovery ran, which is the defect. It now requires one for each report and no divergence, and still no refused
score. `IdleClusterNeedsNoRecovery` keeps the old requirement where nothing has trained.

**Snapshots.** A rollback to a snapshot of a wrong version used to restore its wrong gradients. A correction now compares each snapshot's digest with the replayed one, and lists
those that differ in `Record.wrong_snapshot_versions`. They show as `unavailable`, and a rollback to one is refused with the cause. They are not deleted, since a later replay could show that the first one was wrong.
`RollbackIsRefusedOnlyForASnapshotOfAWrongVersion` fails without this. A rollback [waits for the scan](bug-rollback-precedes-scan.md).

A snapshot file that a server withdrew for a memory error
is offered again after a restart. `WithdrawnSnapshotTest` shows that a rollback then restores it if it is intact, and otherwise is refused and changes nothing.

**Cost.** One memory error in a trainer now stops scoring for a restore and a replay of up to two scans of log: by the documented figures, 50 minutes' worth
with 25 GB partitions. It does so even if no pass read the cell. That outage was not measured on a large model.
