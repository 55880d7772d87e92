# Columns matched in any letter case only for ASCII

**Found by** a model testing the clients. `MONTANT_DÉBITÉ` was left out, so a row scored 0.120 in place of 0.999.

**Cause.** Names and labels were lowered as ASCII.

**Fix.** Other text is case-folded by libunistring.

**Test.** `IrregularTableTest.LetterCaseIsIgnoredBeyondAscii` in `tests/tools/client/` fails without the fix.
