# A Unix time rounded to `1.71194e+09` was accepted

**Found by** a model testing the fixes of the file commands. Most such rows got another hour. The fix for float notation had
introduced it.

**Cause.** Only a spreadsheet's upper-case `E` was refused.

**Fix.** 6 digits or fewer are refused in either case, except with `e+18`, which is how pandas writes exact round
nanoseconds.

**Test.** `test_a_unix_time_may_have_float_notation` in `tests/system/test_value_spellings.py` fails without the fix.
