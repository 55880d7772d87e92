# `draft` ignored the name of a version column

- **Found by** a model that tested the clients.
- **Symptom.** `app_version` became numeric or `decimal` if it had a whole number, a version below 1, over 32 values, no consecutive ones, or a text. A later 2.10 then scored like 2.1: 0.28 instead of 0.04.
- **Cause.** The name only broke the tie for columns that had passed every test on their values.
- **Fix.** A name that ends with the version word decides for up to 1,000 recurring values. No column with that word anywhere in its name is listed under `decimal`.
  Letting every such name decide was rejected, because `version_risk` is a quantity. The first version excluded negative numbers, and a tester showed that -1 can mean unknown.
- **Test.** `test_name_decides_for_versions_of_any_form`.
- **Cost.** A quantity with few values and a name like `days_since_version` becomes a category, with a warning.
