# A new disk was healthy without the steps that its peers could not read

Found by a model reading the code, and reproduced on real processes.

- **How it showed.** A controller got a new disk while its peers' retained files gave `EIO`. It became healthy and never copied those steps. Once the peers' files were gone, `archive` had a gap.
- **Cause.** `RetainedLogRepairer` ignored the mark on a reply that had skipped unreadable blocks.
- **Fix.** Such a peer is read again after 2 s, and the delay doubles up to 60 s. The controller is `lagging` meanwhile, unless it lacks only the oldest steps and a peer without errors lacks them too.
  Without that exception, one bad sector would keep every other controller `lagging` after a restart.
- **The same mistake elsewhere.** The search for the next block after a damaged one took unreadable sectors for zeros without reporting them. A trim could then delete the hidden blocks, and a log read counted as complete.
  `FindNextBlock` now reports the error. This was shown only in a unit test. See also [the file `lost-commit`](bug-read-error-forgets-lost-commits.md).
- **Tests.** `test_new_disk_copies_the_retained_log_after_read_errors_of_its_peers` and `ReadErrorAfterADamagedBlockIsNotTakenForDamage` fail without the fix.
- **Cost.** Each peer reads a file with a bad sector once a minute if it may hold a missing step. A controller whose retained log has a hole is `lagging` until that file expires or its disk is replaced.
- **Not changed,** and not reproduced. A controller that cannot read its own retained files copies those steps again, and both copies count toward the limit.
