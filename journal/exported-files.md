# What exports do to ids and files

The contract of declared ids was tried on a generated table of 21,000 payments, written as pandas, Spark, PostgreSQL and spreadsheets write it. The oracle was the count of
true events. Kills, concurrent runs, a rollback, an export, a resize and an upgrade kept that count. These cases did not, or were refused for no reason.

| Case | Result | Fix |
|---|---|---|
| Ids as `10,000,007` or `="10000007"` | New ids, so an overlap was learned twice | The normalized id drops both. Like any other spelling, such a row is refused and never skipped silently |
| 19-digit ids in a column of doubles, `1.2358927049228877E18` | 1,490 rows were learned twice. Only an exponent with a sign was refused, and Java writes none | Every float that may have lost digits is an error |
| An id with a fraction, which pandas writes to JSON with 10 decimals; a time as the id | Found by reading: the spelling depends on the format | The first is normalized as a rounded float64. The second is refused |
| `train good.csv fraud.csv --shuffle` | The mean score rose from 0.027 to 0.36 on a model without run limits, and to 0.048 within a drafted model's limits | The check for grouped labels also covers the sequence of files |
| An empty part file | It failed the whole command | Among several files, it is left out |
| A wrong id column, or a file without it | The cluster remembered the column, and no option removed it | `--no-id-column` and `--no-time-column` |
| A day without fraud, with the labels `t` and `f` | Refused as a mistyped `--positive` | `--negative` makes that check unnecessary |

Considered and not done:

- A shuffle across files. Each file is a producer whose sequences follow its own permutation, and mixed batches would need a sender for all files at once. One concatenated file does the same.
- An empty `--id-column` instead of a flag. An unset shell variable would then turn off the id check.
- `t` and `f` as labels without an option. `f` may stand for fraud.
- Detecting a spreadsheet's 16-digit id whose last digit became 0. That text is a valid id, and a key of only 15 digits would make consecutive ids collide.
