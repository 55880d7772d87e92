# An export dropped the state of the feed limit

- **Found by** a model that tested the storage of 622ba7d2.
- **Symptom.** After a resize or a restore, 60,000 good rows without chargebacks took the caught frauds from 221 to 0. After a restart they did not.
- **Cause.** Snapshots, rollbacks and exports each pick fields of `Record` by hand, and the export omitted `feed_usage`.
- **Fix.** Such a stream is now [refused](feed-refusals.md#a-run-of-the-common-label), even with an empty state. The export has the new state in `[guards]`, and snapshots and rollbacks share `CopyGuardState`.
- **Cost.** Five more keys in an exported model file, from cluster version 5 on.
- **Tests.** `test_stream_without_chargebacks_stops_while_most_frauds_are_still_caught`, and `RecordFieldsTest`, which fails for a field of `Record` whose fate is not stated.
