# Unix times in float notation were refused

**Found by** a model testing the public interfaces. `1.7119368e+18` was taken for an id with lost digits.

**Cause.** Timestamps passed the checks for categories.

**Fix.** `CanonicalizeTimestamp` turns such a time into an integer, in the gateway, the reader and `draft`. A spreadsheet's
`1.71194E+12` can be off by over an hour, and stays refused. A minute above 59 is now refused too.

**Test.** `test_a_unix_time_may_have_float_notation` in `tests/system/test_value_spellings.py` fails with d6211c7.

[Declared inputs](declared-inputs.md) later replaced this rule.
