# `ingest` skipped messages after an unclean leader election

Found by a model testing `ingest`.

**How it showed.** The new leader lacked 50 learned messages and had 80 new ones. The first 50 of those were skipped, with exit code 0.

**Cause.** The read mark was checked only after a reported connection error. A leader change has none, and librdkafka also omits a repeated one.

**Fix.** A cursor [fails on any other broker or connection](ingest-broker-requests.md#not-skipping), and the mark is checked again. Each leader change costs the partition the retry delay of 0.5 s, its checks and its prefetched messages.

**Test.** `test_new_leader_must_have_the_learned_messages` and `test_truncation_after_a_repeated_disconnect_is_found`.
