# A renamed JSON key was accepted in the middle of a file, or in wide rows

**Found by** a model testing the clients. 1,000 rows were learned without their amount.

**Cause.** Only first and last lines were compared, and only for 100 unknown keys.

**Fix.** An unknown key that fills a field's longest gap is an error too, and 100,000 keys are tracked.

**Test.** `IrregularTableTest.RenamedKeyIsRefusedInTheMiddleAndInWideRows` in `tests/tools/client/` fails without the fix.
