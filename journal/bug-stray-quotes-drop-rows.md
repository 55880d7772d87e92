# Two stray quotes hid the rows between them

**Found by** a model testing the clients. `sqlite3 -header` quotes nothing. One memo started with a quote and a later one ended with one, and `train` and `score` read 300 of 1,000 rows, with exit code 0.

**Cause.** The bytes are valid CSV with one long cell.

**Fix.** Such a cell is refused if each of its lines has a row's delimiters, and some column has a number both there and in the record.

**Test.** `RowsBetweenTwoStrayQuotesAreRefused`.

**Cost.** A cell that really has such lines needs JSON Lines. A table without any number is not checked.
