# A replay ignored the pause of its partition

Found by a model testing `ingest`.

- **How it showed.** After the documented pause and rollback of a bad feed, `--replay-undone` learned all 50 of its rows again.
- **Cause.** A replay uses another producer id than the one that the operator pauses.
- **Fix.** The coordinator applies the pause of `kafka:STREAM:P` to `kafka:STREAM:P:G`. A check in `ingest` would race with the pause, and need the admin right.
- **Cost.** A coordinator of an earlier release does not apply it.
- **Test.** `test_replay_waits_for_a_paused_partition` in `tests/system/ingest/test_ingest_stream_record.py`.
