# A Unix time rounded to `1.71194e+09` was accepted

**Found by** a model testing the fixes of the file commands. Most such rows got another hour. The fix for float notation had
introduced it.

**Cause.** Only a spreadsheet's upper-case `E` was refused.

**Fix.** 6 digits or fewer are refused in either case, except with `e+18`, which is how pandas writes exact round
nanoseconds.

**Test.** `test_a_unix_time_may_have_float_notation` in `tests/system/test_value_spellings.py` fails without the fix.

**The two remaining spellings.** `%g` rounds nanoseconds to `1.71194e+18`, and a format without an exponent sign rounds seconds to `1.71194E9`.
pandas and Java write the exact time 1,711,940,000 with the same bytes, so no rule for one value is right for both. Refusing both would fail every live score of such a client during one second in 10,000, and for good in a batch with that second. A column does show it: `train` and `score` refuse
one whose first two distinct times are that short. Exact dates are that short once in 25, so whole quarters of an hour do not count.
`test_a_column_of_rounded_unix_times_is_refused` fails without that check, and `test_a_single_rounded_unix_time_is_refused` is an expected failure.
