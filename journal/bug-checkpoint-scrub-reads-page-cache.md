# Open: the checkpoint scrub reads the page cache

[defaults-review.md](defaults-review.md) admitted it, and a model reviewing the journal showed it on a real file system.

- **How it shows.** Once a checkpoint file is cached, further scans read nothing of it from the device. Damage there is found only after an eviction or a reboot, when other copies may be gone.
- **Cause.** `CheckpointStore::ScrubNextChunkIfDue` uses buffered reads, which also keep the pages cached.
- **Why it is open.** The scrub would have to evict each range before it reads it. No code was tried.
- **Test.** `KnownIssueTest.CheckpointScrubReadsThePageCacheInsteadOfTheDevice` in `tests/state/known_issues_test.cc` asserts the violation by the thread's count of device reads.
  It is skipped on a file system that counts none.
