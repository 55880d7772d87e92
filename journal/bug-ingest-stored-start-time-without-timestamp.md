# A stored start time skipped messages without a timestamp

Found by a model testing `ingest`.

**How it showed.** Such messages were malformed in a run with `--start-time`. A later run without the option skipped them, and exited with 0.

**Cause.** The parser required a timestamp only if the option was given, so the feed compared the time 0 with the stored start time.

**Fix.** The feed treats a message without a time as malformed instead of early.

**Cost.** Nothing.

**Test.** `test_stored_start_time_skips_no_message_without_a_timestamp`.
