# Rows from before the labels feed, and rows with a malformed label, got the default

Found by a model reading the manual, which described both as limits.

- **How it showed.** Frauds among them were learned as good payments.
- **Cause.** The check of the beginning of the feed allowed one delay. A malformed label left no trace in the label table.
- **Fix.** Each row that is older than the feed needs a statement. The table marks the ids of a malformed label, whose rows become dead letters, or are skipped with it. See [the design](label-feed-completeness.md).
- **Cost.** A stream whose first payment precedes the first label or heartbeat needs `--has-earlier-labels` or `--start-time`.
- **Test.** `test_row_from_just_before_the_feed_needs_a_statement`, `test_row_of_a_malformed_label_becomes_a_dead_letter` and `test_row_of_a_skipped_malformed_label_is_skipped` in `tests/system/ingest/test_ingest_feed_completeness.py`.
