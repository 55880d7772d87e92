# A log file above `--retain-mb` took the newest steps with it

Found by a model reading the code, and on real processes by a model testing the core (`retention-deletes-newest-log`).

- **How it showed.** After a backfill of 1.5 MB, `archive --retain-mb 1` copied everything. One batch of 50 rows later, the next run had a gap of 191 versions.
- **Cause.** Files of up to 64 MiB were deleted whole, whatever the limit.
- **Fix.** A log file ends at a sixteenth of the committed limit. Files expire by the newest record at their last write: by the end of their segments' lifetime, newer files of records alone would go first.
  That fix was [incomplete](bug-retention-expires-newest-steps.md).
- **Tests.** `test_steps_after_a_backfill_above_the_limit_are_retained` and `NewestStepsAreKeptIfOneTrimExceedsTheLimit` fail without the fix.
- **Cost.** One directory sync for each file: every 62.5 MB at the default limit, and every 62.5 kB at the lowest.
