# An interrupted command of `622ba7d2` was refused after the upgrade

**Found by** a model that tested upgrades. Its files were not in time order, and had no ids. The repeated command said "cannot be proven new".

**Cause.** The hash of a command follows the order of sending, which is now that of the times.

**Fix.** A run adopts the hash of the given order if an earlier run of one of its files has it.

**Cost.** None.

**Tests.** `SortedRunResumesACommandThatSentItsFilesAsGiven`.
