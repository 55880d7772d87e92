# A reordered copy with some equal rows was learned twice

**Found by** a model testing the fixes of the file commands. 2% of equal rows and one added row sufficed.

**Cause.** The anchor of the lowest rows required 99% distinct rows.

**Fix.** It takes the lowest rows that occur once. The share of pairs estimates how often such a row recurs in an independent
file, so that is the condition now.

**Test.** `TrainIdentityTest.ReorderedCopyWithSomeEqualRowsIsRefused` fails without the fix.

**Limit.** With more pairs the anchor would refuse independent files, so only an exact permutation is found.
