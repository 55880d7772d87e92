# A restart in an idle cluster needed space for a full checkpoint

Found by a model testing the fix of [the corrupt copy of a snapshot](bug-corrupt-snapshot-copy-becomes-fallback.md).

**How it showed.** With half a checkpoint of free space, a restarted server stayed `lagging` and repeated a failing write, although its checkpoint was intact.

**Cause.** It copied a peer's state, and so had to write its unverified file again. While it was outside the view, the peer also chose it as a remote replica and sent it that file.

**Fix.** A server whose disk holds the committed state loads it from there, which verifies the file. Each process tries that once, and then uses a peer. A member of the group that holds the file is no remote replica for it.

**Test.** `IdleRestartNeedsNoSpaceForACheckpoint` fails without the fix, and with only its first half.

**Cost.** If training resumes during a long load, the server may have to copy a peer's state as well.

**A second case.** With 3 partitions of 1 replica, a remote replica that was down for 6 s still needed that space. The writer had sent a new file to a substitute, so the returned server's copy had another stream id and was replaced.
It is now replaced only once running servers no longer have the writer's file in two domains. `IdleRestartOfARemoteReplicaNeedsNoSpaceForACheckpoint` fails without that.

**A third case.** If the idle state was a snapshot, the server repeated failing writes, and alternated between `lagging` and `healthy`. Keeping the substitute's copy while the regular holders have different streams changed nothing at first.
A trace showed a second cause. The returned server reported its copy 100 ms before its links counted as working, so it was no remote replica yet. `CopyPlanner` had it delete that copy as surplus, and then copy it again.
A server now deletes a surplus copy only while it reaches the remaining holders and is not chosen as a remote replica. `IdleRestartAfterASnapshotNeedsNoSpaceForACheckpoint` passes with both changes.
