# Open: a scattered extract without ids is learned twice

**Found by** a model testing the clients. Every 50th row of a trained file of 100,000 was learned again, with exit code 0. Every 40th was refused.

**Cause.** `train` estimates chance matches from the new file's own equal rows. A small file has too few to rule out that the large one has most possible rows.

**Why it is open.** No fix was implemented. A limit that saturates at the file's size would, by calculation, only halve the size of the missed extracts.
Below that, new events can have the same matches. A full fix needs each run's count of distinct rows, which the cluster does not store.

**Test.** `test_a_scattered_extract_without_ids_is_learned_once` is a strict expected failure.
