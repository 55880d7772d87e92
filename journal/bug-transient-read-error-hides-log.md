# Controllers that started during I/O errors never read their log again

Found by a model testing the core. It came from [tolerating unreadable sectors](bug-unreadable-sector-blocks-start.md), so no release has it.

- **How it showed.** The controllers restarted while their volume gave `EIO` for 3 s. Scores still got 503 after 48 s, until another restart.
- **Cause.** An unreadable block counted as damage for the life of the process, and no peer had a copy.
- **Fix.** While its log is incomplete and makes no progress, a controller reads those blocks again every 5 s. If one is readable, it exits with the cause, and its next start loads it.
- **The same mistake elsewhere.** Such a file seemed to hold no version, so the next trim could delete the only copies of acknowledged steps. A trim now keeps it. This was shown only in a unit test.
  A running controller also forgot a segment after one read error, so errors on all three stopped a replay until their restart. It now tries that copy again whenever the segment is requested.
- **Tests.** `test_replay_outlasts_transient_read_errors_of_every_log`, `test_cold_start_during_transient_read_errors_of_every_log` and `UnreadableSectorTest.TrimKeepsALogFileWithAnUnreadableBlock`.
- **Cost.** A log file with a bad sector, of up to about 64 MB, stays on the disk.
