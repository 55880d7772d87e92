# `draft` took a multiplier for a version

Found by a model testing the detection of version numbers, which caused it.

**How it showed.** A column of 1.0 to 1.5 became verbatim. The JSON number `1`, as JavaScript and Go write 1.0, was then an unseen category, and scored 40 times as high.

**Cause.** Any tenths that count up without a carry passed as versions.

**Fix.** Tenths that include a whole number stay numeric, as in 622ba7d2. Only those have a second spelling that JSON libraries commonly write.

**Test.** `test_spellings_of_a_multiplier_get_one_score`.

**Cost.** Versions 2.0 to 2.9 are numeric again, so 2.10 scores as 2.1. The values alone cannot tell the two apart; [a later encoding](bug-version-encoding.md) narrowed that.
