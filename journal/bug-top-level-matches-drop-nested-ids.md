# New events with nested ids counted as repeats

**Found by** a model testing the clients, in three regressions of the first fix for [nested metadata](bug-nested-metadata-hides-repeated-ids.md). Following the advice applied:

- 1,227 of 2,000 events with `_id.$oid`, after a file without ids that had the same `status` column.
- 89,995 of 90,001 such events, after a file with one row.
- 985 of 1,000 events of a growing file with timestamps, which had 20 equal payments in one second.

**Cause.** A row that was equal in its top-level columns was a certain repeat if either file seemed to have ids in them. A constant column of one row and timestamps both seemed so.

**Fix.** The identifying key always has the nested values. Only a file with top-level ids looks for rows that are equal without them, and it lists those as lines that cannot be classified,
with advice for both cases. Within one file, timestamps that differ in their text distinguish such rows.

**Tests.** `NestedIdsDistinguishRowsWithEqualTopLevelColumns`, `NestedMetadataDoesNotHideRepeatedIds` and `test_nested_ids_distinguish_appended_events_within_one_second`.

**Cost.** New events that differ from earlier ones only in a nested id need a new `--producer-id` if their file has distinct timestamps or top-level columns, as a file with one row may.
