# The queue consumer replayed the offsets before `--first-offset`

**Found by** a model testing the clients. After a rollback across the first run, `--undone=replay` learned 300 rows that the model had from numbered batches.

**Cause.** The skipped offsets were claimed like learned ones, so the rollback listed them as undone.

**Fix.** They are first claimed under the producer `NAME/offsets/skipped`. A producer's ranges outlast a rollback, and the plan leaves those out. The option also covers undone offsets,
for claims of the released example. Relying on the option alone was rejected: the error's advice does not repeat it.

**Cost.** One more query for each plan, and one more empty batch.

**Test.** `test_replay_leaves_out_the_offsets_before_the_first_offset` and `test_first_offset_covers_an_undone_claim_of_the_released_consumer`.
