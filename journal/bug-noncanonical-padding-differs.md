# A frame with a padded category scored differently from its file

Found by a model testing the Python client.

- **How it showed.** With `canonical_categories = false`, `"abc  "` scored 0.995 from the file of `to_csv`, and 0.336 from the frame.
- **Cause.** An unquoted CSV cell loses its padding. The client checked for that only in `verbatim` fields.
- **Fix.** The same check covers every field without canonical categories.
- **Test.** `test_ambiguous_spellings_are_refused_without_canonical_categories`.
- **Cost.** Such a column must be stripped, or passed in dictionaries.
