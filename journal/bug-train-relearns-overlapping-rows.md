# `train` learned an edited, truncated or sliding file again

**Found by** a model testing the documented caveats. Between 4,500 and 5,000 of 5,000 rows were learned twice, with exit code
0.

**Cause.** The cluster had one prefix hash for each run. A mismatch only gave a warning, and a sliding window matched
nothing.

**Fix.** Each run stores anchors, and a file that matches one is refused with the lines that are new.
[file-producer-ids.md](file-producer-ids.md) has the design and its cost.

Short overlaps, extracts and reordered windows have no anchor, and were still learned twice. Each batch now also stores
[keys of its rows](file-producer-ids.md#row-keys). `AnySubsetOfTrainedRowsIsLearnedOnce` checks random subsets in random orders, and
`test_a_short_overlap_is_learned_once` and `test_a_reordered_window_is_learned_once` were expected failures before.

**Test.** `test_a_changed_copy_is_refused`, `test_a_sliding_window_is_learned_once_by_the_advice` and
`test_one_of_concurrent_overlapping_windows_is_applied` in `tests/system/test_train_once.py` fail with d6211c7.
`train_property_test.cc` counts each row through random edits, kills and rollbacks.

**Failed attempt.** Anchors first held their offset in the part. The property test showed that the advice then took up to 7
rows at the start of a window for new, so they now hold the offset in the file. [Some
overlaps](file-producer-ids.md#limits-that-no-design-removes) remained undetected, and [row-identity.md](row-identity.md) has replaced this design.
