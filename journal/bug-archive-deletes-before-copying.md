# The retention limit deleted steps that no archive had

Also `replaced-controller-stops-retention`. Both were found by a model testing the admin actions and the archive.

**How it showed.** `archive --retain-mb 0` deleted the retained steps before it copied them, and so would a plain `archive` after `--retain-mb 50000`.
A controller with a new disk retained nothing until the next run. Each left a permanent gap.

**Cause.** Every read of the log carried the option's value, which the controller applied before it listed its files, and kept only on its own disk.

**Fix.** The limit is part of the admin state, and changes by the action `set_retention`. So a new disk gets it with the applied batch table, and a delayed request cannot lower it.
`archive` raises it before copying. It lowers it only after every controller has been searched and the steps are synced, and never without the option. Until the first such action, the
limits that `d6211c7` stored on the disks apply, and the first run adopts the highest.

Passing the limit between controllers in heartbeats was considered. It would have needed an order between values, which the log already has.

A model testing the fix found two regressions. Reading the admin state needs a commit, so nothing was copied during an outage (`archive-fails-while-commits-stop`); the run now copies in any
case, and takes the limit from the controllers. And the command of `d6211c7` exited with 0 although its limit was ignored (`old-command-retains-nothing`); its request is now refused.

**Tests.** `test_archive_retention.py`.

**Cost.** A run that changes the limit commits an action, which `training show` lists. A lower limit takes effect at the next trim, not at once.
