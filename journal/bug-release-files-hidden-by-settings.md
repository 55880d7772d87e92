# `train` missed three kinds of file of the releases

**Found by** a model testing the clients. In each case the whole file was learned again, with exit code 0.

| Case | Cause | Fix |
|---|---|---|
| The column `PAÍS` for the field `país` | The releases folded only ASCII, so their hashes lack that field. | The search also tries the rows without such fields. |
| The JSON copy of a file with `+00:00`, or with a date field beside a time field | `d6211c7` hashed timestamps as they were spelled, and the search lacked those spellings. | It tries them. |
| A grown file of `69dee94`, after `defaults.version` was raised in an export | Only version 1 had its prefixes searched. | So has a model without canonical categories, which such an export states. |

**Tests.** `test_a_column_that_the_releases_did_not_match_hides_no_file`, `test_a_stored_file_is_learned_once_after_an_edit_of_the_export`,
`test_a_json_copy_is_found_in_the_time_spellings_of_pandas`.

**Cost.** Without canonical categories, each new row takes a query. On a loaded machine, the time outside the batches of 200,000 rows was 35 to 39 s with that search, and 8 to 10 s without.

**Open.** If `canonical_categories` is edited too, the grown file is still learned again. Searching for every model would cost all users that time.
A JSON copy has lost any other UTC offset and any microseconds, so it cannot reproduce the hash. That is the last test's expected failure.

Also `python-and-postgres-milliseconds-relearn-release-file`, fixed in the same way and with the same test: the list lacked ` 08:00:01.120000`, `T08:00:01.120000+00:00`,
`T08:00:01.120+00:00` and ` 08:00:01.12+00`.
