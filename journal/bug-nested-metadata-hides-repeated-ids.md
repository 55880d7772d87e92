# Nested export metadata hid repeated ids

**Found by** a model testing the clients. Two exports with a top-level `id` and a different `_meta.exported_at` shared 500 rows. Both exited with 0, and 2,000 rows were applied for 1,500 events.

**Cause.** [Nested values](bug-nested-ids-skip-new-events.md) had become part of the only key that identifies a row with an id.

**Fix.** A file that has ids without its nested values leaves them out of that key. Two exports of one table can differ in that choice, so the search queries both keys.

**Tests.** `NestedMetadataDoesNotHideRepeatedIds`. `NestedIdsAreMatchedIfOnlyOneFileHasTopLevelIds` passed before, and covers the second query.
`test_nested_ids_are_matched_if_only_the_first_file_has_distinct_timestamps` failed in a first version, which stored only the key of the fields for such a file.

**Cost.** 16 more bytes of memory for each row, and one more queried key for a row with nested values and known fields. New events that differ only in a nested id count as repeats if
the top-level columns distinguish the rows of one of the files. Metadata still hides a repeat if it is at the top level, or if the id is nested too.
