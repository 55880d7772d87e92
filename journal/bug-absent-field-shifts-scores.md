# Open: one absent field multiplies a drafted model's mean score

Found by a model testing the documented caveats.

- **How it shows.** On synthetic sales whose fraud shows only in the ratio of two fields, rows without one of them get a mean score of 0.42, and complete rows 0.031.
  The finder measured up to 26 times. The scores equal the reference.
- **Cause.** An absent field sets no input. A model that never trained on that has nothing to cancel the other field's large weights.
- **Why it is open.** Dropping fields in training failed, as below. Required fields would refuse every score during an upstream outage, and were not tried.
- **Test.** `test_absent_field_keeps_the_mean_score` in `tests/system/test_known_learning_issues.py` is a strict expected failure.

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
