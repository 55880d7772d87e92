# Retention still deleted the newest steps

Found by a model testing [an earlier fix](bug-large-log-file-exceeds-retention.md) on real processes. Each case gave an archive a gap with `--retain-mb 1`, and each test fails without the fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the limit was lowered under training, 14 kB was retained. | A file was deleted however little that left. The open one had its size from the old limit. | A file stays until newer ones have 15/16 of the limit. | `FileAboveALoweredLimitStaysUntilNewerFilesFillTheLimit` |
| After new disks, 0.19 MB was retained. | The same. Each reply of 1 MiB became one file. | The same, and copies are split like log files. | `LargeCopyExpiresInParts` |
| After a restart, the newest steps expired first. | An earlier process's files were ordered by the end of their segments' lifetime, and new ones by their records. | All are ordered by their records, and the file name stores that. | `FilesOfAnEarlierProcessExpireFirst`, `FilesWithoutAStoredHeadVersionAreReadAndExpireFirst`, `FileWithoutARecordExpiresInOrder` |

**Cost.** The retained log can exceed its limit by one file: up to 64 MiB plus one write after a lowered limit. A copy takes one sync for each sixteenth of a limit below 16 MB.

With under 100 MB free, the limit is strict, and a large file can still take new steps with it. A lower limit is the remedy for a full disk, so it must free the space, and splitting the file would need space first.
`KnownIssueNearlyFullDiskDeletesALargeFileWithNewSteps` shows that.

## The exception is deleted

It traded steps that no archive had for at most one file of space. Files have a sixteenth of the limit, so a lower limit frees the rest without it, and a limit of 0 frees all.
`NearlyFullDiskKeepsALargeFileUntilTheLimitIsZero` replaces the expected failure. `test_lower_retention_limit_frees_a_full_disk` modelled a long run by
one padded file of 100 MiB, which was nearly the whole retained log. It now also pads a newer file to the lower limit.
