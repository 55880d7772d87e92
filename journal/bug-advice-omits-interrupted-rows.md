# The advice for a grown file omitted the rest of its interrupted run

**Found by** a model testing the clients. A run was killed, and rows of another file were appended. After the advice was followed, the unsent rows of the first run were still missing.

**Cause.** The advice listed only lines after the known parts.

**Fix.** If a known part is incomplete, the listed lines start with all known parts, so the separate file completes them. If that file needs a new `--producer-id`, the advice is to finish the run first.

**Tests.** `AdviceForAGrownFileCoversItsInterruptedRun` and `AdviceForAnyRangeOfEventsLearnsEachRowOnce`.
