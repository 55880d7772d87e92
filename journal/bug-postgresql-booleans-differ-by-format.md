# PostgreSQL's booleans differ between its CSV and JSON exports

**Found by** a model testing the clients. After training on `t` and `f`, rows with `false` had a mean score of 0.084 instead of 0.421, and `train` learned the JSON export again.

**Cause.** The canonical form of a category has no rule for `t` and `f`.

**Failed attempt.** `train` hashed them as `true` and `false`, and skipped the copy. That changed the stored hashes, so a trained file with the category `f` was
learned again. It was undone, and `test_booleans_of_postgresql_are_learned_once_in_both_formats` is an expected failure.

**Open.** The scores differ too (`test_booleans_of_postgresql_get_one_score_in_both_formats`). Merging the spellings changes the scores of stored models,
and refusing `f` refuses files that both releases trained, such as those with a column of `f` and `m`. New models would need another setting. None of the three was built.

## The fix

New models got that setting: see [declared inputs](declared-inputs.md). A column of `f` and `m` becomes `false` and `m`, which are still two inputs.
