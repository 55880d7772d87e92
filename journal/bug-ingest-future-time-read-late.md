# A future time closed windows for a later reader

Found by a model testing `ingest`.

- **How it showed.** One process made a wrongly dated heartbeat a dead letter. After that date, a process with a new label table accepted it, and learned 16 of 16 frauds as good payments.
- **Cause.** The time was compared only with the clock of the reader.
- **Fix.** A message that is ahead of its Kafka timestamp closes windows only up to that timestamp. It is not malformed, because a stream processor may give a label the timestamp of its payment.
- **Cost.** A feed whose timestamps are behind its event times closes windows that much later.
- **Test.** `test_time_that_was_in_the_future_closes_no_window_later` in `tests/system/ingest/test_ingest_feed_completeness.py`.
