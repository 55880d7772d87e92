# An untrimmed log can exhaust the controllers' memory

Found by a model testing the operator's tools.

- **How it shows.** With one of two replicas down, each controller grew by 0.7 MB a minute when idle, and by 12 MB a minute with 1,000 one-row batches a second. That is about 4.5 times as fast as its log, so memory can run out before the log's disk limit applies.
- **Cause.** No checkpoint completes, and `LogReplica` keeps every record and segment header since the fallback in memory.
- **Fix.** The index counts the bytes of its own entries, and the log's space level is the worse of that of the disk and that of this count. The limit is half of the
  host's memory, divided among its controllers. So the existing refusals apply: batches at 70%, and everything but checkpoints and admin actions at 85%.
- **Test.** `LongFaultsTest.LogStopsGrowingAtTheControllersMemoryLimit`.
- **Limit.** The memory is bounded, not small: a long outage of a domain now stops training instead of crashing the controllers.

These were rejected on paper:

| Option | Reason |
|---|---|
| Limit the log's bytes to a share of the memory | Rows are not in memory, so a log of large batches would get batches and scores refused far too early. |
| Refuse batches above some resident size | That size need not fall after a trim, so the refusal might never end. |
| Read old records from the disk | It would remove the cause, but replay, repair and the history check all look up records synchronously. |
