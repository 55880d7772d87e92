# A removal never completed beside a slow disk

Found by a model that tested the fixes for [slow disks](bug-slow-checkpoint-disk-stops-training.md) and for removals beside hung ones, before their release.

**How it showed.** Three of a group's four servers held a snapshot, and one of them had a slow disk under load. The removal of another holder waited
for as long as the load lasted, with "the other copies of one of its checkpoints are on stalled disks". The fourth server never got a copy.

**Cause.** A removal counts no copy on a hung or slow disk. `CopyPlanner` omitted only the hung ones, so it saw enough copies and planned none.
Drains and the moves of a repair wait in the same way.

**Fix.** `CopyPlanner` counts the same copies as a removal. A slow disk remains a source, since it may have the only copy.

**Cost.** While a disk is slow, another server may fetch each snapshot that it holds, as it already did for a hung disk.

**Test.** `SlowDiskTest.RemovalCopiesASnapshotToAWorkingDisk`.
