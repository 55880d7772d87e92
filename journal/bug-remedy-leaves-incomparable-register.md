# Emptying a returning majority's disks can leave a register that no controller can compare

Found by a model testing the operator's runbooks. Open.

- **How it shows.** Two controllers return with a history that was given up, which has an acceptance of its own and is 17 elections ahead. After their disks
  are emptied, the cluster stays `blocked`, and `--accept-lost-commits` has no effect. The present log is intact.
- **Cause.** That majority has overwritten the register, also in the third controller's etcd member. Both acceptances have the same epoch, and `LineageChecker` keeps
  diverged epochs only in memory. So the register's relation stays unknown after a restart.
- **Rejected on paper.** Restoring an unknown register from the logs would fork the history if those logs are only old.
- **Not tried.** Storing the diverged epochs, or letting `--accept-lost-commits` give up an unknown register.
- **Test.** `KnownIssueMajorityWaitsForTheControllerThatSeededTheRegister` shows the wait for an unknown register.
