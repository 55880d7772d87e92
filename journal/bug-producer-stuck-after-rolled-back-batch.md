# A `Producer` got `batch_conflict` for ever after `batch_rolled_back`

**Found by** a model testing the clients. An acknowledgement was lost, and a rollback undid the batch before its resend.

**Cause.** The producer kept the sequence that this batch had used.

**Fix.** The next batch with other content takes the following sequence. Advancing at once would let a retry loop relearn the undone rows.

**Test.** `test_producer_continues_after_its_batch_was_rolled_back`.

**Cost.** Until that batch, `next_sequence` is that of the undone one.
