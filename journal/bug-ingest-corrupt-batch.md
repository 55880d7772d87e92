# `--skip-offsets` could not pass a corrupt record batch

Found by a model testing `ingest`.

**How it showed.** With the batch named exactly, the command retried for ever, and learned 500 of the 1,900 intact rows.

**Cause.** An error discarded the messages that were read ahead of it, so the skipped range was never reached. The sample and the identity checks also read skipped offsets.

**Fix.** Messages before an error are delivered, and every cursor jumps over a skipped range that is corrupt. The error names the first offset; librdkafka does not tell the last.

**Test.** `test_corrupt_record_batch_can_be_skipped`.
