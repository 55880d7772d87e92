# `draft` took `NA` for absent, and `train` for a category

Found by a model that tested the clients.

- **How it showed.** A file from R had `NA` for a missing device, and 30% of those rows were fraud. Requests with `null` scored 0.015, and those with `"NA"` 0.33.
  A field whose usual value is `none` was not required, and had no `common` weight.
- **Cause.** The profile applied the absence rule of numbers to every column, so the guards and weights described other rows than `train` sends. `NULL` in a verbatim field had the same mismatch.
- **Fix.** The profile counts each absence marker apart. Once a column's type is known, the markers that the model reads as categories count as values. Such a field is then required,
  and a warning says how to make `NA` absent. Treating `NA` as missing was rejected: it is also Namibia and North America.
- **Cost.** A live `null` gets 400 where the file only had `NA`.
- **Tests.** `DraftSettingsTest.AbsenceMarkersCountAsTrainSendsThem`, and `test_null_is_refused_where_the_file_has_only_the_category_na`.
