# Ids that a spreadsheet and then a float64 had rounded were learned again

- **Found by** a model. It was a known issue without a test of its own.
- **Symptom.** A spreadsheet turns 1234567890123466789 into 1234567890123460000, and a float64 turns that into 1234567890123460096. Of 100 such rows, `train` named only 4 as copies, and it learned all of them if their values had changed too.
- **Cause.** The second rounding replaces the zeros by which the first is found, and its float64 is not the original's.
- **Fix.** The rule on the column also counts an id that is the float64 of a 15-digit one, the nearest or that of pandas. Its evidence is the chance of that among ids that are all float64 values, as snowflake ids are:
  1.3 digits near 1.2e18, instead of 4. So the thresholds of the rule, and thus the order of its false refusals, stay.
- **Test.** `CopyWithFloatsOfFifteenDigitIdsIsRefused`. `OrdinaryIdsDoNotLookRounded` and `RandomAndSnowflakeIdsAreLearned` pass unchanged.
- **A regression.** Another model found that this refused 5 of 83 files of snowflake ids with times of whole minutes, which are equal modulo 10,000 and so pass or fail that test together.
  An id with the last three digits of the previous such id is now no evidence (`SnowflakeIdsOfWholeMinutesAreLearned`).
  So a twice-rounded copy of such a file passes at any length, as before the fix: it looks like the exact one (`KnownIssueFloatsWithEqualLastDigitsAreLearned`). So do floats from 2^116 on, whose low 64 bits are 0.
- **Cost.** One more conversion for each id that is a float64 value; not measured.
- **Open.** Near 1.2e18, that takes 4 such ids in a file of their own, or 16 consecutive ones among exact ids (`KnownIssueSingleFloatOfAFifteenDigitIdIsLearned`). Giving a single one the keys of its 15-digit id was rejected on paper:
  5% of the snowflake ids of that size have that form, and each would be refused beside an equal row of the next worker, whose id is 4,096 higher.
  In the other order, the zeros remain, so the column shows them. A single id is then missed only if its float64 is below the 15-digit prefix, and the spreadsheet truncates.
