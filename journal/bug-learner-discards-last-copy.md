# A rejoining controller deleted its copy before it had a new one

Found by a model testing the documented caveats.

**How it showed.** All processes were killed while controller-2 rejoined, and the other two disks were lost. The cluster took that for a first start, and then
never started, also with `--accept-bare-majority`, although controller-2 had the whole training log.

**Cause.** The learner's empty directory replaced the old member at once.

**Fix.** The state file keeps the old copy's position and value, and the controller reports it until the new member's is newer. The cold start then waits, and
the option recovers every batch. The [restoration of etcd from the logs](bug-etcd-bit-flip-destroys-cluster.md) would now cover this case too.

**Tests.** `MemberStorageTest.KeepsTheOldCopyUntilTheLearnerHasANewerOne`.

**Cost.** The state file has format 2, and holds one more value.
