# `train` rounded ids with a point

**Found by** a model testing the clients. An event with the id 1711930000.102 was skipped after one with 1711930000.101 and equal fields. A window with 400 such repeated ids was learned twice.

**Cause.** Every number with a point was compared as a float32.

**Fix.** In a column that is no field, a number from 2^24 on with a fraction is compared as a float64. No float32 has such a value.

**Test.** `LargeIdsKeepTheirDigitsAfterAPoint`.

**Cost.** A program that changes the last digits of such numbers now changes the column, as pandas' default CSV parser does. Its copy of a trained table is refused instead of skipped
(`KnownIssueLargeFloatThatWasParsedInexactlyIsRefused`), and in a window 56 of 400 repeats became uncertain. Any rounding that hides such changes also merges ids, which loses events. Smaller ids with a point and over 7 digits are still rounded.
