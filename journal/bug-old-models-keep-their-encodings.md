# Why old models keep three kinds of wrong score

A model checked that each open wrong answer has an attempt or a proof. These had neither, nor a test. `tests/known_issues/test_old_model_issues.py` now shows them.

| Bug | Why no release can fix a stored model |
|---|---|
| [Two spellings of one instant](bug-time-offset-changes-score.md) scored 0.40 and 0.009. | Both scores belong to a committed version, and must stay bit-exact. Later versions could convert times, but the weight of an hour does not tell in which zone it was learned. Any guess moves the pattern for some model whose clients are consistent, and whose scores are right today. |
| [An unseen card](bug-unseen-card-inherits-score.md) scored 0.53. | It has the same input as a known card. No value is stored, so nothing tells which of the two the weight was learned from. |
| [No field is required](bug-upgraded-model-has-no-guards.md). | A history in which every row had the field, and one in which a few lacked it, leave no different record. Counting from the upgrade on would, after a while, refuse the valid requests of the second. |
