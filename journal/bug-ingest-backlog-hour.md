# The backlog of a resumed labels feed closed every window

Found by a model testing `ingest`.

- **How it showed.** With local times or dates, 27 of 28 frauds were learned as good payments. A backlog of over an hour did the same with any times.
- **Cause.** The wait was one hour from the event time of the first label.
- **Fix.** The wait counts from the arrival, and ends on evidence; see [the design](label-feed-completeness.md).
- **Cost.** Freshly loaded labels without a heartbeat close windows an hour later. Label tables are rebuilt once.
- **Test.** `test_backlog_with_local_times_closes_no_window_before_its_heartbeat` and `test_backlog_of_several_hours_closes_no_window` in `tests/system/ingest/test_ingest_feed_completeness.py`, and `LabelBacklogTest`. Four older tests ended with such a backlog or began after their payments, and now send heartbeats.
