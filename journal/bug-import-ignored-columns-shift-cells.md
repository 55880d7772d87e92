# `import` read a weight from an ignored column

**Found by** a model testing the clients. Below `source,target,layer,weight,note`, the row `1,10,dense 1,0.5,` got the weight 1.

**Cause.** Rows were split at every blank, comma and semicolon, and an empty last cell was dropped. The two errors cancelled in the cell count.

**Fix.** With ignored columns, the CSV parser splits each row at the header's delimiter.

**Test.** `IgnoredColumnsDoNotShiftCells`.

**Cost.** With ignored columns, rows with another delimiter or more trailing delimiters than the header are refused, and parsing is slower.
