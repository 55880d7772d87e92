# A replay dropped rows that precede a later start time

Found by a model testing the stored start time of a stream, which caused it.

**How it showed.** After a run with a later `--start-time`, a replay omitted 10 of 20 learned rows, and exited with 0.

**Cause.** The stream stores only its last start time, and applied it to all offsets.

**Fix.** Once the stored options have changed, the record cannot tell whether such a row was learned or skipped. So a replay stops at it, and names the start time for each case. A stream with one start time replays as before.

Storing each partition's offset at each change would need no statement, but concurrent processes would have to agree on those offsets. Recording the skipped offsets would exceed a producer's 4,096 ranges if times are unordered.

**Tests.** `test_replay_learns_the_rows_from_before_a_later_start_time` and `test_later_start_time_is_remembered_for_a_replay` each follow one advice.
