# A row with an unquoted comma was read shifted

**Found by** a model testing the clients. With an empty last cell, the amount `1,250.00` was read as 1.

**Cause.** Any number of extra empty cells was accepted, for files with trailing delimiters.

**Fix.** All rows must have equally many cells beyond the header's.

**Test.** `IrregularTableTest.UnquotedDelimiterIsRefusedDespiteAnEmptyLastCell` in `tests/tools/client/` fails without the
fix.

**Limit.** A first row that is shifted is reported at the next row, after `score` has printed its score. If every row is
shifted, it is not reported.
