# `draft` took a quantity for an id, and tenths for versions

Found by a model that tested [the previous fix](bug-ids-and-versions-drafted-as-numbers.md), which caused the first.

- **Symptom.** With 3,000 rows and about 20 frauds, an evenly spread account age became categorical, and the model learned no trend. The versions 2.0 to 2.9 were numeric, so 2.10 scored as 2.1.
- **Cause.** Such a sample is equally likely under both types, and `draft` had to choose one.
- **Fix.** A categorical field may have quantiles, and an integer then gets both kinds of input. `draft` does that for every doubtful id. A numeric field with an input for its exact value would refuse a later id with a letter.
- **Versions.** No encoding suits both, since `2.10` must equal `2.1` in one and differ in the other. The only other evidence is the column's name, so a word such as `version` now decides. Under other names the bug stays.
- **Tests.** `test_evenly_spread_quantity_of_a_small_draft_is_learned` and `test_name_tells_a_version_from_tenths`.

MEASUREMENTS
