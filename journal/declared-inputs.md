# Ambiguous text needs a declaration

**Problem.** Five known issues had one cause: two different inputs have the same bytes, and a reader chose one by evidence from the rest of the file.
Each such rule had an expected-failure test, because a request has no other rows, and a small or uniform file has no evidence.

**Choice.** The reader refuses the text, and names the declaration. That deleted the check of a column's first two times, the
comparison of id lengths, the look at the second row's weight, and a list of 22 spreadsheet error values.

| Text | Readings | Declaration |
|---|---|---|
| The category `1.10` | 1.1, or a version | `features.decimal` or `features.verbatim` |
| The time `1.711944e+09` | Exact, or rounded to 1,000 s | `--exact-times`, or a typed number |
| A quoted cell with lines like rows | One cell, or stray quotes | `--quoted-line-breaks` |
| The first line `0,1,2` | A connection, or pandas' header | `--index-row` |
| The id `1e+05` | Exact, or rounded | `--exact-ids` |
| The line `#X,2,0.5` | A comment, or an error value | A space after `#` |

## Options that were rejected

These were decided by reasoning, and none was built.

- **Keep `1.10` apart from `1.1` by default.** That is the other guess: PostgreSQL writes `1.10` where pandas writes `1.1`.
- **Refuse `1002.0` too.** It is how pandas spells an id in a column with a gap, and no version `1002.0` differs from `1002`.
- **Refuse every short time.** Java prints a double from 1e7 on with an exponent and without trailing zeros, so one exact second in ten is short.
  Python does so for nanoseconds. A JSON number in such a notation is the shortest text of its float64, and so as exact as plain digits are.
  No JSON library known to us writes a signed exponent below 1e+15, so `1.711944e+09` comes from `printf` or a stream, and is refused as a number too.
- **Accept a short time whose rounding interval lies within one hour.** It is never wrong, but a feed would pass its tests and fail at some full hour.
- **Accept short times below a complete one in the same column.** A concatenation defeats it, and the result depends on the order of rows.
- **Refuse every comment with three cells.** `# layer 1` and `#source,target,weight` have three. No error value has a space after its `#`, and a row has a number or another error value beside it.

**Cost.** Exact CSV files with float times from pandas, R or Spark need `--exact-times`, and R's edge lists with an id such as 100000 need `--exact-ids`.
A time that was rounded and then written with plain digits cannot be told from an exact one.
