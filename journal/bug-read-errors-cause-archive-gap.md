# Transient read errors left a gap in the archive

Found by a model testing the core. Both cases need `EIO` on every controller that has a step.

**How it showed.** `archive --retain-mb 1` ran during the errors, reported a gap, and deleted the intact steps.
And if the controllers started during the errors, later runs reported a gap until the next restart.

**Cause.** A log read skipped an unreadable block like a damaged one, so the controller counted as searched.
A file that was unreadable at the start seemed to hold no version, so no read included it.

**Fix.** A reply that skipped a block after an I/O error has `durable_version` 0. That controller does not count as searched, and is read again after 5 s.
Every read includes the files that were unreadable at the start.

**Tests.** `test_limit_is_lowered_only_after_unreadable_steps_are_copied` and `LogReadIncludesAFileThatWasUnreadableAtTheStart` fail without the fix.

**Cost.** If the archive lacks a step that no controller has, and a file that may hold it has a bad sector, each run takes 20 s longer and refuses to lower the limit.
`--follow` then reads that file every 5 s.

A new disk's copy had [the same mistake](bug-retained-copy-skips-unreadable-steps.md).
