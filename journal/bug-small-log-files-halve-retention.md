# `--retain-mb` kept half as much of a quiet cluster's log

Found by a model testing the operator's tools.

- **How it showed.** With `--retain-mb 1`, an archive had a gap although the log had grown by less than 1 MB.
- **Cause.** Each retained file counted as at least 64 KiB, and a quiet cluster writes about 30 kB between two checkpoints.
- **Fix.** The minimum is one disk block of 4 KiB.
- **Test.** `RetainedLogTest.SmallFilesAreKeptWhileTheyFitTheLimit`.
- **Cost.** A quiet cluster keeps twice as many files, and up to 16 times as many with checkpoints a second apart. Each controller lists them once a second.
