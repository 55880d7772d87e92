# Independent files of few field combinations are sometimes refused (open)

Found by a model testing the fixes of `train`.

**How it shows.** Among random files of 100 rows from 640 combinations of fields, the 120th and some later ones are refused as sent "in another order". Nothing is applied, and a new `--producer-id` trains them.

**Cause.** The anchor that ignores order is the hash of a file's 6 lowest row hashes that occur once. `kMaxPairsPerSingleRow` bounds the probability of a match for one pair of files,
and a file is compared with all earlier ones.

**Why it is open.** No fix was tried. A lower `kMaxPairsPerSingleRow` or more lowest rows would miss sorted copies that are detected now, and so replace a refusal by rows that are learned twice.
Including other columns in the hash would help only files with ids, and would miss a copy without them.

**Test.** `test_independent_files_of_640_field_combinations_are_applied` is an expected failure.
