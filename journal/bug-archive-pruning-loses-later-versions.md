# The documented way to drop old history destroyed later versions

Found by a model testing the admin actions and the archive.

**How it showed.** The docs said to delete the files that end before some snapshot. With a rollback after that snapshot to a version before it,
every version from the rollback to the next snapshot became missing.

**Cause.** A rollback's file has no parameters; it refers to the restored version, which is replayed from older files. The procedure ignored that.

**Fix.** `archive DIR --prune-before V` replaces the manual procedure. It keeps what the replay plans of `V` and of each later rollback use. It first reads
every file, and deletes nothing if one is damaged or `V` is not reproducible.

The manifest lists the steps that were given up. Without that, the next run copied them back from the controllers, as a model testing the fix found (`pruned-history-returns`).
A first attempt stored only `V`. A damaged file before `V` that later versions need was then never copied again, as the next model found (`pruning-prevents-repair`).

Writing a snapshot after each rollback was rejected: the cluster has moved on by the time of the export, so the versions in between would still need the old files.

The bug's script deletes files by hand, which no program can prevent. Its scenario was rerun with that step replaced by the command, and holds.

**Tests.** `test_pruning_keeps_what_a_later_rollback_needs`, `test_steps_that_pruning_kept_are_copied_again`, and 500 random indexes in `ReplayIndexTest`.

**Cost.** One option. Pruning reads the whole archive, and needs its lock, so `--follow` must pause.
