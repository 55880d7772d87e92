# A backfill of an older added field was refused

**Found by** a model that tested added fields. Rows that were learned with only the newer of two added fields counted as changed once the older one had values.

**Cause.** Only the prefixes of a row's added values were hashed.

**Fix.** A row with up to four added values is hashed for each subset. Stored keys are unchanged.

**Cost.** Up to 16 hashes of 12 bytes for a row instead of 5, and as many queried keys for a changed row; time not measured. With more values the subsets would be exponential, and a second stored key would halve the remembered ids, so that case stays open.

**Tests.** `test_older_added_field_may_be_backfilled`, and the expected failure `test_oldest_of_five_added_fields_may_be_backfilled`.
