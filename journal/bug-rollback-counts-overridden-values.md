# A small rollback exceeded the memory limit

Found by a model testing the known issues.

- **How it showed.** On a busy partition of 36 million connections, a rollback of one tiny batch was refused with one replica: "parameters differ from the snapshot".
- **Cause.** A snapshot is a chain of files, oldest first. The limit was checked while later files had yet to override the values that differed.
- **Fix.** At the limit, the server drops the values and goes on with one bit for each cell. If the final count fits, it reads the snapshot again for the values of the marked cells.
  Reading the newest file first would need one pass, but another form of the transfer, and so a cluster version.
- **Tests.** `ValuesThatLaterFilesOverrideDoNotCountAgainstTheMemoryLimit`, and the manual `test_rollback_counts_only_the_parameters_that_differ`.
- **Cost.** Such a rollback reads its snapshot twice. One that really exceeds the limit reads it to its end before the second method starts, with training paused.
