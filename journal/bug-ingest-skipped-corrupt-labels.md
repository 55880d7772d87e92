# Skipping a corrupt batch of labels taught their frauds as good payments

Found by a model testing `ingest`.

**How it showed.** The error advised `--skip-offsets`. With it, `ingest` learned 3 of 3 frauds of that batch as good, and exited with 0.

**Cause.** The cursor jumped over the batch, and the reader took the gap for compaction, so the feed still counted as complete.

**Fix.** Such a gap counts as a deletion by retention. The messages after it bound the lost times, and an earlier row stops its partition with the `--start-time` that skips it.

**Cost.** The rows that still wait at that point, about one label delay of them, are skipped, since nothing tells which had a label.

**Test.** `test_skipped_corrupt_labels_teach_no_negatives`.
