# Open: a scattered extract without ids is learned twice

**Found by** a model testing the clients. Every 50th row of a trained file of 100,000 was learned again, with exit code 0. Every 40th was refused.

**Cause.** `train` estimates chance matches from the new file's own equal rows. A small file has too few to rule out that the large one has most possible rows.

**Failed attempt.** Each run stored the share of its rows that recur within it, and the search took its limit for chance from that. The test then passed.
But after a file of 10,000 generated rows, all 30 daily files of 70 renewals and 70 other rows were refused, against none before. The change was not made.

**Why no fix exists.** Without ids, a day's renewals have the same bytes as an extract, and must be applied. Refusing both stops such a daily job every day.

**Test.** `test_a_scattered_extract_without_ids_is_learned_once` is a strict expected failure.
