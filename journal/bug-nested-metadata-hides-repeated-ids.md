# Nested export metadata hid repeated ids

**Found by** a model testing the clients. Two exports with a top-level `id` and a different `_meta.exported_at` shared 500 rows. Both exited with 0, and 2,000 rows were applied for 1,500 events.

**Cause.** [Nested values](bug-nested-ids-skip-new-events.md) had become part of the only key that identifies a row with an id.

**Fix.** A file that has ids without its nested values also stores and queries a key of the top-level columns. A row that matches only that key is refused as one that cannot be classified.

**Failed attempt.** Leaving nested values out of the identifying key [lost new events](bug-top-level-matches-drop-nested-ids.md).

**Tests.** `NestedMetadataDoesNotHideRepeatedIds`. `NestedIdsAreMatchedIfOnlyOneFileHasTopLevelIds` and
`test_nested_ids_are_matched_if_only_the_first_file_has_distinct_timestamps` cover files that differ in having top-level ids.

**Cost.** 24 more bytes of memory for each row, and two more queried keys for a row with known fields. A row with top-level ids and nested values stores four keys instead of three,
so the cluster keeps those of 4 million such rows. Metadata still hides a repeat if it is at the top level, or if the id is nested too.
Concurrent runs do not exclude each other by the top-level key; they report such rows after applying them.
