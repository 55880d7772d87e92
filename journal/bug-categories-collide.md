# `1.10` and `1.1`, and `None` and an empty cell, shared one score

**Found by** a model testing the documented caveats. Values with fraud rates of 80% and 1% both scored 0.16, and no command
said so.

**Cause.** The canonical form applied to a whole model.

**Fix.** `features.verbatim` exempts a field. Two spellings alone prove nothing, since concatenated exports have them too, so
the evidence is a likelihood ratio test of their label rates. `draft` then lists the field, and `train` refuses a field that
is not listed, unless `--merge-spellings` is given.

**Test.** Two tests in `tests/system/test_value_spellings.py` fail with d6211c7.

**Limits.** A file with too few such rows for the test merges them. Only a column's first 1,000 distinct fractions are counted.

**Open for HTTP batches, and why no fix exists for a stored model.** One client sends the price `"1.10"` from a decimal column and another `"1.1"` from a float; elsewhere the same two
strings are versions. The requests are equal, and the first pair must share weights while the second must not. A gateway can merge, separate or refuse:

| Choice | Result |
|---|---|
| Separate them | Changes the scores of stored models, and silently splits prices, which is the [bug that the canonical form fixed](canonical-categories.md). |
| Refuse `"1.10"` | Fails live scores that both releases accepted. |
| Test the label rates, as `train` does | A batch may have one row, so the evidence spans batches that are already acknowledged and merged. |

None was built. Only the model's author knows the meaning, and states it with `verbatim`.
`test_versions_in_http_batches_stay_distinct_or_are_refused` is an expected failure.
