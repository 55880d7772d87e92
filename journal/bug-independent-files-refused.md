# Independent files of few field combinations were sometimes refused

Found by a model testing the fixes of `train`.

**How it shows.** Among random files of 100 rows from 640 combinations of fields, the 120th and some later ones are refused as sent "in another order". Nothing is applied, and a new `--producer-id` trains them.

**Cause.** The anchor that ignores order is the hash of a file's 6 lowest row hashes that occur once. `kMaxPairsPerSingleRow` bounds the probability of a match for one pair of files,
and a file is compared with all earlier ones.

**Fix.** The anchor has the 12 lowest rows, of which the search tries each subset of its own 15 lowest. That alone would miss more sorted copies with added rows, but
[row keys](file-producer-ids.md#row-keys) now find those.

**Test.** `test_independent_files_of_640_field_combinations_are_applied` fails without the fix.

**Cost.** 455 queries for each run instead of 210. Once a run's row keys have expired, a sorted copy is found with up to about a quarter more rows, where it was two thirds.
