# Two stray quotes hid the rows between them (open)

**Found by** a model testing the clients. `sqlite3 -header` quotes nothing. One memo started with a quote and a later one ended with one, and `train` and `score` read 300 of 1,000 rows, with exit code 0.

**Cause.** The bytes are valid CSV with one long cell.

**Failed attempt.** Such a cell was refused if each of its lines had a row's delimiters, and a number where the record had one. That refused a valid file with a two-line address,
and one more delimiter in a memo defeated it. It was undone, because any such rule refuses valid CSV.

**Test.** `test_rows_between_two_stray_quotes_are_learned_or_refused` is an expected failure.
