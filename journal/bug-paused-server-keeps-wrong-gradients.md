# A pause erased the evidence of a trainer's corrupt memory

Found by a model testing the fix of [the wrong gradients](bug-bit-flip-wrong-gradients-stay.md).

**How it showed.** One weight's sign was flipped in a trainer, which was paused for 6 s soon afterwards. It returned healthy, no replay ran, and logits differed
from those of an intact cluster by up to 0.0174.

**Cause.** The server had missed too many deltas and copied a snapshot over its memory. Only the scrub raised a suspicion, and closing the replica reset the scrub.
Also, the fallback waited only for the servers in the view, so it could pass the wrong step during the pause, and a replay then changed nothing.

**Fix.** A server that has trained since its last clean scan completes a scan without pacing before it asks for a snapshot or restores a checkpoint. Any other close of the
replica, such as for an accepted loss, blocks for that scan. A clean result needs no replay. The fallback now waits for every server, in the view or not. One with no unchecked
training reports the committed version and delays nothing. One that is out of contact is awaited for 10 checkpoint intervals, so a dead server cannot stop the trimming of the log.

**Tests.** Both `PausedTrainerTest` cases in `tests/simulation/memory_corruption_test.cc` fail without the fix, for all 8 seeds. `PauseWithIntactMemoryNeedsNoRecovery` and
`DeadServerDelaysTheFallbackForALimitedTime` guard the other side. A first test with a plain 6 s pause passed without the fix: a small partition's scan ends before the snapshot arrives.

**Cost.** A resynchronization or a recovery starts one unpaced scan later: by the documented pace, about 0.4 s for 350 MB and 35 s for 25 GB, which was not measured.
Controllers keep 100 s more of log after a server dies, at the default interval.

**A limit of the fault model.** The two cases of `ScrubLimitTest` show, for an error with a matching checksum, that the wrong gradients stay if the process ends before its scan, or is absent for longer than the fallback waits.
The first leaves no evidence: only a replay after every crash of a trainer would cover it, and that would refuse scores on each ordinary crash.

**Attempt.** One build replayed from the fallback whenever a server reported a new process, and awaited an absent server without a limit. It removed the wrong gradients in both tests.
But the log was no longer trimmed: `DeadServerDelaysTheFallbackForALimitedTime`, `ServerInARestartLoopDelaysTheFallbackForALimitedTime` and `LogIsTrimmedWhileTwoServersRestartInTurn` failed.

**Why no rule of the coordinator can fix them.** Each row's gradients are computed once, so the other nodes see the same messages whether an absent trainer's memory was intact or not, apart from values that they cannot check without recomputing them.
They must therefore treat every crash and every absence alike. Keeping the log for a server that may never return fills the disk and stops commits. Replaying refuses scores for as long as a recovery takes.
Both break the promise that one failed server stops nothing. What remains is computing every training pass on two replicas, which halves the training capacity, and was not built.
