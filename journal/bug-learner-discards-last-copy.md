# A rejoining controller deleted its copy before it had a new one

Found by a model testing the documented caveats.

**How it showed.** All processes were killed while controller-2 rejoined, and the other two disks were lost. The cluster took that for a first start, and then
never started, also with `--accept-bare-majority`, although controller-2 had the whole training log.

**Cause.** The learner's empty directory replaced the old member at once.

**Fix.** The state file keeps the old copy's position and value, and the controller reports it until the new member's is newer. The cold start then waits, and
the option recovers every batch. The [restoration of etcd from the logs](bug-etcd-bit-flip-destroys-cluster.md) would now cover this case too.

If steps committed while controller-2 was down, no remaining disk has them, and a server may have seen one. The cluster then reports [lost commits](bug-lost-commits-stop-forgotten.md),
and the bug's script fails, as it did in one run. With a second of such steps and `--accept-lost-commits` added, it recovers every batch.

**Tests.** `MemberStorageTest.KeepsTheOldCopyUntilTheLearnerHasANewerOne`.

**Cost.** The state file has format 2, and holds one more value.
