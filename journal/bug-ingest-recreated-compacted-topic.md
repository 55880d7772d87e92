# A recreated, compacted topic with old timestamps passed as the original

Found by a model reading `ingest`.

**How it showed.** In a test, the new topic lacked both marked offsets. It was read from the old position, with exit code 0.

**Cause.** A missing mark was accepted in any compacted topic. The earlier journal said that no query could tell such a copy, which overlooked the stored hash of the key.

**Fix.** Compaction removes a message only for a later one with its key, so the partition must have one. Otherwise the command stops. An expired tombstone gives the same evidence, so the error names the `--skip-offsets` that continues. The search reads up to the rest of the partition. A copy still passes if it has that key later, or if the marked message was a tombstone.

**Test.** `test_compacted_message_needs_a_later_one_with_its_key`.

**Why that remains.** In `test_recreated_compacted_topic_with_the_same_key_is_found`, an expected failure, compaction has removed both messages whose fingerprints are stored, and each has a later one with its key. The original topic gives that evidence after ordinary
compaction, and must pass. Any bounded number of fingerprints can be compacted away, so only Kafka's topic id decides, which librdkafka 2.0.2 does not expose.
A later library [was tried and not kept](bug-ingest-truncation-after-leader-change.md); reading the id through it was not tried.
