# A new stream learned the rows of a trained file again

Found by a model testing the documented caveats.

- **How it showed.** After `train` on an export, `ingest` learned its 2,000 payments a second time, with exit code 0.
- **Cause.** Nothing compared a new stream with what the model had learned.
- **Fix.** A new stream needs `--start-time` or `--assume new` if the model has rows of files, or of other producers before its first stream. The error has the time if the files had one. Rows of other streams do not count: a second topic is ordinary, and a new name already is a statement.
- **Cost.** One option for such a first run. The cluster cannot tell rows of other producers from those of streams, so it checks those only for the first stream.
- **Test.** `test_new_stream_skips_the_rows_of_a_trained_file_in_every_later_run` and `test_new_stream_beside_rows_without_times_needs_a_statement` in `tests/system/ingest/test_ingest_stream_record.py`.
