# The advice for a recreated labels topic repeated every payment

Found by a model testing `ingest`.

- **How it showed.** The advised new stream name learned 100 of 100 payments again, and the frauds among them as good.
- **Cause.** Both topics had the same advice, but a new name restarts both.
- **Fix.** `--labels-complete-from` accepts the new topic under the old name; see [the design](label-feed-completeness.md). The advice for the transactions topic now says that a new name reads every partition.
- **Cost.** The advised time skips the rows that were waiting for their labels.
- **Test.** `test_replaced_labels_topic_repeats_no_row_and_teaches_no_negative` in `tests/system/ingest/test_ingest_feed_completeness.py`.
