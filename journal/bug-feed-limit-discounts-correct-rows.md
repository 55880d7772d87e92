# The feed limit gave wrong scores for correct data

- **Found by** two models that tested 622ba7d2, as a fraud team and through the core interfaces.
- **Symptom.** With drafted guards, a real wave of 30% scored 0.01 instead of 0.98. Daily files of two channels caught 3 frauds instead of 100. False declines stayed high after an attack.
  `guards set --feed-burst-rows 8` on a model without guards multiplied the mean score by 7. Every batch got 200.
- **Cause.** The limit lowered the weight of rows that the scores had not predicted, and every real change consists of such rows.
- **Fix.** From cluster version 5 on, no weight is lowered. [Refusals](feed-refusals.md) stop gross backlogs, also in batches with ranges, and a sender can declare its rows complete.
- **Cost.** A diluted backlog is learned in full, and a sudden deep fall of the fraud rate may need the declaration. A record has up to 41 more bytes. No step is computed twice for its weights.
- **Tests.** `test_complete_traffic.py`, `test_feed_limit.py` and `FeedLimitTest`.
