# `1.10` and `1.1`, and `None` and an empty cell, shared one score

**Found by** a model testing the documented caveats. Values with fraud rates of 80% and 1% both scored 0.16, and no command
said so.

**Cause.** The canonical form applied to a whole model.

**Fix.** `features.verbatim` exempts a field. Two spellings alone prove nothing, since concatenated exports have them too, so
the evidence is a likelihood ratio test of their label rates. `draft` then lists the field, and `train` refuses a field that
is not listed, unless `--merge-spellings` is given.

**Test.** Two tests in `tests/system/test_value_spellings.py` fail with d6211c7.

**Limits.** Batches over HTTP are not checked. A file with too few such rows for the test merges them. Only a column's first
1,000 distinct fractions are counted.
