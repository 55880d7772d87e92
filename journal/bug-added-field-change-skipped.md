# A known id with another value in an added field was skipped

**Found by** a model testing the documented limits. A change in any other field is refused.

**Cause.** Row keys left out added fields, so that an addition changed no learned row's key.

**Fix.** The stored hash includes each added field that has a value, oldest first. For a known id that does not match, `train` also queries the hashes with fewer of those fields.
One of them is the key of a row that was learned before an addition, or by `622ba7d2`. A second stored key for the added fields would have halved the remembered ids.
An absent value adds nothing to the hash, so runs that started before and after an addition agree on files without that column.

**Cost.** 12 bytes of memory for each added value, and a second query for overlapping rows that predate an addition. `train` of `622ba7d2` refuses such rows of this release as changed.

**Test.** `test_added_fields_are_compared_if_the_row_was_learned_with_them`.
