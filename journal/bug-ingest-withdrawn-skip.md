# A replay omitted the offsets of a withdrawn skip

Found by a model testing `ingest`.

**How it showed.** `--skip-offsets` waited for a paused partition, and was withdrawn. The next run learned those offsets, but a replay after a rollback omitted them.

**Cause.** A skip takes two batches: its record in `kafka:NAME:P:skipped`, and the claim of the offsets. The first was read only by replays, so the two could disagree.

**Fix.** The record is the skip's commit point. Every plan reads it, and completes a skip that lacks its claim. A pause of the partition also refuses the record, so a skip that waits for it can be withdrawn.
It was first assumed that both batches need one atomic commit.

Two processes that read one partition at the same time, only one of them with the option, could [still disagree](bug-ingest-processes-disagree-on-a-skip.md).

**Tests.** `test_replay_learns_the_offsets_of_a_skip_that_was_never_applied` and `test_skip_that_was_recorded_but_not_claimed_holds_without_the_option`.

**Cost.** One more producer query when a partition opens, and every 3 s while it is idle.
