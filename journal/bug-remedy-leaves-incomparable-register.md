# Emptying a returning majority's disks can leave a register that no controller can compare

Found by a model testing the operator's runbooks.

- **How it shows.** Two controllers return with a history that was given up, which has an acceptance of its own and is 17 elections ahead. After their disks
  are emptied, the cluster stays `blocked`, and `--accept-lost-commits` has no effect. The present log is intact.
- **Cause.** That majority has overwritten the register, also in the third controller's etcd member. Both acceptances have the same epoch, and `LineageChecker` keeps
  diverged epochs only in memory. So the register's relation stays unknown after a restart.
- **Rejected on paper.** Restoring an unknown register from the logs would fork the history if those logs are only old.
- **Fix.** If a majority's logs cannot be compared with the register for 10 s, the controllers report lost commits. That stop is not stored, and ends when a controller
  with the register's history returns. `--accept-lost-commits` replaces the register with the log's head and a new cluster id in one write, so even old logs fork nothing unnoticed.
- **Not tried.** Storing the diverged epochs. It would not cover a register whose controllers never sent a heartbeat.
- **Tests.** `MajorityReportsARegisterThatItCannotCompare` and `test_acceptance_gives_up_a_register_that_no_log_can_compare`.
- **A wrong test.** The earlier expected failure cut off the seeding controller, and asserted that nothing was written. That held for another reason: the cut prevented etcd's
  cold start, so nobody had read the register. It showed only when the new message did not appear.
