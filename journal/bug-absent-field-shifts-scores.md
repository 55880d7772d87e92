# One absent field multiplied a drafted model's mean score

Found by a model testing the documented caveats.

- **How it shows.** On synthetic sales whose fraud shows only in the ratio of two fields, rows without one of them get a mean score of 0.42, and complete rows 0.031.
  The finder measured up to 26 times. The scores equal the reference.
- **Cause.** An absent field sets no input. A model that never trained on that has nothing to cancel the other field's large weights.
- **Fix.** `draft` lists each field that every row has as required, and a score without one is refused; see [guards.md](guards.md). That was first rejected, as below. An admin action now
  suspends the requirement, and a field that training sometimes lacked is learned as such.
- **Test.** `test_a_score_without_a_field_that_training_always_had_is_refused` in `tests/system/test_drafted_learning.py`.

## Failed attempt: drop fields in training

A client removed each field from a random share of the training rows, as a gateway would have to. The model was drafted from the first
four fifths of each table, trained on them, and scored on the rest: one run each, in batches of 1,000 and 100 rows.
The ratio is the mean score without the value or the quantity, whichever is larger, over that of complete rows.

| Share | The test's sales (50,000 rows): log loss of complete rows | Ratio | Audited sales of Luis Torgo's DMwR: log loss | Ratio |
|---|---|---|---|---|
| 0 | 0.0118 | 13.5 | 0.0946 | 4.0 |
| 0.01 | 0.0147 | 8.3 | 0.0992 | 3.2 |
| 0.03 | 0.0180 | 4.9 | 0.1051 | 2.4 |
| 0.1 | 0.0213 | 3.0 | 0.1188 | 1.7 |

At a share of 0.1, where the finder had measured a ratio of at most 1.45, the test's ratio is still over its limit of 2. The loss of
complete rows, the usual case, is then 81% and 26% higher. The change was not made.

## Failed attempt: required fields

In a patched build, `draft` listed each field without an absent value as required, and gateways answered 400 to a row without one. The test then passed.
Each real table was drafted and trained on four fifths of its rows, once. The figures are the mean score without a field over that of complete rows, for about 3,000 other rows.

| Table | Refused | Still scored |
|---|---|---|
| Audited sales, shuffled | Salesperson 1.14, product 1.48 | Quantity 2.8, value 3.1 |
| The same, trained on complete rows only | Salesperson 1.15, product 1.49, quantity 3.5, value 2.8 | |
| 60,000 simulated payments of the Fraud Detection Handbook | All four fields, 0.9 to 1.1 | |

186 of the 15,732 sales lack a quantity or a value, so the two fields that shift scores were not required, and only the harmless ones were. Where all were required,
`score` failed on the rest of the table, of which 37 rows were incomplete. Those rows are the ones that need a score: 38% of the incomplete sales are fraud, against 8% of all.
`d6211c7` documents that an absent field sets no input, so its programs would fail with any newly drafted model. The change was not made.
