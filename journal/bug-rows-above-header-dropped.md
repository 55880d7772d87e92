# Rows above the header were dropped as a title

**Found by** a model testing the clients. A sorted file with an empty last column lost 10 of its 12 rows.

**Cause.** A row needed a number, and a value in the header's last column.

**Fix.** A line is also a row if it is as full as a row below the header, and has a number or one of that row's values. The
same change refuses a label that is both `--positive` and `--negative`.

**Test.** `IrregularTableTest.RowAboveTheHeaderIsRefusedDespiteAnEmptyLastCellOrNoNumber` in `tests/tools/client/` fails
without the fix.
