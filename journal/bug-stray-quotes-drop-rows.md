# Two stray quotes hid the rows between them

**Found by** a model testing the clients. `sqlite3 -header` quotes nothing. One memo started with a quote and a later one ended with one, and `train` and `score` read 300 of 1,000 rows, with exit code 0.

**Cause.** The bytes are valid CSV with one long cell.

**Failed attempt.** Such a cell was refused if each of its lines had a row's delimiters, and a number where the record had one. That refused a valid file with a two-line address,
and one more delimiter in a memo defeated it. It was undone, because any such rule refuses valid CSV.

**Test.** `test_rows_between_two_stray_quotes_are_learned_or_refused` is an expected failure.

## The fix

The attempt failed only because it left no way to read the valid file. Such a record is now refused, and `--quoted-line-breaks` declares it.
A line counts as a row if it has at least the header's number of cells, so a further delimiter does not defeat the rule. Checking its numbers too would
let one malformed row hide the others. A two-line address in a file of N columns is refused only if it has at least N - 1 delimiters.

**Tests.** That test passes, with `QuotedLinesThatCouldBeRowsNeedADeclaration` and `OrdinaryQuotedLineBreaksAreText`.
