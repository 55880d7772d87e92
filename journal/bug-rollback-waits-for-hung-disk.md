# One replica with a hung disk blocked a rollback for ever

Found by a model testing the operator's tools.

**How it showed.** The rollback waited for one of three replicas until the command gave up, and all batches were refused meanwhile. The status called that server healthy.

**Cause.** Preparing reads initial values from the model's files, and the driver waited for every server in the view.

**Fix.** A server reports a read that takes over 5 s. Once another member of its group is prepared and reachable, it leaves the view like
one that has failed. Without such a member the rollback waits and names the read, because opening a large partition can take that long too. A server with
a stalled disk is not among the first to restore a snapshot, and is `lagging`, since its copies cannot be read.

**Test.** `RestorePointTest.RollbackGoesOnWithoutAServerWhoseDiskHangs` fails without the fix.

**Cost.** A server whose sync takes over 1.2 s is `lagging` for that time.
