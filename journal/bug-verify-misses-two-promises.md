# `verify` checked two promises too loosely

A model comparing the docs with each other found both.

| How it showed | Cause | Fix | Test in `verify_test.cc` |
|---|---|---|---|
| A batch that got 503 and was applied anyway passed, and one that was rightly not applied failed `resolved batches`. | Every 5xx counted as an unknown outcome, although 503 promises that nothing was applied. | 503 is a refusal. `bench` still resends after it, and records the send time of every attempt that gets no 4xx. | `Status503PromisesThatNothingWasApplied` |
| A `version_age_ms` of 2,000 passed. | The promise is "below 2,000". | The comparison is strict. | `StatedAgeMustBeBelowTheLimit` |

**Cost.** A few bytes of history for each resent batch.
