# The retention check missed deleted labels

Found by a model testing `ingest`.

- **How it showed.** With dates, 15 of 16 frauds were learned as good payments. With a resent old label as the first retained one, all 16 were.
- **Cause.** The check compared the end of the time of a row with the start of the time of that label, and assumed ascending times.
- **Fix.** Each comparison takes the worse end of both intervals: retention, expiry, the beginning of the feed and `--start-time`. The bound also uses Kafka timestamps; see [the design](label-feed-completeness.md).
- **Cost.** Rows with dates are skipped by whole days. A start time within the date of a row stops its partition.
- **Test.** `test_deleted_labels_of_the_same_date_teach_no_negatives` and `test_old_first_retained_label_hides_no_deleted_ones` in `tests/system/ingest/test_ingest_feed_completeness.py`; `test_start_time_within_the_date_of_a_row_is_ambiguous` in `tests/system/ingest/test_ingest_stream_record.py`.
