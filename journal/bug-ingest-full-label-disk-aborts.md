# A full label disk aborted `ingest`

Found by a model testing `ingest`.

- **How it showed.** It ended with a failed assertion of RocksDB at every start, and named neither the directory nor the cause.
- **Cause.** RocksDB asserts at the second write to a file whose first write has failed, and goes on writing to its log file.
- **Fix.** The table writes no log file, so the ordinary error is reached.
- **Cost.** RocksDB keeps no log.
- **Test.** `test_label_table_that_cannot_be_written_is_named` in `tests/system/ingest/test_ingest_feed_completeness.py`.
