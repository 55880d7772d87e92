# A replay learned rows that an earlier run had skipped

Found by a model testing `ingest`.

- **How it showed.** After `train`, one run with `--start-time` and a rollback, the advised `--replay-undone` learned all 100 rows of the file twice.
- **Cause.** Skipped offsets were claimed like learned ones, and nothing stored why.
- **Fix.** The stream stores its last start time, and each partition the offsets that `--skip-offsets` and `--skip-undone` have skipped. Storing the offsets that a start time skips was rejected: rows out of time order would make thousands of ranges.
- **Cost.** A replay of rows before the last start time needs an earlier `--start-time`. Skips by earlier releases are not recorded.
- **Test.** `test_later_start_time_is_remembered_for_a_replay` and `test_replay_learns_no_offset_that_was_skipped_before` in `tests/system/ingest/test_ingest_stream_record.py`.
