# 20 chargebacks of weight 45 passed the feed limit

- **Found by** a model that tested the feed limit's refusals.
- **Symptom.** They raised the false declines from 47 to 1,349. 622ba7d2 refused them.
- **Cause.** A surplus was counted in rows, so that one fraud with a large amount as its weight is no backlog.
- **Fix.** The record keeps the largest recent weight of a fraud, and heavier rows count as several, also in `train`. The mean weight was the alternative, but amounts exceed their mean many times.
  An exception for batches with under a third of frauds, meant for a new class weight, was removed again: the earlier rule already refused 3 frauds of weight 75 in 100 rows.
- **Cost.** A stream that introduces a class weight is refused if its first batch with a fraud is small, and must declare that one complete. One admitted heavy fraud raises the bound until it has decayed, by half in about 1,400 frauds.
- **Tests.** `test_sample_of_chargebacks_with_large_weights_is_refused`, `RowsThatOutweighAllLearnedFraudsCountAsSeveral`, and `test_heavy_rows_do_not_bypass_the_feed_limit`, which again expects the refusal of the weights [1000, 1].
