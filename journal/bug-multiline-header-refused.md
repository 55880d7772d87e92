# A CSV header with a quoted line break was refused

**Found by** a model testing the public interfaces. All three commands reported a missing header.

**Cause.** The search for the header measured single lines.

**Fix.** It measures the record that starts on each line.

**Test.** `IrregularTableTest.HeaderMayHaveALineBreakInAQuotedCell` in `tests/tools/client/` fails without the fix.
